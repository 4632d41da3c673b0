package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.memory.Native;
import io.tidemark.types.Vector;
import org.jspecify.annotations.Nullable;

/** A sum of integers or numerics that are never retracted. */
class PackedSum extends PackedNumber {
  private static final int LEAST_INTEGER_BITS = 12 + INTEGER_TAG_BITS;
  private static final int LEAST_NUMERIC_BITS = 30 + NUMERIC_TAG_BITS;

  PackedSum(ExactSum sums, boolean scaled) {
    super(
        sums,
        BitField.atLeast(scaled ? LEAST_NUMERIC_BITS : LEAST_INTEGER_BITS),
        scaled ? NUMERIC_TAG_BITS : INTEGER_TAG_BITS);
  }

  @Override
  public void addInPlace(long[] cells, int words, Selection rows, Vector argument) {
    long offset = field.offsetFromCell(words);
    int shift = field.shift(words);
    int digitShift = shift + tagBits;
    long sign = signBit(words);
    long most = field.unsigned(-1, words) >>> tagBits;
    long[] values = digitsOf(argument);
    byte[] scales = scalesOf(argument);
    int[] selected = rows.rows;
    int[] left = rows.room();
    int leftCount = 0;
    for (int i = 0, end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (BitField.wordsOf(cell) != words
          || !tryAdd(cell + offset, values[row], scales, row, shift, digitShift, sign, most)) {
        left[leftCount++] = row;
      }
    }
    rows.narrowTo(leftCount);
  }

  /** A field is too small for a sum to wrap around into its range, whatever is added. */
  static boolean tryAdd(
      long address,
      long digits,
      byte @Nullable [] scales,
      int row,
      int shift,
      int digitShift,
      long sign,
      long most) {
    long word = Native.getLong(address) ^ sign;
    long tag = scales == null ? 1 : tagOf(scales[row]);
    if (Long.compareUnsigned((word >>> digitShift & most) + digits, most) > 0
        || (scales != null && !admits(tag, word >>> shift))) {
      return false;
    }
    Native.putLong(address, ((word + (digits << digitShift)) ^ sign) | tag << shift);
    return true;
  }
}
