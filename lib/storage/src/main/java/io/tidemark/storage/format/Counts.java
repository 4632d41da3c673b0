package io.tidemark.storage.format;

import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.InvariantViolation;

/** Values that are one signed count: a row's weight, or how often a table holds it. */
public final class Counts {
  private Counts() {}

  /** Appends a count, and for zero the NULL that deletes a key. */
  public static void append(BytesVector values, long count) {
    if (count == 0) {
      values.addNull();
      return;
    }
    values.reserveBytes(Varint.MAX_BYTES);
    values.addWritten(Varint.write(values.data, values.used, Varint.zigzag(count)) - values.used);
  }

  /** Adds a change to a stored count, which retractions can only bring down to zero. */
  public static long sum(long stored, long change, TableId table) {
    if (Math.addExact(stored, change) < 0) {
      throw new InvariantViolation(
          "%s holds a row %d times and got a change of %d".formatted(table, stored, change));
    }
    return stored + change;
  }

  /** Reads a count, which is zero for a missing key. */
  public static long read(BytesVector values, int row) {
    return values.isNull(row)
        ? 0
        : Varint.unzigzag(Varint.read(values.data, values.starts[row], values.lengths[row]));
  }
}
