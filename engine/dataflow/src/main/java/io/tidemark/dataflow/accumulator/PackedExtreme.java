package io.tidemark.dataflow.accumulator;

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
  public void addInPlace(long[] cells, int words, Selection rows, Vector argument) {
    long offset = field.offsetFromCell(words);
    int shift = field.shift(words);
    int spareBits = Long.SIZE - field.bits(words);
    long mask = field.placed(-1, words);
    long[] values = digitsOf(argument);
    byte[] scales = scalesOf(argument);
    int[] selected = rows.rows;
    int[] left = rows.room();
    int leftCount = 0;
    for (int i = 0, end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (BitField.wordsOf(cell) == words) {
        long word = Native.getLong(cell + offset);
        long old = word >>> shift << spareBits >> spareBits;
        long tag = scales == null ? 1 : tagOf(scales[row]);
        long code = (values[row] << tagBits | tag) << spareBits >> spareBits;
        if (code >> tagBits == values[row] && (scales == null || admits(tag, old))) {
          long ifWins = (((old ^ flip) - (code ^ flip)) | ((old - 1) & ~old)) >> (Long.SIZE - 1);
          Native.putLong(cell + offset, word ^ ((old ^ code) << shift & mask & ifWins));
          continue;
        }
      }
      left[leftCount++] = row;
    }
    rows.narrowTo(leftCount);
  }
}
