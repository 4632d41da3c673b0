package io.tidemark.expression.function.number;

import static io.tidemark.types.SqlType.BIGINT;
import static io.tidemark.types.SqlType.DOUBLE;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.NUMERIC;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** Functions that put numbers into a histogram's buckets, or into words. */
public final class Reporting {
  private static final List<String> SIZE_UNITS = List.of("bytes", "kB", "MB", "GB", "TB", "PB");

  private Reporting() {}

  public static void register(FunctionRegistry registry) {
    registry.add(
        "width_bucket",
        List.of(NUMERIC, NUMERIC, NUMERIC, INTEGER),
        INTEGER,
        a -> {
          BigDecimal span = a.decimal(2).subtract(a.decimal(1));
          long count = count(a, span.signum() != 0);
          BigDecimal before =
              a.decimal(0)
                  .subtract(a.decimal(1))
                  .multiply(BigDecimal.valueOf(count))
                  .divide(span, 0, RoundingMode.FLOOR);
          return bucket(before.doubleValue(), count);
        });
    registry.add(
        "width_bucket",
        List.of(DOUBLE, DOUBLE, DOUBLE, INTEGER),
        INTEGER,
        a -> {
          double span = a.real(2) - a.real(1);
          long count = count(a, span != 0 && Double.isFinite(span) && !Double.isNaN(a.real(0)));
          return bucket(Math.floor(count * (a.real(0) - a.real(1)) / span), count);
        });
    registry.add("pg_size_pretty", List.of(BIGINT), TEXT, a -> size(a.integer(0)));
    registry.add(
        "pg_size_pretty", List.of(NUMERIC), TEXT, a -> size((long) a.decimal(0).doubleValue()));
  }

  private static long count(Arguments a, boolean hasBounds) {
    if (a.integer(3) <= 0 || !hasBounds) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_WIDTH_BUCKET,
          "width_bucket needs a number, two different finite bounds and a count above zero");
    }
    return a.integer(3);
  }

  private static long bucket(double before, long count) {
    long bucket = Math.clamp((long) before, -1, count) + 1;
    if (bucket > Integer.MAX_VALUE) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "integer out of range");
    }
    return bucket;
  }

  /** Takes the first unit in which the rounded size is under 10,240. */
  private static String size(long bytes) {
    long size = bytes;
    int unit = 0;
    while ((size >= 10_240 || size <= -10_240) && unit + 1 < SIZE_UNITS.size()) {
      long halves = bytes / (1L << (10 * ++unit - 1));
      size = (halves + Long.signum(halves)) / 2;
    }
    return size + " " + SIZE_UNITS.get(unit);
  }
}
