package io.tidemark.gateway.subscribe;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** A multiset of a query's rows. With negative counts it is the difference between two results. */
final class Rows {
  /** What the map's entry and the objects in it take. */
  private static final int BYTES_PER_ENTRY = 128;

  private final Map<Encoded, Long> counts = new LinkedHashMap<>();
  private long bytes;

  private record Encoded(byte[] data) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Encoded row && Arrays.equals(data, row.data);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(data);
    }
  }

  void add(byte[] row, long count) {
    add(new Encoded(row), count);
  }

  void addAll(Rows other, int sign) {
    other.counts.forEach((row, count) -> add(row, sign * count));
  }

  private void add(Encoded row, long count) {
    Long merged = counts.merge(row, count, (old, more) -> old + more == 0 ? null : old + more);
    long now = merged == null ? 0 : merged;
    // Repeats count too, since each is sent as a row.
    bytes += (Math.abs(now) - Math.abs(now - count)) * (BYTES_PER_ENTRY + row.data.length);
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  /** Hands over each row whose count has the sign, as many times as it says. */
  void forEach(int sign, Consumer<byte[]> action) {
    counts.forEach((row, count) -> {
      for (long left = sign * count; left > 0; left--) {
        action.accept(row.data);
      }
    });
  }
}
