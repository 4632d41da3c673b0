package io.tidemark.dataflow.bytes;

import io.tidemark.types.BytesVector;
import java.util.Arrays;

/** Compares and rearranges the rows of byte vectors without copying their bytes. */
public final class Slices {
  private Slices() {}

  /** Returns whether both vectors have the same bytes in a row, or both have NULL. */
  public static boolean equal(BytesVector left, BytesVector right, int row) {
    if (left.nulls[row] || right.nulls[row]) {
      return left.nulls[row] == right.nulls[row];
    }
    int length = left.lengths[row];
    return length == right.lengths[row]
        && Words.equal(left.data, left.starts[row], right.data, right.starts[row], length);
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
