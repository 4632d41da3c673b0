package io.tidemark.expression.function.number;

import static io.tidemark.types.SqlType.DOUBLE;
import static io.tidemark.types.SqlType.REAL;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.List;

/** The operators of real and double precision, which fail where Java's give infinity or zero. */
public final class FloatArithmetic {
  /** The mixed pairs make a real with any other number a double precision, as in PostgreSQL. */
  public static final List<List<SqlType>> PAIRS =
      List.of(
          List.of(REAL, REAL),
          List.of(REAL, DOUBLE),
          List.of(DOUBLE, REAL),
          List.of(DOUBLE, DOUBLE));

  private FloatArithmetic() {}

  public static void register(FunctionRegistry registry) {
    for (List<SqlType> pair : PAIRS) {
      boolean real = !pair.contains(DOUBLE);
      for (char operator : new char[] {'+', '-', '*', '/'}) {
        registry.add(
            String.valueOf(operator),
            pair,
            real ? REAL : DOUBLE,
            (arguments, rows, count, result) -> {
              double[] a = ((DoubleVector) arguments[0]).values;
              double[] b = ((DoubleVector) arguments[1]).values;
              for (int i = 0; i < count; i++) {
                ((DoubleVector) result).values[rows[i]] =
                    apply(operator, a[rows[i]], b[rows[i]], real);
              }
            });
      }
    }
    for (SqlType type : List.of(REAL, DOUBLE)) {
      registry.add("+", List.of(type), type, a -> a.real(0));
      registry.add("-", List.of(type), type, a -> -a.real(0));
      registry.add("abs", List.of(type), type, a -> Math.abs(a.real(0)));
    }
  }

  private static double apply(char operator, double a, double b, boolean real) {
    if (operator == '/' && b == 0 && !Double.isNaN(a)) {
      throw IntegerArithmetic.divisionByZero();
    }
    double value =
        switch (operator) {
          case '+' -> a + b;
          case '-' -> a - b;
          case '*' -> a * b;
          default -> a / b;
        };
    boolean mayBeZero =
        operator == '+' || operator == '-' || a == 0 || b == 0 || Double.isInfinite(b);
    return checked(
        real ? (float) value : value, Double.isInfinite(a) || Double.isInfinite(b), mayBeZero);
  }

  public static double checked(double value, boolean mayBeInfinite, boolean mayBeZero) {
    if ((Double.isInfinite(value) && !mayBeInfinite) || (value == 0 && !mayBeZero)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value out of range: " + (value == 0 ? "underflow" : "overflow"));
    }
    return value;
  }
}
