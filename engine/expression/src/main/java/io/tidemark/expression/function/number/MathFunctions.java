package io.tidemark.expression.function.number;

import static io.tidemark.expression.function.number.NonFiniteArithmetic.unary;
import static io.tidemark.types.SqlType.DOUBLE;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.NUMERIC;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.types.Decimals;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.DoubleUnaryOperator;

/** Rounding, roots, powers and trigonometry. StrictMath makes every node get the same bits. */
public final class MathFunctions {
  private static final List<SqlType> ONE_FLOAT = List.of(DOUBLE);
  private static final List<SqlType> TWO_FLOATS = List.of(DOUBLE, DOUBLE);
  private static final List<SqlType> ONE_NUMERIC = List.of(NUMERIC);

  private static final int EXACT_DIGITS_PER_DIGIT = 20;

  private MathFunctions() {}

  public static void register(FunctionRegistry registry) {
    addRounding(registry, "round", Math::rint, RoundingMode.HALF_UP);
    addRounding(registry, "trunc", x -> x < 0 ? Math.ceil(x) : Math.floor(x), RoundingMode.DOWN);
    addRounding(registry, "floor", Math::floor, RoundingMode.FLOOR);
    addRounding(registry, "ceil", Math::ceil, RoundingMode.CEILING);
    registry.alias("ceiling", "ceil");
    registry.alias("mod", "%");
    registry.add(
        "round",
        List.of(NUMERIC, INTEGER),
        NUMERIC,
        unary(x -> x, a -> round(a, RoundingMode.HALF_UP)));
    registry.add(
        "trunc",
        List.of(NUMERIC, INTEGER),
        NUMERIC,
        unary(x -> x, a -> round(a, RoundingMode.DOWN)));
    registry.add("scale", ONE_NUMERIC, INTEGER, a -> a.decimal(0).scale());
    registry.add(
        "sign",
        ONE_NUMERIC,
        NUMERIC,
        unary(Math::signum, a -> BigDecimal.valueOf(a.decimal(0).signum())));
    registry.add(
        "sqrt",
        ONE_NUMERIC,
        NUMERIC,
        unary(x -> Math.sqrt(rootArgument(x)), a -> squareRoot(a.decimal(0))));
    registry.add("pi", List.of(), DOUBLE, _ -> Math.PI);
    addFloat(registry, "sign", x -> x > 0 ? 1 : x < 0 ? -1 : 0);
    addFloat(registry, "sqrt", x -> Math.sqrt(rootArgument(x)));
    addFloat(registry, "cbrt", StrictMath::cbrt);
    registerPowers(registry);
    registerTrigonometry(registry);
  }

  private static void registerPowers(FunctionRegistry registry) {
    addFloat(
        registry,
        "exp",
        x ->
            FloatArithmetic.checked(StrictMath.exp(x), Double.isInfinite(x), Double.isInfinite(x)));
    addFloat(registry, "ln", x -> StrictMath.log(logArgument(x)));
    addFloat(registry, "log", x -> StrictMath.log10(logArgument(x)));
    registry.add("power", TWO_FLOATS, DOUBLE, a -> power(a.real(0), a.real(1)));
    registry.add(
        "power",
        List.of(NUMERIC, NUMERIC),
        NUMERIC,
        a -> power(a.decimal(0), a.decimal(1), a.limits()));
    // Falling back to double precision would give other digits than PostgreSQL's.
    List.of("exp", "ln", "log").forEach(name -> refuse(registry, name, ONE_NUMERIC));
    registry.alias("log10", "log");
    refuse(registry, "log", List.of(NUMERIC, NUMERIC));
    registry.alias("pow", "power");
    registry.alias("^", "power");
  }

  private static void registerTrigonometry(FunctionRegistry registry) {
    addCircular(registry, "sin", StrictMath::sin);
    addCircular(registry, "cos", StrictMath::cos);
    addCircular(registry, "tan", StrictMath::tan);
    addCircular(registry, "asin", StrictMath::asin);
    addCircular(registry, "acos", StrictMath::acos);
    addCircular(registry, "atan", StrictMath::atan);
    registry.add("atan2", TWO_FLOATS, DOUBLE, a -> StrictMath.atan2(a.real(0), a.real(1)));
    addFloat(
        registry,
        "radians",
        x -> FloatArithmetic.checked(x * (Math.PI / 180), Double.isInfinite(x), x == 0));
    addFloat(
        registry,
        "degrees",
        x -> FloatArithmetic.checked(x / (Math.PI / 180), Double.isInfinite(x), x == 0));
  }

