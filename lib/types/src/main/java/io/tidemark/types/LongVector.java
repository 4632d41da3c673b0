package io.tidemark.types;

import java.util.Arrays;

/** Booleans, integers, dates and timestamps. */
public final class LongVector extends Vector {
  public long[] values = new long[INITIAL_CAPACITY];

  public void add(long value) {
    int row = nextRow();
    values[row] = value;
  }

  @Override
  void grow(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  void copyValue(int row, Vector source, int sourceRow) {
    values[row] = ((LongVector) source).values[sourceRow];
  }

  @Override
  void gatherValues(Vector source, int[] rows, int count) {
    long[] from = ((LongVector) source).values;
    for (int i = 0; i < count; i++) {
      values[size + i] = from[rows[i]];
    }
  }

  @Override
  boolean copyRange(Vector source, int from, int count) {
    System.arraycopy(((LongVector) source).values, from, values, size, count);
    return true;
  }
}
