package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Left and right rows side by side. */
final class PairBuffer {
  private final RowBuffer left;
  private final RowBuffer right;
  private final Vector[] columns;
  private long[] weights = new long[0];

  /** Makes a buffer of the needed columns, which count the left's and then the right's. */
  PairBuffer(List<SqlType> leftTypes, List<SqlType> rightTypes, BitSet needed) {
    int width = leftTypes.size() + rightTypes.size();
    left = new RowBuffer(new Shape(leftTypes, needed.get(0, leftTypes.size())));
    right = new RowBuffer(new Shape(rightTypes, needed.get(leftTypes.size(), width)));
    columns = Arrays.copyOf(left.columns(), width);
    System.arraycopy(right.columns(), 0, columns, leftTypes.size(), rightTypes.size());
  }

  /**
   * Returns {@code count} pairs, valid until the next call. A side without a batch is all NULLs,
   * and so is a negative row.
   */
  Batch pair(
      @Nullable Batch lefts, int[] leftRows, @Nullable Batch rights, int[] rightRows, int count) {
    Batch first = fill(left, lefts, leftRows, count);
    Batch second = fill(right, rights, rightRows, count);
    if (first.weights() == null && second.weights() == null) {
      return new Batch(columns, count);
    }
    weights = Scratch.atLeast(weights, count);
    for (int i = 0; i < count; i++) {
      weights[i] = first.weight(i) * second.weight(i);
      if (weights[i] < 0 || Math.multiplyHigh(first.weight(i), second.weight(i)) != 0) {
        throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "a join has too many rows");
      }
    }
    return new Batch(columns, count, weights);
  }

  long stringBytes(Batch lefts, int leftRow, Batch rights, int rightRow) {
    return left.stringBytes(lefts, leftRow) + rightStringBytes(rights, rightRow);
  }

  long rightStringBytes(Batch rights, int rightRow) {
    return right.stringBytes(rights, rightRow);
  }

  private static Batch fill(RowBuffer buffer, @Nullable Batch source, int[] rows, int count) {
    if (source == null) {
      buffer.fillWithNulls(count);
    } else {
      buffer.clear();
      int signs = 0;
      for (int i = 0; i < count; i++) {
        signs |= rows[i];
      }
      if (signs < 0) {
        buffer.gatherOrNull(source, rows, count);
      } else {
        buffer.gather(source, rows, count);
      }
    }
    return buffer.batch();
  }
}