  private static void addFloat(
      FunctionRegistry registry, String name, DoubleUnaryOperator function) {
    registry.add(name, ONE_FLOAT, DOUBLE, a -> function.applyAsDouble(a.real(0)));
  }

  private static void addRounding(
      FunctionRegistry registry, String name, DoubleUnaryOperator ofFloat, RoundingMode mode) {
    addFloat(registry, name, ofFloat);
    registry.add(name, ONE_NUMERIC, NUMERIC, unary(x -> x, a -> a.decimal(0).setScale(0, mode)));
  }

  private static void addCircular(
      FunctionRegistry registry, String name, DoubleUnaryOperator function) {
    addFloat(
        registry,
        name,
        x -> {
          double value = function.applyAsDouble(x);
          if (Double.isNaN(value) && !Double.isNaN(x)) {
            throw new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
          }
          return value;
        });
  }

  private static void refuse(FunctionRegistry registry, String name, List<SqlType> parameters) {
    registry.add(
        name, Overload.refused(name + " of a numeric (cast it to double precision)", parameters));
  }

  private static BigDecimal round(Arguments row, RoundingMode mode) {
    BigDecimal value = row.decimal(0);
    // Any place further to the left gives zero too.
    int leftmost = -Math.max(value.precision() - value.scale(), 0) - 1;
    int scale = Math.clamp(row.integer(1), leftmost, Decimals.MAX_SCALE);
    row.limits().checkDigits(scale);
    return value.setScale(scale, mode);
  }

  private static BigDecimal squareRoot(BigDecimal value) {
    rootArgument(value.signum());
    int wholeDigits = 2 * NumericArithmetic.weight(value) + 1;
    int scale =
        Math.min(
            Math.max(NumericArithmetic.MIN_SIGNIFICANT_DIGITS - wholeDigits, value.scale()),
            NumericArithmetic.MAX_ROUNDED_SCALE);
    BigInteger truncated = value.movePointRight(2 * (scale + 1)).toBigInteger().sqrt();
    return new BigDecimal(truncated, scale + 1).setScale(scale, RoundingMode.HALF_UP);
  }

  private static double rootArgument(double value) {
    if (value < 0) {
      throw badPower("cannot take square root of a negative number");
    }
    return value;
  }

  private static double logArgument(double value) {
    if (value <= 0) {
      throw new SqlException(
          SqlState.INVALID_ARGUMENT_FOR_LOGARITHM,
          "cannot take logarithm of " + (value == 0 ? "zero" : "a negative number"));
    }
    return value;
  }

  private static double power(double base, double exponent) {
    checkPower(base, exponent);
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    boolean infinite = Double.isInfinite(base) || Double.isInfinite(exponent);
    return FloatArithmetic.checked(StrictMath.pow(base, exponent), infinite, infinite || base == 0);
  }

  private static BigDecimal power(BigDecimal base, BigDecimal exponent, RowLimits limits) {
    checkPower(base.signum(), exponent.doubleValue());
    if (exponent.stripTrailingZeros().scale() > 0
        || Math.abs(exponent.doubleValue()) * (base.precision() + base.scale())
            > Decimals.MAX_INTEGER_DIGITS) {
      throw SqlException.unsupported(
          "a fractional or huge power of a numeric (cast it to double precision)");
    }
    // Most of the exact power's digits are rounded away, so it may have more than a result.
    limits.checkDigits(
        exponent.abs().longValue() * (base.precision() + base.scale()) / EXACT_DIGITS_PER_DIGIT);
    int scale =
        Math.clamp(
            base.scale(),
            NumericArithmetic.MIN_SIGNIFICANT_DIGITS,
            NumericArithmetic.MAX_ROUNDED_SCALE);
    BigDecimal exact = base.pow(exponent.abs().intValue(), MathContext.UNLIMITED);
    return exponent.signum() < 0
        ? BigDecimal.ONE.divide(exact, scale, RoundingMode.HALF_UP)
        : exact.setScale(scale, RoundingMode.HALF_UP);
  }

  private static void checkPower(double base, double exponent) {
    if (base == 0 && exponent < 0) {
      throw badPower("zero raised to a negative power is undefined");
    }
    if (base < 0 && Math.floor(exponent) < exponent) {
      throw badPower("a negative number raised to a non-integer power yields a complex result");
    }
  }

  private static SqlException badPower(String message) {
    return new SqlException(SqlState.INVALID_ARGUMENT_FOR_POWER_FUNCTION, message);
  }
}
