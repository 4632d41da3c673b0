package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.Vector;

/** A sum of integers or numerics that are never retracted. */
class PackedSum extends PackedNumber {
  private static final int LEAST_INTEGER_BITS = 12 + INTEGER_TAG_BITS;
  private static final int LEAST_NUMERIC_BITS = 22 + NUMERIC_TAG_BITS;

  PackedSum(ExactSum sums, boolean scaled) {
    super(
        sums,
        BitField.atLeast(scaled ? LEAST_NUMERIC_BITS : LEAST_INTEGER_BITS),
        scaled ? NUMERIC_TAG_BITS : INTEGER_TAG_BITS);
  }

  @Override
  public void addInPlace(long[] cells, Selection rows, Vector argument) {
    long[] values = digitsOf(argument);
    byte[] scales = scalesOf(argument);
    int[] selected = rows.rows;
    int[] left = rows.room();
    int leftCount = 0;
    for (int i = 0, end = rows.count; i < end; i++) {
      int row = selected[i];
      if (cells[row] == ValueEditor.NO_CELL || !tryAdd(cells[row], values[row], tagOf(scales, row))) {
        left[leftCount++] = row;
      }
    }
    rows.narrowTo(leftCount);
  }

  /** A field is too small for a sum to wrap around into its range, whatever is added. */
  final boolean tryAdd(long cell, long digits, long tag) {
    long address = field.address(cell);
    long word = Native.getLong(address);
    long old = field.signed(word, cell);
    long sum = (old >> tagBits) + digits;
    if (misfit(sum, tag, tagIn(old), cell) != 0) {
      return false;
    }
    Native.putLong(address, word ^ field.placed(old ^ (sum << tagBits | tag), cell));
    return true;
  }
}
