package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Varint;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NumberAccumulator}'s group as a field of signed digits above a tag. The tag is the scale
 * plus one, and an empty group's field is zero.
 */
abstract class PackedNumber implements PackedAccumulator {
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
