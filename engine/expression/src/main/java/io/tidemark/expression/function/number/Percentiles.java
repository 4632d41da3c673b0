package io.tidemark.expression.function.number;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What exact and approximate percentiles share, and the last step of an approximate one. */
public final class Percentiles {
  private static final String OF_HISTOGRAM = "(percentile)";

  private Percentiles() {}

  /** Returns the call that picks a value from a {@link AggregateCall.Function#HISTOGRAM}. */
  public static Expr ofHistogram(Expr histogram, Expr fraction, Expr descending) {
    return new Expr.Call(OF_HISTOGRAM, List.of(histogram, fraction, descending), SqlType.DOUBLE);
  }

  /** Returns a value that is not NULL, and refuses one that is no fraction. */
  public static double fraction(Vector given, int row) {
    double fraction = ((DoubleVector) given).values[row];
    if (!(fraction >= 0 && fraction <= 1)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1"
              .formatted(TextFormat.format(SqlType.DOUBLE, given, row)));
    }
    return fraction;
  }

  public static void register(FunctionRegistry registry) {
    registry.add(
        OF_HISTOGRAM,
        List.of(SqlType.arrayOf(SqlType.DOUBLE), SqlType.DOUBLE, SqlType.BOOLEAN),
        SqlType.DOUBLE,
        Percentiles::pick);
  }

  private static @Nullable Double pick(Arguments a) {
    DoubleVector pairs = (DoubleVector) a.array(0);
    double total = 0;
    for (int i = 1; i < pairs.size; i += 2) {
      total += pairs.values[i];
    }
    double left = Math.ceil(fraction(a.vector(1), a.row()) * total);
    for (int i = 0; i < pairs.size; i += 2) {
      int pair = a.integer(2) == 0 ? i : pairs.size - 2 - i;
      left -= pairs.values[pair + 1];
      if (left <= 0) {
        return pairs.values[pair];
      }
    }
    return null;
  }
}
