package io.tidemark.expression.function.time;

import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.TEXT;
import static io.tidemark.types.SqlType.TIMESTAMP;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Interval;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TimeField;
import io.tidemark.types.Timestamps;
import io.tidemark.types.TypeNames;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;

/** The function {@code date_trunc}. */
public final class DateTrunc {
  private DateTrunc() {}

  public static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.add(
          "date_trunc",
          List.of(TEXT, type),
          type,
          (arguments, rows, count, result) -> apply(type, arguments, rows, count, result));
    }
    registry.add(
        "date_trunc",
        List.of(TEXT, INTERVAL),
        INTERVAL,
        a -> truncate(unit(a.text(0), INTERVAL), a.interval(1)));
  }

  static TimeField unit(String name, SqlType type) {
    String lower = name.toLowerCase(Locale.ROOT);
    return TimeField.find(lower)
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_PARAMETER_VALUE,
                "unit \"%s\" not recognized for type %s".formatted(lower, TypeNames.of(type))));
  }

  private static void apply(
      SqlType type, Vector[] arguments, int[] rows, int count, Vector result) {
    BytesVector names = (BytesVector) arguments[0];
    long[] values = ((LongVector) arguments[1]).values;
    long[] truncated = ((LongVector) result).values;
    int i = 0;
    while (i < count) {
      // All rows of a constant share one slice, so its unit is looked up once.
      int start = names.starts[rows[i]];
      int length = names.lengths[rows[i]];
      TimeField unit = unit(names.text(rows[i]), type);
      long step = unit == TimeField.DAY ? Timestamps.MICROS_PER_DAY : unit.length().micros();
      long floor = 0;
      long ceiling = 0;
      for (; i < count && names.starts[rows[i]] == start && names.lengths[rows[i]] == length; i++) {
        long value = values[rows[i]];
        // Neighbouring events mostly fall into the same period, which saves the division.
        if (value < floor || value >= ceiling) {
          if (!Timestamps.isFinite(value)) {
            truncated[rows[i]] = value;
            continue;
          }
          floor = step > 0 ? value - Math.floorMod(value, step) : startOfPeriod(unit, value);
          ceiling =
              step > 0
                  ? floor + step
                  : value - Timestamps.microsOfDay(value) + Timestamps.MICROS_PER_DAY;
        }
        truncated[rows[i]] = floor;
      }
    }
  }

  /** Returns the kernel for instants in a zone. Units below a day keep the instant's own offset. */
  public static Kernel inZone(Zone zone) {
    LongVector locals = new LongVector();
    return (arguments, rows, count, result) -> {
      BytesVector names = (BytesVector) arguments[0];
      long[] instants = ((LongVector) arguments[1]).values;
      long[] truncated = ((LongVector) result).values;
      locals.reset(result.size);
      for (int i = 0; i < count; i++) {
        locals.values[rows[i]] = zone.toLocal(instants[rows[i]]);
      }
      apply(TIMESTAMPTZ, new Vector[] {names, locals}, rows, count, result);
      int i = 0;
      while (i < count) {
        int start = names.starts[rows[i]];
        int length = names.lengths[rows[i]];
        long period = truncated[rows[i]];
        boolean wholeDays = unit(names.text(rows[i]), TIMESTAMPTZ).compareTo(TimeField.DAY) >= 0;
        long midnight = wholeDays ? zone.toInstant(period) : 0;
        for (;
            i < count && names.starts[rows[i]] == start && names.lengths[rows[i]] == length;
            i++) {
          int row = rows[i];
          if (wholeDays && truncated[row] != period) {
            period = truncated[row];
            midnight = zone.toInstant(period);
          }
          truncated[row] =
              wholeDays ? midnight : truncated[row] + (instants[row] - locals.values[row]);
        }
      }
    };
  }

  private static long startOfPeriod(TimeField unit, long timestamp) {
    LocalDate date = LocalDate.ofEpochDay(Timestamps.dayOf(timestamp));
    if (unit == TimeField.WEEK) {
      return Timestamps.timestamp(date.with(DayOfWeek.MONDAY).toEpochDay(), 0);
    }
    // Centuries and millennia start with the year 1, and decades with the year 0.
    int firstYear = unit.compareTo(TimeField.CENTURY) >= 0 ? 1 : 0;
    int months = (date.getYear() - firstYear) * 12 + date.getMonthValue() - 1;
    LocalDate start =
        date.withDayOfMonth(1).minusMonths(Math.floorMod(months, unit.length().months()));
    return Timestamps.timestamp(start.toEpochDay(), 0);
  }

  private static Interval truncate(TimeField unit, Interval span) {
    if (unit == TimeField.WEEK) {
      throw SqlException.unsupported("unit \"week\" for type interval");
    }
    Interval step = unit.length();
    if (step.months() > 0) {
      return new Interval(span.months() - span.months() % step.months(), 0, 0);
    }
    return new Interval(
        span.months(),
        span.days(),
        step.micros() == 0 ? 0 : span.micros() - span.micros() % step.micros());
  }
}
