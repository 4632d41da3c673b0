package io.tidemark.dataflow.window;

import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.NonFinite;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The values that a window adds up, as numerics for {@link NonFinite#add}. Their sum is exact, so
 * it does not depend on how the rows were grouped, and views and queries agree on it.
 */
public final class SumTerms {
  /** An interval is one number with so many bits for each part, which no sum outgrows. */
  private static final int PART_BITS = 128;

  private static final BigInteger HALF_PART = BigInteger.ONE.shiftLeft(PART_BITS - 1);

  private SumTerms() {}

  /** Takes a value that is not NULL. */
  public static BigDecimal of(Vector values, int row) {
    return switch (values) {
      case LongVector longs -> BigDecimal.valueOf(longs.values[row]);
      case DecimalVector decimals -> decimals.getOrStandIn(row);
      case DoubleVector doubles -> ofFloat(doubles.values[row]);
      default -> ofInterval((Interval) ((ObjectVector) values).values[row]);
    };
  }

  /** Only -0 has the scale 0, and so has only a sum of nothing else. */
  private static BigDecimal ofFloat(double value) {
    if (!Double.isFinite(value)) {
      return NonFinite.of(value).standIn();
    }
    BigDecimal exact = new BigDecimal(value);
    return Double.compare(value, -0.0) == 0 ? exact : exact.setScale(Math.max(1, exact.scale()));
  }

  private static BigDecimal ofInterval(Interval value) {
    return new BigDecimal(
        BigInteger.valueOf(value.months())
            .shiftLeft(PART_BITS)
            .add(BigInteger.valueOf(value.days()))
            .shiftLeft(PART_BITS)
            .add(BigInteger.valueOf(value.micros())));
  }

  /** Appends a sum as a value of its type, and fails if it does not fit. */
  public static void append(BigDecimal sum, SqlType type, Vector out) {
    switch (out) {
      case LongVector longs -> longs.add(toLong(sum));
      case DecimalVector decimals ->
          decimals.add(sum.scale() == NonFinite.SCALE ? sum : Decimals.checked(sum));
      case DoubleVector doubles -> doubles.add(toFloat(sum, type));
      default -> ((ObjectVector) out).add(toInterval(sum.unscaledValue()));
    }
  }

  private static long toLong(BigDecimal sum) {
    try {
      return sum.longValueExact();
    } catch (ArithmeticException _) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "bigint out of range");
    }
  }

  private static double toFloat(BigDecimal sum, SqlType type) {
    if (sum.scale() <= 0) {
      return sum.scale() == 0 ? -0.0 : NonFinite.of(sum).toDouble();
    }
    double value = type.kind() == SqlType.Kind.REAL ? sum.floatValue() : sum.doubleValue();
    if (Double.isInfinite(value)) {
      throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value out of range: overflow");
    }
    return value;
  }

  private static Interval toInterval(BigInteger all) {
    BigInteger upper = all.add(HALF_PART).shiftRight(PART_BITS);
    BigInteger months = upper.add(HALF_PART).shiftRight(PART_BITS);
    try {
      return new Interval(
          months.intValueExact(),
          upper.subtract(months.shiftLeft(PART_BITS)).intValueExact(),
          all.subtract(upper.shiftLeft(PART_BITS)).longValueExact());
    } catch (ArithmeticException _) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
    }
  }
}
