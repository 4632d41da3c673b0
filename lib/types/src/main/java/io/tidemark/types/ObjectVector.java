package io.tidemark.types;

import java.util.Arrays;

/**
 * Values that are never changed once made and that no hot path touches: intervals, arrays and
 * jsonb.
 */
public final class ObjectVector extends Vector {
  private static final int OBJECT_BYTES = 48;
  private static final int ELEMENT_BYTES = 10;

  public Object[] values = new Object[INITIAL_CAPACITY];

  /** About how much memory the values take that were added or copied here. */
  public long heldBytes;

  /** Returns about how much memory a value takes. */
  public static long memoryOf(Object value) {
    return bytesOf(value) + (value instanceof DecimalVector array ? array.wideBytes : 0);
  }

  /** Returns the same without the digits of long numerics. Views fail rows by this measure. */
  public static long bytesOf(Object value) {
    return OBJECT_BYTES
        + switch (value) {
          case Json json -> json.length();
          case ObjectVector array -> array.heldBytes + (long) ELEMENT_BYTES * array.size;
          case BytesVector array -> array.used + (long) ELEMENT_BYTES * array.size;
          case Vector array -> (long) ELEMENT_BYTES * array.size;
          default -> 0L;
        };
  }

  public void add(Object value) {
    int row = nextRow();
    values[row] = value;
    heldBytes += memoryOf(value);
  }

  @Override
  public void clear() {
    super.clear();
    heldBytes = 0;
  }

  @Override
  void grow(int capacity) {
    values = Arrays.copyOf(values, capacity);
  }

  @Override
  void copyValue(int row, Vector source, int sourceRow) {
    values[row] = ((ObjectVector) source).values[sourceRow];
    // A row that an evaluator has passed over has no value.
    heldBytes += values[row] == null ? 0 : memoryOf(values[row]);
  }

  @Override
  void gatherValues(Vector source, int[] rows, int count) {
    for (int i = 0; i < count; i++) {
      copyValue(size + i, source, rows[i]);
    }
  }
}
