package io.tidemark.bench.backlog;

import java.sql.SQLException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Compares many rows in little memory: it keeps only sums of their hashes, in buckets. */
public final class Digest {
  private static final int BUCKET_BITS = 14;

  private final Rows rows;
  private final long[] sums = new long[1 << BUCKET_BITS];
  private long count;

  private Digest(Rows rows) {
    this.rows = rows;
  }

  public static Digest of(Rows rows) throws SQLException {
    Digest digest = new Digest(rows);
    rows.forEach(row -> {
      long hash = hash(row);
      digest.sums[bucket(hash)] += hash;
      digest.count++;
    });
    return digest;
  }

  public long count() {
    return count;
  }

  /** If the rows differ, reads both sides again to name one that shows it. */
  public Optional<String> differenceFrom(Digest expected) throws SQLException {
    int bucket = Arrays.mismatch(sums, expected.sums);
    if (bucket < 0) {
      return Optional.empty();
    }
    Map<String, Integer> surplus = new TreeMap<>();
    tally(bucket, 1, surplus);
    expected.tally(bucket, -1, surplus);
    String example =
        surplus.entrySet().stream()
            .filter(row -> row.getValue() != 0)
            .map(row -> "[" + row.getKey() + (row.getValue() > 0 ? "] is extra" : "] is missing"))
            .findFirst()
            .orElse("they changed between two readings");
    return Optional.of("%d rows for %d expected; %s".formatted(count, expected.count, example));
  }

  private void tally(int bucket, int weight, Map<String, Integer> surplus) throws SQLException {
    rows.forEach(row -> {
      if (bucket(hash(row)) == bucket) {
        surplus.merge(row, weight, Integer::sum);
      }
    });
  }

  private static int bucket(long hash) {
    return (int) (hash >>> (Long.SIZE - BUCKET_BITS));
  }

  private static long hash(String row) {
    long hash = 1;
    for (int i = 0; i < row.length(); i++) {
      hash = (hash ^ (hash >>> 29) ^ row.charAt(i)) * 0x9E3779B97F4A7C15L;
    }
    return hash;
  }
}
