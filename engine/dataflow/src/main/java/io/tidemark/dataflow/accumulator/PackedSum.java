package io.tidemark.dataflow.accumulator;

import static io.tidemark.storage.ValueEditor.NO_CELL;

import io.tidemark.storage.memory.Native;

/** A sum of integers or numerics that are never retracted. */
class PackedSum extends PackedNumber {
  private static final int LEAST_INTEGER_BITS = 12 + INTEGER_TAG_BITS;
  private static final int LEAST_NUMERIC_BITS = 30 + NUMERIC_TAG_BITS;

  final ExactSum sums;

  PackedSum(ExactSum sums, boolean scaled) {
    super(
        sums,
        BitField.atLeast(scaled ? LEAST_NUMERIC_BITS : LEAST_INTEGER_BITS),
        scaled ? NUMERIC_TAG_BITS : INTEGER_TAG_BITS);
    this.sums = sums;
  }

  @Override
  public void load(StateReader in) {
    sums.loadPacked(in.groups, field.signedAt(in), in.count, tagBits);
  }

  @Override
  int addIntegers(long[] cells, Selection rows, int from, long[] values) {
    int i = addZeros(cells, rows, from, values);
    long[] table = field.table();
    int[] selected = rows.rows;
    for (int end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (cell == NO_CELL || !tryAdd(table, cell, values[row], 1, INTEGER_TAG_BITS)) {
        break;
      }
    }
    return i;
  }

  /**
   * A branch of a union often has zeros for the others' columns, which only make a sum not NULL.
   */
  private int addZeros(long[] cells, Selection rows, int from, long[] values) {
    long[] table = field.table();
    int row = from;
    for (int end = rows.hasAll() ? rows.count : 0; row < end; row++) {
      long cell = cells[row];
      if (cell == NO_CELL || values[row] != 0) {
        break;
      }
      long address = BitField.address(table, cell);
      Native.putLong(address, Native.getLong(address) | 1L << BitField.shift(table, cell));
    }
    return row;
  }

  @Override
  int addNumerics(long[] cells, Selection rows, int from, long[] values, byte[] scales) {
    long[] table = field.table();
    int[] selected = rows.rows;

    int i = from;
    for (int end = rows.count; i < end; i++) {
      int row = selected[i];
      long cell = cells[row];
      if (cell == NO_CELL
          || !tryAdd(table, cell, values[row], tagOf(scales[row]), NUMERIC_TAG_BITS)) {
        break;
      }
    }
    return i;
  }

  /** A field is too small for a sum to wrap around into its range, whatever is added. */
  static boolean tryAdd(long[] table, long cell, long digits, long tag, int tagBits) {
    long address = BitField.address(table, cell);
    int shift = BitField.shift(table, cell);
    long sign = BitField.signBit(table, cell);
    long most = BitField.most(table, cell) >>> tagBits;
    long word = Native.getLong(address) ^ sign;
    if (Long.compareUnsigned((word >>> shift >>> tagBits & most) + digits, most) > 0
        || !admits(tag, tagBits, word >>> shift)) {
      return false;
    }
    Native.putLong(address, ((word + (digits << tagBits << shift)) ^ sign) | tag << shift);
    return true;
  }
}
