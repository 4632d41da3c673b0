package io.tidemark.expression.function.number;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;

/** The operators of smallint, integer and bigint. Each common one has a loop of its own. */
public final class IntegerArithmetic {
  private final IntegerRange range;

  private IntegerArithmetic(IntegerRange range) {
    this.range = range;
  }

  public static void register(FunctionRegistry registry) {
    for (IntegerRange range : IntegerRange.ALL) {
      IntegerArithmetic loops = new IntegerArithmetic(range);
      SqlType type = range.type();
      List<SqlType> one = List.of(type);
      List<SqlType> two = List.of(type, type);
      registry.add("+", Overload.of(two, type, loops::add));
      registry.add("-", Overload.of(two, type, loops::subtract));
      registry.add("*", Overload.of(two, type, loops::multiply));
      registry.add("/", Overload.of(two, type, loops::divide));
      registry.add("-", Overload.of(one, type, loops::negate));
      registry.add("+", one, type, Arguments.longKernel(a -> a.integer(0)));
      registry.add("%", two, type, Arguments.longKernel(a -> a.integer(0) % divisor(a.integer(1))));
      registry.add(
          "abs",
          one,
          type,
          Arguments.longKernel(a -> a.integer(0) < 0 ? range.negate(a.integer(0)) : a.integer(0)));
      registry.add("&", two, type, Arguments.longKernel(a -> a.integer(0) & a.integer(1)));
      registry.add("|", two, type, Arguments.longKernel(a -> a.integer(0) | a.integer(1)));
      registry.add("#", two, type, Arguments.longKernel(a -> a.integer(0) ^ a.integer(1)));
    }
  }

  public static SqlException divisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  static long[] values(Vector vector) {
    return ((LongVector) vector).values;
  }

  private static long divisor(long value) {
    if (value == 0) {
      throw divisionByZero();
    }
    return value;
  }

  private void add(Vector[] arguments, int[] rows, int count, Vector result) {
    for (int i = 0; i < count; i++) {
      long a = values(arguments[0])[rows[i]];
      long b = values(arguments[1])[rows[i]];
      values(result)[rows[i]] = range.check(a + b, ((a ^ (a + b)) & (b ^ (a + b))) < 0);
    }
  }

  private void subtract(Vector[] arguments, int[] rows, int count, Vector result) {
    for (int i = 0; i < count; i++) {
      long a = values(arguments[0])[rows[i]];
      long b = values(arguments[1])[rows[i]];
      values(result)[rows[i]] = range.check(a - b, ((a ^ b) & (a ^ (a - b))) < 0);
    }
  }

  private void multiply(Vector[] arguments, int[] rows, int count, Vector result) {
    for (int i = 0; i < count; i++) {
      long a = values(arguments[0])[rows[i]];
      long b = values(arguments[1])[rows[i]];
      values(result)[rows[i]] = range.check(a * b, Math.multiplyHigh(a, b) != (a * b) >> 63);
    }
  }

  private void divide(Vector[] arguments, int[] rows, int count, Vector result) {
    for (int i = 0; i < count; i++) {
      long a = values(arguments[0])[rows[i]];
      long b = values(arguments[1])[rows[i]];
      values(result)[rows[i]] = b == -1 ? range.negate(a) : a / divisor(b);
    }
  }

  private void negate(Vector[] arguments, int[] rows, int count, Vector result) {
    for (int i = 0; i < count; i++) {
      values(result)[rows[i]] = range.negate(values(arguments[0])[rows[i]]);
    }
  }
}
