package io.tidemark.dataflow.bytes;

import io.tidemark.types.BytesVector;
import java.util.Arrays;

/** Compares and rearranges the rows of byte vectors without copying their bytes. */
public final class Slices {
  private Slices() {}

  /**
   * Returns whether both vectors have the same bytes in a row, and neither has NULL. Rows that
   * differ nearly always do so in their first word, so that test comes first and is well predicted.
   */
  public static boolean equal(BytesVector left, BytesVector right, int row) {
    int length = right.lengths[row];
    return Words.prefix(left.data, left.starts[row], length)
            == Words.prefix(right.data, right.starts[row], length)
        && !left.nulls[row]
        && !right.nulls[row]
        && equal(left, row, right, row);
  }

  /** Returns whether two rows, which are not NULL, have the same bytes. */
  public static boolean equal(BytesVector left, int leftRow, BytesVector right, int rightRow) {
    int length = right.lengths[rightRow];
    return length == left.lengths[leftRow]
        && Words.equal(left.data, left.starts[leftRow], right.data, right.starts[rightRow], length);
  }

  /** Compares two rows as unsigned bytes. */
  public static int compare(BytesVector rows, int a, int b) {
    int aStart = rows.starts[a];
    int bStart = rows.starts[b];
    return Arrays.compareUnsigned(
        rows.data, aStart, aStart + rows.lengths[a], rows.data, bStart, bStart + rows.lengths[b]);
  }

  public static int compare(BytesVector rows, int row, byte[] other) {
    int start = rows.starts[row];
    return Arrays.compareUnsigned(
        rows.data, start, start + rows.lengths[row], other, 0, other.length);
  }

  public static boolean startsWith(BytesVector rows, int row, BytesVector prefixes, int prefix) {
    int length = prefixes.lengths[prefix];
    return rows.lengths[row] >= length
        && Words.equal(rows.data, rows.starts[row], prefixes.data, prefixes.starts[prefix], length);
  }

  public static void move(BytesVector vector, int from, int to) {
    vector.starts[to] = vector.starts[from];
    vector.lengths[to] = vector.lengths[from];
    vector.nulls[to] = vector.nulls[from];
  }

  public static void truncate(BytesVector vector, int size) {
    Arrays.fill(vector.nulls, size, vector.size, false);
    vector.size = size;
  }
}
