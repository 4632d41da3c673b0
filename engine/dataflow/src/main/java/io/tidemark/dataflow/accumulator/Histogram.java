package io.tidemark.dataflow.accumulator;

import io.tidemark.plan.AggregateCall;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import java.util.Arrays;

/**
 * Implements {@link AggregateCall.Function#HISTOGRAM}. A value's bucket is its double, rounded to
 * seven significant bits, which all machines do alike. Buckets are stored, and rise with their
 * values.
 */
final class Histogram extends BoxedAccumulator<LongCounts> {
  private static final int FRACTION_BITS = 6;
  private static final int DROPPED_BITS = Double.PRECISION - 1 - FRACTION_BITS;

  /** So many doublings make a normal double of any subnormal one. */
  private static final int LIFT = 64;

  private static final long LIFTED_BUCKETS = LIFT << FRACTION_BITS;
  private static final long INFINITY = 1L << 20;
  private static final long NAN = INFINITY + 1;

  private static long bucketOf(double value) {
    if (value < 0) {
      return -bucketOf(-value);
    } else if (!Double.isFinite(value)) {
      return Double.isNaN(value) ? NAN : INFINITY;
    }
    return value < Double.MIN_NORMAL
        ? rounded(Math.scalb(Math.abs(value), LIFT))
        : rounded(value) + LIFTED_BUCKETS;
  }

  private static long rounded(double value) {
    return (Double.doubleToLongBits(value) + (1L << (DROPPED_BITS - 1))) >>> DROPPED_BITS;
  }

  private static double valueOf(long bucket) {
    if (bucket < 0) {
      return -valueOf(-bucket);
    } else if (bucket >= INFINITY) {
      return bucket == NAN ? Double.NaN : Double.POSITIVE_INFINITY;
    }
    return bucket < 2 * LIFTED_BUCKETS
        ? Math.scalb(Double.longBitsToDouble(bucket << DROPPED_BITS), -LIFT)
        : Math.min(
            Double.MAX_VALUE, Double.longBitsToDouble((bucket - LIFTED_BUCKETS) << DROPPED_BITS));
  }

  @Override
  LongCounts newState() {
    return new LongCounts(meter);
  }

  @Override
  void add(LongCounts buckets, Vector argument, int row, long weight) {
    buckets.add(bucketOf(((DoubleVector) argument).values[row]), weight);
  }

  @Override
  void merge(LongCounts buckets, StateReader in, int cursor) {
    buckets.merge(in, cursor);
  }

  @Override
  void measure(LongCounts buckets, StateWriter out, int group) {
    buckets.measure(out, group);
  }

  @Override
  void write(LongCounts buckets, StateWriter out, int group) {
    buckets.write(out, group);
  }

  @Override
  void appendResult(LongCounts buckets, Vector out) {
    long[] sorted = buckets.presentKeys();
    Arrays.sort(sorted);
    DoubleVector pairs = new DoubleVector();
    pairs.reserve(2 * sorted.length);
    for (long bucket : sorted) {
      pairs.add(valueOf(bucket));
      pairs.add((double) buckets.add(bucket, 0));
    }
    ((ObjectVector) out).add(pairs);
  }
}
