package io.tidemark.expression.function.number;

import static io.tidemark.expression.function.number.NonFiniteArithmetic.dividing;
import static io.tidemark.expression.function.number.NonFiniteArithmetic.unary;
import static io.tidemark.types.DecimalVector.MAX_COMPACT_SCALE;
import static io.tidemark.types.DecimalVector.WIDE;
import static io.tidemark.types.Decimals.OVERFLOW;
import static io.tidemark.types.SqlType.NUMERIC;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.NonFinite;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** The operators of numeric, with PostgreSQL's scales. They work in longs while the values fit. */
public final class NumericArithmetic {
  /** PostgreSQL keeps digits in groups of four, and the scale of a quotient shows it. */
  private static final int GROUP_DIGITS = 4;

  static final int MIN_SIGNIFICANT_DIGITS = 16;
  static final int MAX_ROUNDED_SCALE = 1000;

  private NumericArithmetic() {}

  public static void register(FunctionRegistry registry) {
    List<SqlType> one = List.of(NUMERIC);
    List<SqlType> two = List.of(NUMERIC, NUMERIC);
    registry.add(
        "+",
        two,
        NUMERIC,
        (arguments, rows, count, result) -> add(arguments, 1, rows, count, result));
    registry.add(
        "-",
        two,
        NUMERIC,
        (arguments, rows, count, result) -> add(arguments, -1, rows, count, result));
    registry.add("*", Overload.of(two, NUMERIC, (Kernel.Limited) NumericArithmetic::multiply));
    registry.add("-", Overload.of(one, NUMERIC, NumericArithmetic::negate));
    registry.add(
        "(variance)",
        two,
        NUMERIC,
        unary(_ -> Double.NaN, a -> variance(a.decimal(0), a.decimal(1))));
    registry.add(
        "(deviation)",
        two,
        NUMERIC,
        unary(_ -> Double.NaN, a -> root(variance(a.decimal(0), a.decimal(1)))));
    registry.add(
        "(finite)",
        List.of(SqlType.DOUBLE),
        NUMERIC,
        a -> Double.isFinite(a.real(0)) ? BigDecimal.valueOf(a.real(0)) : null);
    registry.add(
        "/", two, NUMERIC, dividing(false, a -> divide(a.decimal(0), divisor(a.decimal(1)))));
    registry.add("%", two, NUMERIC, dividing(true, a -> remainder(a.decimal(0), a.decimal(1))));
    registry.add("div", two, NUMERIC, dividing(false, a -> quotient(a.decimal(0), a.decimal(1))));
    registry.add("+", one, NUMERIC, unary(x -> x, a -> a.decimal(0)));
    registry.add("abs", one, NUMERIC, unary(Math::abs, a -> a.decimal(0).abs()));
  }

  private static void add(Vector[] arguments, int sign, int[] rows, int count, Vector result) {
    DecimalVector a = (DecimalVector) arguments[0];
    DecimalVector b = (DecimalVector) arguments[1];
    DecimalVector sums = (DecimalVector) result;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      int scale = Math.max(a.scales[row], b.scales[row]);
      long sum =
          (a.scales[row] == WIDE || b.scales[row] == WIDE)
              ? OVERFLOW
              : Decimals.add(
                  Decimals.rescale(a.unscaled[row], a.scales[row], scale),
                  sign * Decimals.rescale(b.unscaled[row], b.scales[row], scale));
      if (sum != OVERFLOW) {
        sums.set(row, sum, scale);
      } else if (NonFiniteArithmetic.occursIn(a, b, row)) {
        sums.set(row, NonFiniteArithmetic.apply((x, y) -> x + sign * y, a, b, row));
      } else {
        WorkLimit.current().check();
        sums.set(
            row, Decimals.checked(a.get(row).add(sign < 0 ? b.get(row).negate() : b.get(row))));
      }
    }
  }

  private static void multiply(
      Vector[] arguments, int[] rows, int count, Vector result, RowLimits limits) {
    DecimalVector products = (DecimalVector) result;
    DecimalVector a = (DecimalVector) arguments[0];
    DecimalVector b = (DecimalVector) arguments[1];
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long product = Decimals.multiply(a.unscaled[row], b.unscaled[row]);
      int scale = a.scales[row] + b.scales[row];
      if (a.scales[row] != WIDE
          && b.scales[row] != WIDE
          && scale <= MAX_COMPACT_SCALE
          && product != OVERFLOW) {
        products.set(row, product, scale);
      } else if (NonFiniteArithmetic.occursIn(a, b, row)) {
        products.set(row, NonFiniteArithmetic.apply((x, y) -> x * y, a, b, row));
      } else {
        WorkLimit.current().check();
        BigDecimal exact = limits.checked(a.get(row)).multiply(limits.checked(b.get(row)));
        products.set(
            row,
            Decimals.checked(
                exact.setScale(Math.min(exact.scale(), Decimals.MAX_SCALE), RoundingMode.HALF_UP)));
      }
    }
  }

  private static void negate(Vector[] arguments, int[] rows, int count, Vector result) {
    DecimalVector a = (DecimalVector) arguments[0];
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      if (a.scales[row] != WIDE && a.unscaled[row] != Long.MIN_VALUE) {
        ((DecimalVector) result).set(row, -a.unscaled[row], a.scales[row]);
      } else if (!a.isFinite(row)) {
        ((DecimalVector) result).set(row, NonFinite.of(-a.nonFinite(row).toDouble()).standIn());
      } else {
        ((DecimalVector) result).set(row, a.get(row).negate());
      }
    }
  }

  /** Gives at least 16 significant digits, and no fewer decimals than either operand. */
  private static BigDecimal divide(BigDecimal a, BigDecimal b) {
    int weight = weight(a) - weight(b) - (firstGroup(a) <= firstGroup(b) ? 1 : 0);
    int scale =
        Math.max(MIN_SIGNIFICANT_DIGITS - weight * GROUP_DIGITS, Math.max(a.scale(), b.scale()));
    return a.divide(b, Math.min(scale, MAX_ROUNDED_SCALE), RoundingMode.HALF_UP);
  }

  private static BigDecimal variance(BigDecimal moment, BigDecimal pairs) {
    return moment.signum() <= 0 ? BigDecimal.ZERO : divide(moment, pairs);
  }

  /** Unlike {@code sqrt}, this keeps the scale. */
  private static BigDecimal root(BigDecimal value) {
    int scale = value.scale() + 1;
    return new BigDecimal(value.movePointRight(2 * scale).toBigInteger().sqrt(), scale)
        .setScale(value.scale(), RoundingMode.HALF_UP);
  }

  /** Returns the power of 10,000 of the first group of digits. */
  static int weight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, GROUP_DIGITS);
  }

  private static int firstGroup(BigDecimal value) {
    return value.abs().scaleByPowerOfTen(-weight(value) * GROUP_DIGITS).intValue();
  }

  private static BigDecimal quotient(BigDecimal a, BigDecimal b) {
    return a.divide(divisor(b), 0, RoundingMode.DOWN);
  }

  private static BigDecimal remainder(BigDecimal a, BigDecimal b) {
    return a.subtract(quotient(a, b).multiply(b));
  }

  private static BigDecimal divisor(BigDecimal value) {
    if (value.signum() == 0) {
      throw IntegerArithmetic.divisionByZero();
    }
    return value;
  }
}
