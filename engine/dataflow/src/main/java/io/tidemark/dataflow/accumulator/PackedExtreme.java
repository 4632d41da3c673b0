package io.tidemark.dataflow.accumulator;

import static io.tidemark.storage.ValueEditor.NO_CELL;

import io.tidemark.storage.memory.Native;
import io.tidemark.types.SqlType;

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
  int addIntegers(long[] cells, Selection rows, int from, long[] values) {
    long[] table = field.table();
    int[] selected = rows.rows;
    long flip = this.flip;
    int i = from;
    for (int end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (cell == NO_CELL || !tryAdd(table, cell, values[row], 1, INTEGER_TAG_BITS, flip)) {
        break;
      }
    }
    return i;
  }

  @Override
  int addNumerics(long[] cells, Selection rows, int from, long[] values, byte[] scales) {
    long[] table = field.table();
    int[] selected = rows.rows;
    long flip = this.flip;
    int i = from;
    for (int end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (cell == NO_CELL
          || !tryAdd(table, cell, values[row], tagOf(scales[row]), NUMERIC_TAG_BITS, flip)) {
        break;
      }
    }
    return i;
  }

  private static boolean tryAdd(
      long[] table, long cell, long digits, long tag, int tagBits, long flip) {
    long address = BitField.address(table, cell);
    int shift = BitField.shift(table, cell);
    int spareBits = BitField.spareBits(table, cell);
    long word = Native.getLong(address);
    long old = word >>> shift << spareBits >> spareBits;
    long code = (digits << tagBits | tag) << spareBits >> spareBits;
    if (code >> tagBits != digits || !admits(tag, tagBits, old)) {
      return false;
    }
    long ifWins = (((old ^ flip) - (code ^ flip)) | ((old - 1) & ~old)) >> (Long.SIZE - 1);
    Native.putLong(address, word ^ ((old ^ code) & ifWins & BitField.most(table, cell)) << shift);
    return true;
  }
}
