package io.tidemark.query.operator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;

/**
 * A stable sort of row numbers that can pause anywhere, so that it never holds a thread for long.
 */
final class MergeSort {
  private static final int ROWS_BETWEEN_PAUSES = 4096;

  private final OperatorContext execution;
  private final RowOrder order;
  private Vector[] columns = new Vector[0];
  private int[] source = new int[0];
  private int[] target = new int[0];
  private int size;

  /** The length of the sorted runs in {@link #source}. */
  private int width;

  private int left;
  private int middle;
  private int right;
  private int end;
  private int written;

  MergeSort(OperatorContext execution, RowOrder order) {
    this.execution = execution;
    this.order = order;
  }

  void begin(Vector[] newColumns, int rowCount) {
    columns = newColumns;
    size = rowCount;
    source = Scratch.atLeast(source, size);
    target = Scratch.atLeast(target, size);
    for (int row = 0; row < size; row++) {
      source[row] = row;
    }
    width = 1;
    written = 0;
    end = 0;
  }

  /** Sorts until it is done or must yield, and returns whether it is done. */
  boolean advance() {
    while (width < size) {
      if (execution.shouldYield()) {
        return false;
      }
      int stop = Math.min(size, written + ROWS_BETWEEN_PAUSES);
      execution.spend(stop - written);
      while (written < stop) {
        if (written == end) {
          beginPair();
        }
        mergeUpTo(Math.min(stop, end));
      }
      if (written == size) {
        int[] merged = target;
        target = source;
        source = merged;
        width *= 2;
        written = 0;
        end = 0;
      }
    }
    return true;
  }

  /** Returns the row numbers in order, once the sort is done. */
  int[] sorted() {
    return source;
  }

  private void beginPair() {
    left = written;
    middle = Math.min(size, left + width);
    right = middle;
    end = Math.min(size, middle + width);
    // Rows often come in key order, or its reverse, and then a comparison settles a whole pair.
    if (middle == end || compare(middle - 1, middle) <= 0) {
      System.arraycopy(source, left, target, left, end - left);
      written = end;
    } else if (width == 1 || compare(left, end - 1) > 0) {
      System.arraycopy(source, middle, target, left, end - middle);
      System.arraycopy(source, left, target, left + end - middle, middle - left);
      written = end;
    }
  }

  private void mergeUpTo(int stop) {
    while (written < stop) {
      boolean takesLeft = right == end || (left < middle && compare(left, right) <= 0);
      target[written++] = source[takesLeft ? left++ : right++];
    }
  }

  private int compare(int first, int second) {
    return order.compare(columns, source[first], columns, source[second]);
  }
}
