package io.tidemark.types;

/**
 * Bounds the values of one array or message from a client, which may take far more memory than
 * their spelling: the 8 bytes of {@code 1e131071} become 54 kB.
 */
public final class InputLimit {
  private static final int MAX_VALUES = 1_000_000;
  private static final long MAX_WIDE_BYTES = 16 << 20;

  private int values;
  private long wideBytes;

  /** Counts the value that was just appended. */
  public void countLast(Vector vector) {
    int row = vector.size - 1;
    if (vector instanceof DecimalVector numbers
        && !numbers.isNull(row)
        && numbers.scales[row] == DecimalVector.WIDE) {
      wideBytes += numbers.getOrStandIn(row).unscaledValue().bitLength() / Byte.SIZE;
    }
    if (++values > MAX_VALUES || wideBytes > MAX_WIDE_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "at most %d values, with %d MB of long numerics, can be read at once"
              .formatted(MAX_VALUES, MAX_WIDE_BYTES >> 20));
    }
  }
}
