package io.tidemark.types;

import java.util.stream.IntStream;

/**
 * Bounds the values of one array or message from a client, which may take far more memory than
 * their spelling: the 8 bytes of {@code 1e131071} become 54 kB.
 */
public final class InputLimit {
  private static final int MAX_VALUES = 1_000_000;
  private static final long MAX_WIDE_BYTES = 16 << 20;

  private int values;
  private long wideBytes;

  /** Returns what a value's long numerics take. */
  public static long wideBytes(Vector vector, int row) {
    if (vector instanceof ObjectVector objects
        && !objects.isNull(row)
        && objects.values[row] instanceof DecimalVector array) {
      return IntStream.range(0, array.size).mapToLong(element -> wideBytes(array, element)).sum();
    }
    return vector instanceof DecimalVector numbers
            && !numbers.isNull(row)
            && numbers.scales[row] == DecimalVector.WIDE
        ? numbers.getOrStandIn(row).unscaledValue().bitLength() / Byte.SIZE
        : 0;
  }

  /** Counts the value that was just appended. */
  public void countLast(Vector vector) {
    wideBytes += wideBytes(vector, vector.size - 1);
    if (++values > MAX_VALUES || wideBytes > MAX_WIDE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "at most %d values, with %d MB of long numerics, can be read at once"
              .formatted(MAX_VALUES, MAX_WIDE_BYTES >> 20));
    }
  }
}
