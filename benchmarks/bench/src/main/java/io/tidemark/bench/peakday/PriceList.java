package io.tidemark.bench.peakday;

import static java.util.Objects.requireNonNull;

import io.tidemark.bench.check.ExpectedTable;
import io.tidemark.bench.load.Scripts;
import io.tidemark.connectors.marketplace.Marketplace;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** The table that is filled by one COPY, with a row for each item. */
record PriceList(Marketplace marketplace) implements ExpectedTable {
  static final String NAME = "price_list";
  static final String DEFINITION =
      "CREATE TABLE price_list (item_id BIGINT PRIMARY KEY, seller_id BIGINT, price NUMERIC(12, 2))";

  private static final int CHUNK_CHARACTERS = 1 << 16;

  /** Replaces all rows, and returns how many there are. */
  long load(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    Scripts.value(connection, "TRUNCATE price_list");
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY price_list FROM STDIN");
    StringBuilder chunk = new StringBuilder();
    for (int item = 1; item < slots(); item++) {
      long[] row = requireNonNull(row(item));
      chunk
          .append(item)
          .append('\t')
          .append(row[1])
          .append('\t')
          .append(BigDecimal.valueOf(row[2], 2))
          .append('\n');
      if (chunk.length() >= CHUNK_CHARACTERS || item == slots() - 1) {
        byte[] bytes = chunk.toString().getBytes(StandardCharsets.UTF_8);
        copy.writeToCopy(bytes, 0, bytes.length);
        chunk.setLength(0);
      }
    }
    long rows = copy.endCopy();
    connection.commit();
    return rows;
  }

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public List<Heading> headings() {
    return List.of(
        Heading.count("item_id"), Heading.count("seller_id"), new Heading("price", Unit.CENTS));
  }

  @Override
  public int slots() {
    return marketplace.population().items() + 1;
  }

  @Override
  public long @Nullable [] row(int item) {
    return item == 0
        ? null
        : new long[] {item, marketplace.sellerOf(item), 100 + item * 7919L % 249_901};
  }
}
