package io.tidemark.dataflow.accumulator;

import io.tidemark.storage.format.Varint;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * Sums floating-point numbers exactly and rounds once. Rounding at each step would make the result
 * depend on how rows were batched, and retracting a large term would not bring back the small ones.
 *
 * <p>A call whose type is text gives the sum of the finite terms without rounding it.
 */
final class FloatSum extends BoxedAccumulator<FloatSum.State> {
  private static final int FRACTION_BITS = 52;
  private static final int MAX_SHIFT = 56;
  private static final int MAX_RECENT_TERMS = 1 << 17;

  /** A double has 53 bits. Two more, the last sticky, are enough to round it correctly. */
  private static final int ROUNDING_BITS = 55;

  // The kinds of term that are counted.
  private static final int ANY = 0;
  private static final int NEGATIVE_ZERO = 1;
  private static final int POSITIVE_INFINITY = 2;
  private static final int NEGATIVE_INFINITY = 3;
  private static final int NOT_A_NUMBER = 4;
  private static final int KINDS = 5;

  /** The finite terms add up to {@code digits * 2^exponent}. */
  static final class State {
    private final long[] counts = new long[KINDS];
    private BigInteger digits = BigInteger.ZERO;
    private int exponent;
    private long recentHigh;
    private long recentLow;
    private int recentExponent;
    private int recentTerms;

    /** Terms of about one size gather in 128 bits first, which takes no allocation. */
    private void add(long moreDigits, int theirExponent) {
      int shift = theirExponent - recentExponent;
      if (recentTerms == 0 || recentTerms == MAX_RECENT_TERMS || shift <= 0 || shift > MAX_SHIFT) {
        settle();
        shift = MAX_SHIFT / 2;
        recentExponent = theirExponent - shift;
      }
      long low = recentLow + (moreDigits << shift);
      recentHigh +=
          (moreDigits >> (Long.SIZE - shift)) + (Long.compareUnsigned(low, recentLow) < 0 ? 1 : 0);
      recentLow = low;
      recentTerms++;
    }

    private void settle() {
      if (recentTerms > 0) {
        add(
            new BigInteger(
                ByteBuffer.allocate(2 * Long.BYTES).putLong(recentHigh).putLong(recentLow).array()),
            recentExponent);
        recentHigh = 0;
        recentLow = 0;
        recentTerms = 0;
      }
    }

    private void add(BigInteger moreDigits, int theirExponent) {
      int common = Math.min(exponent, theirExponent);
      digits =
          digits.shiftLeft(exponent - common).add(moreDigits.shiftLeft(theirExponent - common));
      int zeros = Math.max(0, digits.getLowestSetBit());
      digits = digits.shiftRight(zeros);
      exponent = digits.signum() == 0 ? 0 : common + zeros;
    }

    private double rounded() {
      settle();
      BigInteger size = digits.abs();
      int excess = Math.max(0, size.bitLength() - ROUNDING_BITS);
      // The lowest digit is always set, so dropping any digits drops something.
      long kept = size.shiftRight(excess).longValue() | (excess > 0 ? 1 : 0);
      return digits.signum() * Math.scalb((double) kept, exponent + excess);
    }
  }

  private final boolean single;

  FloatSum(SqlType type) {
    single = type.kind() == SqlType.Kind.REAL;
  }

  @Override
  State newState() {
    return new State();
  }

  @Override
  void add(State state, Vector argument, int row, long weight) {
    double value = ((DoubleVector) argument).values[row];
    state.counts[ANY] = Math.addExact(state.counts[ANY], weight);
    if (Double.isNaN(value)) {
      state.counts[NOT_A_NUMBER] += weight;
    } else if (Double.isInfinite(value)) {
      state.counts[value > 0 ? POSITIVE_INFINITY : NEGATIVE_INFINITY] += weight;
    } else if (Double.compare(value, -0.0) == 0) {
      state.counts[NEGATIVE_ZERO] += weight;
    } else if (value != 0) {
      int exponent = Math.getExponent(value) - FRACTION_BITS;
      long digits = (long) Math.scalb(value, -exponent);
      if (weight == 1 || weight == -1) {
        state.add(weight * digits, exponent);
      } else {
        state.add(BigInteger.valueOf(digits).multiply(BigInteger.valueOf(weight)), exponent);
      }
    }
  }

  @Override
  void merge(State state, StateReader in, int cursor) {
    for (int kind = 0; kind < KINDS; kind++) {
      state.counts[kind] = Math.addExact(state.counts[kind], in.signed(cursor));
    }
    state.add(new BigInteger(in.bytes(cursor)), (int) in.signed(cursor));
  }

  @Override
  void measure(State state, StateWriter out, int group) {
    state.settle();
    out.needBytes(group, (KINDS + 1) * Varint.MAX_BYTES + state.digits.bitLength() / Byte.SIZE + 1);
  }

  @Override
  void write(State state, StateWriter out, int group) {
    for (long count : state.counts) {
      out.signed(group, count);
    }
    out.bytes(group, state.digits.toByteArray());
    out.signed(group, state.exponent);
  }

  @Override
  void appendResult(State state, Vector out) {
    if (state.counts[ANY] == 0) {
      out.addNull();
    } else {
      ((DoubleVector) out).add(result(state));
    }
  }

  private double result(State state) {
    double special =
        (state.counts[NOT_A_NUMBER] > 0 ? Double.NaN : 0)
            + (state.counts[POSITIVE_INFINITY] > 0 ? Double.POSITIVE_INFINITY : 0)
            + (state.counts[NEGATIVE_INFINITY] > 0 ? Double.NEGATIVE_INFINITY : 0);
    if (!Double.isFinite(special)) {
      return special;
    }
    if (state.counts[NEGATIVE_ZERO] == state.counts[ANY]) {
      return -0.0;
    }
    double sum = single ? (float) state.rounded() : state.rounded();
    if (Double.isInfinite(sum)) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    return sum;
  }
}
