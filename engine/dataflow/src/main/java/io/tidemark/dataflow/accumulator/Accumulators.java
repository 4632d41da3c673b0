package io.tidemark.dataflow.accumulator;

import io.tidemark.plan.AggregateCall;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.LongConsumer;

/** Picks the cheapest accumulator that is right for an aggregate and its input. */
public final class Accumulators {
  private Accumulators() {}

  /**
   * Returns a new accumulator for a call.
   *
   * @param retractable whether rows may come with negative weights
   * @param hashesExtremes whether the side table of a minimum or maximum is one without order
   */
  public static Accumulator of(
      AggregateCall call, List<SqlType> inputTypes, boolean retractable, boolean hashesExtremes) {
    if (call.argument() == AggregateCall.NONE) {
      return new Count();
    }
    SqlType type = inputTypes.get(call.argument());
    return switch (call.function()) {
      case COUNT -> call.distinct() ? distinctCount(type, retractable) : new Count();
      case SUM -> call.distinct() ? new DistinctSum(type, retractable) : sum(type, retractable);
      case MIN, MAX -> {
        boolean maximum = call.function() == AggregateCall.Function.MAX;
        yield retractable && hashesExtremes
            ? new HashedExtreme(type, maximum)
            : extreme(type, maximum, retractable);
      }
      case APPROX_COUNT -> new ApproxDistinct(type, retractable);
      case HISTOGRAM -> new Histogram();
      case COLLECT -> new RetractableCollect(call.distinct());
      case PERCENTILE -> new Percentile();
    };
  }

  /** Returns a new accumulator for a call of a query, which tells the meter before it grows. */
  public static Accumulator ofQuery(
      AggregateCall call, List<SqlType> inputTypes, LongConsumer meter) {
    Accumulator accumulator =
        call.function() == AggregateCall.Function.COLLECT
            ? new Collect(call.distinct())
            : of(call, inputTypes, false, false);
    accumulator.chargeTo(meter);
    return accumulator;
  }

  private static Accumulator distinctCount(SqlType type, boolean retractable) {
    return !retractable && Vector.of(type) instanceof LongVector
        ? new DistinctIntegers(type)
        : new DistinctCount(type, retractable);
  }

  static Accumulator sum(SqlType type, boolean retractable) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> new ExactSum(false, retractable);
      case NUMERIC -> new ExactSum(true, retractable);
      case REAL, DOUBLE -> new FloatSum(type);
      case INTERVAL -> new IntervalSum();
      default -> throw SqlException.unsupported("a sum of " + type.kind());
    };
  }

  public static Accumulator extreme(SqlType type, boolean maximum, boolean retractable) {
    if (retractable) {
      return new RetractableExtreme(type, maximum);
    }
    return switch (Vector.of(type)) {
      case LongVector _ -> new LongExtreme(maximum);
      case DecimalVector _ -> new DecimalExtreme(maximum);
      default -> new BytesExtreme(type, maximum);
    };
  }
}
