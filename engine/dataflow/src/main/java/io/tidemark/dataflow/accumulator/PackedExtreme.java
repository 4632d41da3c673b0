package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.ValueEditor;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;

/** The minimum or maximum of integers, times or numerics that are never retracted. */
final class PackedExtreme extends PackedNumber {
  private static final int LEAST_DIGIT_BITS = 20;

  /** Microseconds for 142 years to either side of 1970. */
  private static final int TIMESTAMP_BITS = 53;

  /** Values that are xored with this have the best last. */
  private final long flip;

  PackedExtreme(NumberAccumulator extremes, SqlType.Kind kind, boolean maximum) {
    int tag = kind == SqlType.Kind.NUMERIC ? NUMERIC_TAG_BITS : INTEGER_TAG_BITS;
    super(
        extremes,
        switch (kind) {
          case TIMESTAMP, TIMESTAMPTZ -> BitField.exactly(TIMESTAMP_BITS + tag);
          case BOOLEAN -> BitField.exactly(2 + tag);
          default -> BitField.atLeast(LEAST_DIGIT_BITS + tag);
        },
        tag);
    flip = maximum ? 0 : -1;
  }

  @Override
  public void addInPlace(long[] cells, Selection rows, Vector argument) {
    BitField field = this.field;
    long[] values = digitsOf(argument);
    byte[] scales = scalesOf(argument);
    int[] selected = rows.rows;
    int[] left = rows.room();
    int leftCount = 0;
    for (int i = 0, end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (cell != ValueEditor.NO_CELL) {
        long address = field.address(cell);
        long word = Native.getLong(address);
        long old = field.signed(word, cell);
        long value = values[row];
        long tag = tagOf(scales, row);
        if (misfit(value, tag, tagIn(old), cell) == 0) {
          long code = value << tagBits | tag;
          long ifWins = (((old ^ flip) - (code ^ flip)) | (tagIn(old) - 1)) >> (Long.SIZE - 1);
          Native.putLong(address, word ^ field.placed((old ^ code) & ifWins, cell));
          continue;
        }
      }
      left[leftCount++] = row;
    }
    rows.narrowTo(leftCount);
  }
}
