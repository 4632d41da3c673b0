package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BIGINT;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.NUMERIC;
import static io.tidemark.types.SqlType.TEXT;
import static io.tidemark.types.SqlType.TIMESTAMP;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.time.TimeArithmetic;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.math.BigDecimal;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The functions that make arrays of a few values: the parts of a text, and the values that {@code
 * generate_series} then returns as rows.
 */
final class Sequences {
  static final String SERIES = "(series)";

  /** What all the arrays of one batch may take. */
  private static final long MAX_BATCH_BYTES = 64 << 20;

  private Sequences() {}

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(INTEGER, BIGINT)) {
      addSeries(registry, List.of(type, type), a -> integers(a, 1));
      addSeries(registry, List.of(type, type, type), a -> integers(a, a.integer(2)));
    }
    addSeries(registry, List.of(NUMERIC, NUMERIC), a -> numerics(a, BigDecimal.ONE));
    addSeries(registry, List.of(NUMERIC, NUMERIC, NUMERIC), a -> numerics(a, a.decimal(2)));
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      addSeries(registry, List.of(type, type, INTERVAL), a -> times(a, Zone.UTC));
    }
    for (List<SqlType> types : List.of(List.of(TEXT, TEXT), List.of(TEXT, TEXT, TEXT))) {
      registry.add(
          "string_to_array",
          Overload.byRow(types, SqlType.arrayOf(TEXT), Sequences::split).seeingNulls());
    }
  }

  private static void addSeries(
      FunctionRegistry registry, List<SqlType> types, Function<Arguments, Vector> series) {
    registry.add(SERIES, types, SqlType.arrayOf(types.getFirst()), bounded(series));
  }

  static Kernel inZone(Zone zone) {
    return bounded(a -> times(a, zone));
  }

  /** A few bytes of arguments can ask for megabytes, for each row of a batch. */
  private static Kernel.Limited bounded(Function<Arguments, Vector> series) {
    return (arguments, rows, count, result, limits) -> {
      long[] bytes = {0};
      Arguments.kernel(
              a -> {
                Vector values = series.apply(a);
                bytes[0] += (long) values.size * Long.BYTES;
                if (bytes[0] > MAX_BATCH_BYTES) {
                  throw tooLong();
                }
                return values;
              })
          .apply(arguments, rows, count, result, limits);
    };
  }

  private static Vector integers(Arguments a, long step) {
    return longs(
        a, Long.signum(step), value -> (value + step > value) == (step > 0) ? value + step : value);
  }

  private static Vector times(Arguments a, Zone zone) {
    Interval step = a.interval(2);
    long days = Timestamps.spanDays(step);
    int sign = Long.signum(days != 0 ? days : Timestamps.microsOfDay(step.micros()));
    return longs(a, sign, time -> TimeArithmetic.shift(time, step, zone));
  }

  /** Ends early if a step gets nowhere, as at the end of the integers. */
  private static Vector longs(Arguments a, int sign, LongUnaryOperator step) {
    requireStep(sign);
    LongVector values = new LongVector();
    long last = a.integer(1);
    for (long value = a.integer(0); sign > 0 ? value <= last : value >= last; ) {
      values.add(value);
      checkLength(a, values);
      long next = step.applyAsLong(value);
      if (next == value) {
        break;
      }
      value = next;
    }
    return values;
  }

  private static Vector numerics(Arguments a, BigDecimal step) {
    requireStep(step.signum());
    DecimalVector values = new DecimalVector();
    BigDecimal last = a.decimal(1);
    long digits = 0;
    for (BigDecimal value = a.decimal(0);
        step.signum() > 0 ? value.compareTo(last) <= 0 : value.compareTo(last) >= 0;
        value = value.add(step)) {
      values.add(value);
      checkLength(a, values);
      digits += value.precision();
      a.checkLength(digits);
    }
    return values;
  }

  private static void requireStep(int sign) {
    if (sign == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
  }

  private static void checkLength(Arguments a, Vector values) {
    if (!a.limits().allowsArray(values.size)) {
      throw tooLong();
    }
  }

  private static SqlException tooLong() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED, "generate_series would return too many values");
  }

  /** Without a delimiter each character is a part. A third argument is the text for NULL. */
  private static @Nullable Vector split(Arguments a) {
    if (a.isNull(0)) {
      return null;
    }
    String text = a.text(0);
    String missing = a.count() > 2 && !a.isNull(2) ? a.text(2) : null;
    Iterator<String> parts;
    if (text.isEmpty() || a.isNull(1)) {
      parts = text.codePoints().mapToObj(Character::toString).iterator();
    } else {
      a.limits().checkSearches(text.length(), a.text(1).length());
      parts = a.text(1).isEmpty() ? List.of(text).iterator() : between(text, a.text(1));
    }
    BytesVector array = new BytesVector();
    while (parts.hasNext()) {
      String part = parts.next();
      if (part.equals(missing)) {
        array.addNull();
      } else {
        array.add(part);
      }
      a.checkLength(array.size);
      a.limits().checkGrowing(array);
    }
    return array;
  }

  /** Makes the parts one by one, since all of them together take many times the text's size. */
  private static Iterator<String> between(String text, String delimiter) {
    IntUnaryOperator endOf =
        start -> {
          int found = text.indexOf(delimiter, start);
          return found < 0 ? text.length() : found;
        };
    return IntStream.iterate(
            0,
            start -> start <= text.length(),
            start -> endOf.applyAsInt(start) + delimiter.length())
        .mapToObj(start -> text.substring(start, endOf.applyAsInt(start)))
        .iterator();
  }
}
