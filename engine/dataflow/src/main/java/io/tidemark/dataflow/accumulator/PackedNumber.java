package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.format.Varint;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NumberAccumulator}'s group as a field of signed digits above a tag. The tag is the scale
 * plus one, and an empty group's field is zero.
 */
abstract class PackedNumber implements PackedAccumulator, PackedResults.Fields {
  static final int INTEGER_TAG_BITS = 1;
  static final int NUMERIC_TAG_BITS = 4;

  final BitField field;
  final int tagBits;
  private final NumberAccumulator numbers;

  PackedNumber(NumberAccumulator numbers, BitField field, int tagBits) {
    this.numbers = numbers;
    this.field = field;
    this.tagBits = tagBits;
  }

  static long[] digitsOf(Vector argument) {
    return argument instanceof DecimalVector decimals
        ? decimals.unscaled
        : ((LongVector) argument).values;
  }

  static byte @Nullable [] scalesOf(Vector argument) {
    return argument instanceof DecimalVector decimals ? decimals.scales : null;
  }

  /** Returns a numeric's tag. That of a wide one fits no field. */
  static long tagOf(byte scale) {
    return Byte.toUnsignedLong(scale) + 1;
  }

  final long tagIn(long code) {
    return code & ~(-1L << tagBits);
  }

  /** Tells whether a tag fits, and the field is empty or has the same. An integer's always does. */
  static boolean admits(long tag, int tagBits, long oldCode) {
    long oldTag = oldCode & ((1 << NUMERIC_TAG_BITS) - 1);
    return tagBits == INTEGER_TAG_BITS
        || ((tag >>> NUMERIC_TAG_BITS) | (oldTag * (oldTag ^ tag))) == 0;
  }

  @Override
  public void addInPlace(long[] cells, Selection rows, Vector argument) {
    long[] values = digitsOf(argument);
    byte[] scales = scalesOf(argument);
    rows.keepLeftBy(from ->
        scales == null
            ? addIntegers(cells, rows, from, values)
            : addNumerics(cells, rows, from, values, scales));
  }

  /** Adds selected rows from one on, and returns the place of the first that does not fit. */
  abstract int addIntegers(long[] cells, Selection rows, int from, long[] values);

  abstract int addNumerics(long[] cells, Selection rows, int from, long[] values, byte[] scales);

  @Override
  public List<BitField> fields() {
    return List.of(field);
  }

  @Override
  public void merge(StateReader in) {
    long[] codes = field.signedAt(in);
    for (int i = 0; i < in.count; i++) {
      merge(in.groups[i], codes[i], 1);
    }
  }

  final void merge(int group, long code, long rowCount) {
    // A sum whose rows have all been retracted in place still has their tag.
    if (tagIn(code) != 0 && (code >> tagBits | rowCount) != 0) {
      numbers.addNumber(group, code >> tagBits, (int) tagIn(code) - 1, rowCount);
    }
  }

  @Override
  public void results(byte[] data, long[] spots, int count, Vector out) {
    out.reset(count);
    long[] codes = digitsOf(out);
    long[] table = field.table();
    for (int i = 0; i < count; i++) {
      codes[i] = BitField.signed(table, BitField.load(table, data, spots[i]), spots[i]);
    }
    if (out instanceof DecimalVector decimals) {
      takeScales(codes, count, decimals.scales);
    }
    out.hasNulls = takeTags(codes, count, out.nulls);
  }

  private void takeScales(long[] codes, int count, byte[] scales) {
    long mask = tagIn(-1);
    for (int i = 0; i < count; i++) {
      scales[i] = (byte) Math.max(0, (int) (codes[i] & mask) - 1);
    }
  }

  /** Turns codes into digits, and returns whether any is an empty group's. */
  private boolean takeTags(long[] codes, int count, boolean[] nulls) {
    long mask = tagIn(-1);
    int tagBits = this.tagBits;
    long ifEmpty = 0;
    for (int i = 0; i < count; i++) {
      long tag = codes[i] & mask;
      nulls[i] = (int) tag == 0;
      ifEmpty |= tag - 1;
      codes[i] >>= tagBits;
    }
    return ifEmpty < 0;
  }

  @Override
  public void measure(int[] words, int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      int tag = numbers.scaleOf(group) + 1;
      if (tag >>> tagBits != 0) {
        words[group] = PackedStates.UNFIT;
      } else if (tag != 0) {
        int bits = tagBits + PackedCount.bitsOf(Varint.zigzag(numbers.digitsOf(group)));
        words[group] = field.wordsFor(bits, words[group]);
      }
    }
  }

  @Override
  public void write(int group, byte[] data, long spot) {
    int tag = numbers.scaleOf(group) + 1;
    if (tag != 0) {
      field.fill(data, spot, numbers.digitsOf(group) << tagBits | tag);
    }
  }
}
