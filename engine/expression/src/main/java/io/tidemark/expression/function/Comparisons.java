package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BOOLEAN;

import io.tidemark.expression.function.kernel.Coercions;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.number.FloatArithmetic;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.SqlType.Kind;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The six comparisons and IS DISTINCT FROM, for all types. */
final class Comparisons {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Comparisons() {}

  static void register(FunctionRegistry registry) {
    List<List<SqlType>> pairs = new ArrayList<>(FloatArithmetic.PAIRS);
    for (Kind kind :
        EnumSet.complementOf(
            EnumSet.of(
                Kind.REAL, Kind.DOUBLE, Kind.VARCHAR, Kind.ARRAY, Kind.UNKNOWN, Kind.JSON))) {
      pairs.add(List.of(SqlType.of(kind), SqlType.of(kind)));
    }
    for (Comparison comparison : Comparison.values()) {
      pairs.forEach(pair -> registry.add(comparison.symbol, overload(comparison, pair)));
      registry.addGeneric(comparison.symbol, arguments -> ofArrays(comparison, arguments));
    }
    registry.alias("!=", "<>");
    registry.addGeneric(
        "is distinct from", arguments -> distinctness(Comparison.DIFFERENT, arguments));
    registry.addGeneric(
        "is not distinct from", arguments -> distinctness(Comparison.EQUAL, arguments));
  }

  /** Returns the types in which two values are compared. */
  static List<SqlType> operands(List<SqlType> arguments) {
    return Library.resolve("=", arguments).parameters();
  }

  private static @Nullable Overload ofArrays(Comparison comparison, List<SqlType> arguments) {
    List<SqlType> known =
        arguments.stream()
            .filter(type -> type.kind() != Kind.UNKNOWN)
            .map(Coercions::unconstrained)
            .distinct()
            .toList();
    return (arguments.size() == 2 && known.size() == 1 && known.getFirst().kind() == Kind.ARRAY)
        ? overload(comparison, List.of(known.getFirst(), known.getFirst()))
        : null;
  }

  private static Overload distinctness(Comparison comparison, List<SqlType> arguments) {
    return Overload.of(operands(arguments), BOOLEAN, general(comparison)).seeingNulls();
  }

  private static Overload overload(Comparison comparison, List<SqlType> pair) {
    boolean equality = comparison == Comparison.EQUAL || comparison == Comparison.DIFFERENT;
    Kernel kernel =
        switch (Vector.of(pair.getFirst())) {
          case LongVector _ -> ofLongs(comparison);
          case BytesVector _ when equality -> equalBytes(comparison);
          default -> general(comparison);
        };
    return Overload.of(pair, BOOLEAN, kernel);
  }

  private static Kernel general(Comparison comparison) {
    return (arguments, rows, count, result) -> {
      long[] truths = ((LongVector) result).values;
      for (int i = 0; i < count; i++) {
        truths[rows[i]] =
            comparison.truth(
                RowOrder.compareNullsLast(arguments[0], rows[i], arguments[1], rows[i]));
      }
    };
  }

  private static Kernel ofLongs(Comparison comparison) {
    return (arguments, rows, count, result) -> {
      long[] a = ((LongVector) arguments[0]).values;
      long[] b = ((LongVector) arguments[1]).values;
      long[] truths = ((LongVector) result).values;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        truths[row] = comparison.truth((a[row] > b[row] ? 1 : 0) - (a[row] < b[row] ? 1 : 0));
      }
    };
  }

  /** Text is mostly compared with a short constant on the right, which takes one masked load. */
  private static Kernel equalBytes(Comparison comparison) {
    return (arguments, rows, count, result) -> {
      BytesVector a = (BytesVector) arguments[0];
      BytesVector b = (BytesVector) arguments[1];
      long[] truths = ((LongVector) result).values;
      byte[] left = a.data;
      byte[] right = b.data;
      int[] leftStarts = a.starts;
      int[] rightStarts = b.starts;
      int[] leftLengths = a.lengths;
      int[] rightLengths = b.lengths;
      long ifEqual = comparison.truth(0);
      for (int i = equalToWord(a, b, rows, count, ifEqual, truths); i < count; i++) {
        int row = rows[i];
        int length = rightLengths[row];
        int leftAt = leftStarts[row];
        int rightAt = rightStarts[row];
        long difference = leftLengths[row] ^ length;
        if (length > 0
            && length <= Long.BYTES
            && hasWord(left, leftAt)
            && hasWord(right, rightAt)) {
          long bits = (long) LONGS.get(left, leftAt) ^ (long) LONGS.get(right, rightAt);
          difference |= bits << (Long.SIZE - Byte.SIZE * length);
        } else if (difference == 0) {
          difference = RowOrder.compareBytes(a, row, b, row);
        }
        truths[row] = ifEqual ^ ((difference | -difference) >>> (Long.SIZE - 1));
      }
    };
  }

  /**
   * Compares rows for as long as the right side is one short string, as a constant's is, and counts
   * them.
   */
  private static int equalToWord(
      BytesVector a, BytesVector b, int[] rows, int count, long ifEqual, long[] truths) {
    if (count == 0) {
      return 0;
    }
    int start = b.starts[rows[0]];
    int length = b.lengths[rows[0]];
    if (length < 1
        || length > Long.BYTES
        || !hasWord(b.data, start)
        || 2 * count < b.size
        || !isUniform(b.starts, b.size)
        || !isUniform(b.lengths, b.size)) {
      return 0;
    }
    long word = (long) LONGS.get(b.data, start);
    long mask = -1L >>> (Long.SIZE - Byte.SIZE * length);
    byte[] data = a.data;
    int[] starts = a.starts;
    int[] lengths = a.lengths;
    int i = 0;
    for (; i < count && hasWord(data, starts[rows[i]]); i++) {
      int row = rows[i];
      long difference =
          (((long) LONGS.get(data, starts[row]) ^ word) & mask) | (lengths[row] ^ length);
      truths[row] = ifEqual ^ ((difference | -difference) >>> (Long.SIZE - 1));
    }
    return i;
  }

  private static boolean isUniform(int[] numbers, int size) {
    return Arrays.equals(numbers, 0, size - 1, numbers, 1, size);
  }

  private static boolean hasWord(byte[] data, int at) {
    return data.length - at >= Long.BYTES;
  }
}
