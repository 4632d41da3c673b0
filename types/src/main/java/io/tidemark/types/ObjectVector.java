package io.tidemark.types;

import java.util.Arrays;

/** Values that are never changed once made and that no hot path touches: intervals and arrays. */
public final class ObjectVector extends Vector {
  public Object[] values = new Object[INITIAL_CAPACITY];

  public void add(Object value) {
    int row = nextRow();
    values[row] = value;
  }

  @Override
  void grow(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  void copyValue(int row, Vector source, int sourceRow) {
    values[row] = ((ObjectVector) source).values[sourceRow];
  }

  @Override
  void gatherValues(Vector source, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      copyValue(size + i, source, rows[i]);
    }
  }
}
