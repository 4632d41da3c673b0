package io.tidemark.types;

import java.util.Arrays;

/** Floating-point numbers. */
public final class DoubleVector extends Vector {
  public double[] values = new double[INITIAL_CAPACITY];

  public void add(double value) {
    int row = nextRow();
    values[row] = value;
  }

  @Override
  void grow(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  void copyValue(int row, Vector source, int sourceRow) {
    values[row] = ((DoubleVector) source).values[sourceRow];
  }

  @Override
  void gatherValues(Vector source, int[] rows, int count) {
    double[] from = ((DoubleVector) source).values;
    for (int i = 0; i < count; i++) {
      values[size + i] = from[rows[i]];
    }
  }

  @Override
  boolean copyRange(Vector source, int from, int count) {
    System.arraycopy(((DoubleVector) source).values, from, values, size, count);
    return true;
  }
}
