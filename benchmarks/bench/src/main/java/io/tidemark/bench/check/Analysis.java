package io.tidemark.bench.check;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.bench.watch.Offsets;
import io.tidemark.connectors.marketplace.Marketplace;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** An analyst's queries over all buyers, and what they must give. */
public enum Analysis {
  GROUP("SELECT score, sum(units) FROM fraud_score GROUP BY score ORDER BY score"),
  JOIN(
      "SELECT count(*), coalesce(sum(a.units * b.score), 0) FROM fraud_score AS a"
          + " JOIN fraud_score AS b ON b.buyer_id = a.buyer_id + 1"),
  SORT("SELECT buyer_id, units FROM fraud_score ORDER BY units DESC, buyer_id");

  private final String sql;

  /** A hash of an answer's rows, in their order. */
  public record Result(Analysis query, HashCode rows) {}

  Analysis(String sql) {
    this.sql = sql;
  }

  public Result ask(Connection connection) throws SQLException {
    CopyOut copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY (" + sql + ") TO STDOUT");
    Hasher rows = Hashing.murmur3_128().newHasher();
    for (byte[] line; (line = copy.readFromCopy()) != null; ) {
      rows.putBytes(line);
    }
    return new Result(this, rows.hash());
  }

  /** Compares results of one epoch with what its events give. */
  public static void check(
      Marketplace marketplace, Offsets offsets, List<Result> results, Verdict verdict) {
    Model model = new Model(marketplace, System.currentTimeMillis(), false);
    model.advance(offsets);
    for (Analysis query : values()) {
      Hasher rows = Hashing.murmur3_128().newHasher();
      query
          .lines(model.buyers())
          .forEachOrdered(line -> rows.putString(line, StandardCharsets.UTF_8));
      HashCode expected = rows.hash();
      for (Result result : results) {
        if (result.query == query && !result.rows.equals(expected)) {
          verdict.addWrong("pinned epoch " + offsets.epoch() + " gave other rows for " + query.sql);
        }
      }
    }
    verdict.answers += results.size();
  }

  private Stream<String> lines(FraudScore table) {
    Stream<long[]> buyers =
        IntStream.range(0, table.slots()).boxed().flatMap(id -> Stream.ofNullable(table.row(id)));
    return switch (this) {
      case GROUP -> {
        Map<Long, Long> units = new TreeMap<>();
        buyers.forEach(row ->
            units.merge(row[FraudScore.SCORE_COLUMN], row[FraudScore.UNITS_COLUMN], Long::sum));
        yield units.entrySet().stream().map(group -> line(group.getKey(), group.getValue()));
      }
      case JOIN -> {
        long pairs = 0;
        long sum = 0;
        for (int id = 1; id < table.slots(); id++) {
          long[] a = table.row(id - 1);
          long[] b = table.row(id);
          if (a != null && b != null) {
            pairs++;
            sum += a[FraudScore.UNITS_COLUMN] * b[FraudScore.SCORE_COLUMN];
          }
        }
        yield Stream.of(line(pairs, sum));
      }
      // The sort is stable, so ties stay in the order of their ids.
      case SORT ->
          buyers
              .map(row -> new long[] {row[0], row[FraudScore.UNITS_COLUMN]})
              .sorted(Comparator.comparingLong(row -> -row[1]))
              .map(row -> line(row[0], row[1]));
    };
  }

  private static String line(long first, long second) {
    return first + "\t" + second + "\n";
  }
}
