package io.tidemark.expression.function.number;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.NonFinite;
import java.math.BigDecimal;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/**
 * Computes with numerics of which one is NaN or infinite. The rules are those of doubles, and of a
 * finite operand only the sign matters.
 */
final class NonFiniteArithmetic {
  private NonFiniteArithmetic() {}

  /** Extends a function whose first argument is a numeric. */
  static Arguments.Formula unary(DoubleUnaryOperator rule, Arguments.Formula finite) {
    return a ->
        !((DecimalVector) a.vector(0)).isFinite(a.row())
            ? resultOf(
                rule.applyAsDouble(((DecimalVector) a.vector(0)).nonFinite(a.row()).toDouble()))
            : finite.apply(a);
  }

  /** Extends a division, or its remainder. */
  static Arguments.Formula dividing(boolean remainder, Arguments.Formula finite) {
    return a -> {
      DecimalVector dividends = (DecimalVector) a.vector(0);
      DecimalVector divisors = (DecimalVector) a.vector(1);
      if (!occursIn(dividends, divisors, a.row())) {
        return finite.apply(a);
      }
      double x = signOf(dividends, a.row());
      double y = signOf(divisors, a.row());
      if (y == 0 && !Double.isNaN(x)) {
        throw IntegerArithmetic.divisionByZero();
      } else if (remainder) {
        return Double.isNaN(x % y) ? NonFinite.NAN : a.decimal(0);
      }
      return resultOf(x / y);
    };
  }

  static boolean occursIn(DecimalVector a, DecimalVector b, int row) {
    return !a.isFinite(row) || !b.isFinite(row);
  }

  /** Returns a sum or a product, which is not finite either. */
  static BigDecimal apply(DoubleBinaryOperator rule, DecimalVector a, DecimalVector b, int row) {
    return NonFinite.of(rule.applyAsDouble(signOf(a, row), signOf(b, row))).standIn();
  }

  private static double signOf(DecimalVector values, int row) {
    return !values.isFinite(row) ? values.nonFinite(row).toDouble() : values.get(row).signum();
  }

  private static Object resultOf(double value) {
    return Double.isFinite(value) ? BigDecimal.valueOf((long) value) : NonFinite.of(value);
  }
}
