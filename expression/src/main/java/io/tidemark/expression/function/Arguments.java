package io.tidemark.expression.function;

import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One row's arguments as Java values, for functions that have no loop of their own. */
final class Arguments {
  /** Computes a Boolean, Long, Integer, Double, BigDecimal, String, byte[], Interval or array. */
  interface Formula {
    @Nullable Object apply(Arguments arguments);
  }

  private final Vector[] vectors;
  private int row;

  private Arguments(Vector[] vectors) {
    this.vectors = vectors;
  }

  static Kernel kernel(Formula formula) {
    return (vectors, rows, count, result) -> {
      Arguments arguments = new Arguments(vectors);
      for (int i = 0; i < count; i++) {
        arguments.row = rows[i];
        store(formula.apply(arguments), result, rows[i]);
      }
    };
  }

  /** Returns a kernel that does not box its results. */
  static Kernel longKernel(ToLongFunction<Arguments> formula) {
    return (vectors, rows, count, result) -> {
      Arguments arguments = new Arguments(vectors);
      long[] values = ((LongVector) result).values;
      for (int i = 0; i < count; i++) {
        arguments.row = rows[i];
        values[rows[i]] = formula.applyAsLong(arguments);
      }
    };
  }

  /** Writes a text after the vector's last value, and returns its length. */
  interface TextFormula {
    int write(Arguments arguments, BytesVector out);
  }

  static Kernel textKernel(TextFormula formula) {
    return (vectors, rows, count, result) -> {
      Arguments arguments = new Arguments(vectors);
      BytesVector out = (BytesVector) result;
      for (int i = 0; i < count; i++) {
        arguments.row = rows[i];
        out.take(rows[i], formula.write(arguments, out));
      }
    };
  }

  private static void store(@Nullable Object value, Vector result, int row) {
    switch (value) {
      case null -> result.setNull(row);
      case Boolean truth -> ((LongVector) result).values[row] = truth ? 1 : 0;
      case Double real -> ((DoubleVector) result).values[row] = real;
      case BigDecimal exact -> ((DecimalVector) result).set(row, Decimals.checked(exact));
      case Number integer -> ((LongVector) result).values[row] = integer.longValue();
      case String text -> store(text.getBytes(StandardCharsets.UTF_8), result, row);
      case byte[] bytes -> ((BytesVector) result).set(row, bytes, 0, bytes.length);
      default -> ((ObjectVector) result).values[row] = value;
    }
  }

  int count() {
    return vectors.length;
  }

  int row() {
    return row;
  }

  Vector vector(int index) {
    return vectors[index];
  }

  boolean isNull(int index) {
    return vectors[index].nulls[row];
  }

  long integer(int index) {
    return ((LongVector) vectors[index]).values[row];
  }

  double real(int index) {
    return ((DoubleVector) vectors[index]).values[row];
  }

  BigDecimal decimal(int index) {
    return ((DecimalVector) vectors[index]).get(row);
  }

  String text(int index) {
    return ((BytesVector) vectors[index]).text(row);
  }

  Slice slice(int index) {
    BytesVector strings = (BytesVector) vectors[index];
    return new Slice(strings.data, strings.starts[row], strings.starts[row] + strings.lengths[row]);
  }

  byte[] bytes(int index) {
    return ((BytesVector) vectors[index]).bytes(row);
  }

  Interval interval(int index) {
    return (Interval) ((ObjectVector) vectors[index]).values[row];
  }

  Vector array(int index) {
    return (Vector) ((ObjectVector) vectors[index]).values[row];
  }
}
