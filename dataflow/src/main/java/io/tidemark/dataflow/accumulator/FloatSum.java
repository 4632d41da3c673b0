package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Varint;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.math.BigInteger;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * Sums floating-point numbers exactly and rounds once. Rounding at each step would make the result
 * depend on how rows were batched, and retracting a large term would not bring back the small ones.
 */
final class FloatSum extends BoxedAccumulator<FloatSum.State> {
  private static final int FRACTION_BITS = 52;

  /** A double has 53 bits. Two more, the last sticky, are enough to round it correctly. */
  private static final int ROUNDING_BITS = 55;

  /** The kinds of term that are counted. */
  private enum Term {
    ANY,
    NEGATIVE_ZERO,
    POSITIVE_INFINITY,
    NEGATIVE_INFINITY,
    NOT_A_NUMBER
  }

  private static final List<Term> TERMS = List.of(Term.values());

  /** The finite terms add up to {@code digits * 2^exponent}. */
  static final class State {
    private final Map<Term, Long> counts = new EnumMap<>(Term.class);
    private BigInteger digits = BigInteger.ZERO;
    private int exponent;

    private void add(BigInteger moreDigits, int theirExponent) {
      int common = Math.min(exponent, theirExponent);
      digits =
          digits.shiftLeft(exponent - common).add(moreDigits.shiftLeft(theirExponent - common));
      int zeros = Math.max(0, digits.getLowestSetBit());
      digits = digits.shiftRight(zeros);
      exponent = digits.signum() == 0 ? 0 : common + zeros;
    }

    private void count(Term term, long more) {
      counts.merge(term, more, Long::sum);
    }

    private long countOf(Term term) {
      return counts.getOrDefault(term, 0L);
    }

    private double rounded() {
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
    state.count(Term.ANY, weight);
    if (Double.isNaN(value)) {
      state.count(Term.NOT_A_NUMBER, weight);
    } else if (Double.isInfinite(value)) {
      state.count(value > 0 ? Term.POSITIVE_INFINITY : Term.NEGATIVE_INFINITY, weight);
    } else if (Double.compare(value, -0.0) == 0) {
      state.count(Term.NEGATIVE_ZERO, weight);
    } else if (value != 0) {
      int exponent = Math.getExponent(value) - FRACTION_BITS;
      BigInteger digits = BigInteger.valueOf((long) Math.scalb(value, -exponent));
      state.add(digits.multiply(BigInteger.valueOf(weight)), exponent);
    }
  }

  @Override
  void merge(State state, StateReader in, int cursor) {
    TERMS.forEach(term -> state.count(term, in.signed(cursor)));
    state.add(new BigInteger(in.bytes(cursor)), (int) in.signed(cursor));
  }

  @Override
  void measure(State state, StateWriter out, int group) {
    out.needBytes(
        group, (TERMS.size() + 1) * Varint.MAX_BYTES + state.digits.bitLength() / Byte.SIZE + 1);
  }

  @Override
  void write(State state, StateWriter out, int group) {
    TERMS.forEach(term -> out.signed(group, state.countOf(term)));
    out.bytes(group, state.digits.toByteArray());
    out.signed(group, state.exponent);
  }

  @Override
  void appendResult(State state, Vector out) {
    if (state.countOf(Term.ANY) == 0) {
      out.addNull();
    } else {
      ((DoubleVector) out).add(result(state));
    }
  }

  private double result(State state) {
    double special =
        (state.countOf(Term.NOT_A_NUMBER) > 0 ? Double.NaN : 0)
            + (state.countOf(Term.POSITIVE_INFINITY) > 0 ? Double.POSITIVE_INFINITY : 0)
            + (state.countOf(Term.NEGATIVE_INFINITY) > 0 ? Double.NEGATIVE_INFINITY : 0);
    if (!Double.isFinite(special)) {
      return special;
    }
    if (state.countOf(Term.NEGATIVE_ZERO) == state.countOf(Term.ANY)) {
      return -0.0;
    }
    double sum = single ? (float) state.rounded() : state.rounded();
    if (Double.isInfinite(sum)) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    return sum;
  }
}
