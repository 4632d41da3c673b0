package io.tidemark.expression.function.kernel;

import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.DoubleVector;
import io.tidemark.types.Interval;
import io.tidemark.types.Json;
import io.tidemark.types.LongVector;
import io.tidemark.types.NonFinite;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One row's arguments as Java values, for functions that have no loop of their own. */
public final class Arguments {
  /**
   * Computes a Boolean, Long, Integer, Double, BigDecimal, String, byte[], NonFinite, Interval,
   * Json or array.
   */
  public interface Formula {
    @Nullable Object apply(Arguments arguments);
  }

  private final Vector[] vectors;
  private final RowLimits limits;
  private final WorkLimit work = WorkLimit.current();
  private int row;

  private Arguments(Vector[] vectors, RowLimits limits) {
    this.limits = limits;
    this.vectors = vectors;
  }

  public static Kernel.Limited kernel(Formula formula) {
    return (vectors, rows, count, result, limits) -> {
      Arguments arguments = new Arguments(vectors, limits);
      long objectBytes = 0;
      for (int i = 0; i < count; i++) {
        arguments.moveTo(rows[i]);
        arguments.store(formula.apply(arguments), result);
        if (result instanceof ObjectVector) {
          objectBytes += result.memoryBytes(rows[i]);
          limits.checkBatch(objectBytes);
        }
      }
    };
  }

  /** Returns a kernel that does not box its results. */
  public static Kernel.Limited longKernel(ToLongFunction<Arguments> formula) {
    return (vectors, rows, count, result, limits) -> {
      Arguments arguments = new Arguments(vectors, limits);
      long[] values = ((LongVector) result).values;
      for (int i = 0; i < count; i++) {
        arguments.moveTo(rows[i]);
        values[rows[i]] = formula.applyAsLong(arguments);
      }
    };
  }

  /** Writes a text after the vector's last value, and returns its length. */
  public interface TextFormula {
    int write(Arguments arguments, BytesVector out);
  }

  public static Kernel.Limited textKernel(TextFormula formula) {
    return (vectors, rows, count, result, limits) -> {
      Arguments arguments = new Arguments(vectors, limits);
      BytesVector out = (BytesVector) result;
      for (int i = 0; i < count; i++) {
        arguments.moveTo(rows[i]);
        out.take(rows[i], formula.write(arguments, out));
      }
    };
  }

  private void moveTo(int next) {
    work.check();
    row = next;
  }

  private void store(@Nullable Object value, Vector result) {
    switch (value) {
      case null -> result.setNull(row);
      case Boolean truth -> ((LongVector) result).values[row] = truth ? 1 : 0;
      case NonFinite special -> ((DecimalVector) result).set(row, special.standIn());
      case Double real -> ((DoubleVector) result).values[row] = real;
      case BigDecimal exact ->
          ((DecimalVector) result).set(row, limits.checked(Decimals.checked(exact)));
      case Number integer -> ((LongVector) result).values[row] = integer.longValue();
      case String text -> store(text.getBytes(StandardCharsets.UTF_8), result);
      case Json json when result instanceof BytesVector texts ->
          texts.set(row, json.bytes, json.from, json.length());
      case Json json -> ((ObjectVector) result).values[row] = json.detached();
      case byte[] bytes -> ((BytesVector) result).set(row, bytes, 0, bytes.length);
      default -> ((ObjectVector) result).values[row] = value;
    }
  }

  public RowLimits limits() {
    return limits;
  }

  /** Fails unless the row may make a string of this length. */
  public void checkLength(long length) {
    if (limits.isFree(length)) {
      return;
    }
    long inputBytes = 0;
    for (Vector vector : vectors) {
      inputBytes += bytesOf(vector, row);
    }
    limits.checkLength(length, inputBytes);
  }

  private static long bytesOf(Vector vector, int row) {
    if (vector instanceof ObjectVector objects && objects.values[row] instanceof Vector array) {
      return IntStream.range(0, array.size)
          .mapToLong(i -> array.isNull(i) ? 0 : bytesOf(array, i))
          .sum();
    }
    if (vector instanceof ObjectVector objects && objects.values[row] instanceof Json json) {
      return json.length();
    }
    return vector instanceof BytesVector strings ? strings.lengths[row] : Long.BYTES;
  }

  public int count() {
    return vectors.length;
  }

  public int row() {
    return row;
  }

  public Vector vector(int index) {
    return vectors[index];
  }

  public boolean isNull(int index) {
    return vectors[index].nulls[row];
  }

  public long integer(int index) {
    return ((LongVector) vectors[index]).values[row];
  }

  public double real(int index) {
    return ((DoubleVector) vectors[index]).values[row];
  }

  public BigDecimal decimal(int index) {
    return limits.checked(((DecimalVector) vectors[index]).get(row));
  }

  public String text(int index) {
    return ((BytesVector) vectors[index]).text(row);
  }

  public ByteSlice slice(int index) {
    BytesVector strings = (BytesVector) vectors[index];
    return new ByteSlice(
        strings.data, strings.starts[row], strings.starts[row] + strings.lengths[row]);
  }

  public byte[] bytes(int index) {
    return ((BytesVector) vectors[index]).bytes(row);
  }

  public Interval interval(int index) {
    return (Interval) ((ObjectVector) vectors[index]).values[row];
  }

  /** Returns a json or a jsonb. */
  public Json json(int index) {
    return jsonAt(vectors[index], row);
  }

  public Vector array(int index) {
    return (Vector) ((ObjectVector) vectors[index]).values[row];
  }

  /** Returns a json or a jsonb, which lasts as long as the vector's contents. */
  public static Json jsonAt(Vector vector, int row) {
    return vector instanceof BytesVector texts
        ? Json.of(texts.data, texts.starts[row], texts.starts[row] + texts.lengths[row])
        : (Json) ((ObjectVector) vector).values[row];
  }
}
