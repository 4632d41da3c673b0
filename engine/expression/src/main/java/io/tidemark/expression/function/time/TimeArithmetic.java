package io.tidemark.expression.function.time;

import static io.tidemark.types.SqlType.DATE;
import static io.tidemark.types.SqlType.DOUBLE;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.TIMESTAMP;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;
import static io.tidemark.types.Timestamps.DAYS_PER_MONTH;
import static io.tidemark.types.Timestamps.MICROS_PER_DAY;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.number.IntegerArithmetic;
import io.tidemark.types.Interval;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.text.Zone;
import java.time.LocalDate;
import java.util.List;

/** The operators of dates, timestamps and intervals. */
public final class TimeArithmetic {
  private static final Interval ZERO = new Interval(0, 0, 0);
  private static final double SECONDS_PER_DAY = 86_400;

  private TimeArithmetic() {}

  public static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(DATE, TIMESTAMP, TIMESTAMPTZ)) {
      SqlType result = type.equals(DATE) ? TIMESTAMP : type;
      boolean date = type.equals(DATE);
      registry.add(
          "+",
          List.of(type, INTERVAL),
          result,
          Arguments.longKernel(a -> shift(a.integer(0), date, a.interval(1))));
      registry.add(
          "+",
          List.of(INTERVAL, type),
          result,
          Arguments.longKernel(a -> shift(a.integer(1), date, a.interval(0))));
      registry.add(
          "-",
          List.of(type, INTERVAL),
          result,
          Arguments.longKernel(a -> shift(a.integer(0), date, add(ZERO, -1, a.interval(1)))));
    }
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.add("-", List.of(type, type), INTERVAL, a -> between(a.integer(1), a.integer(0)));
    }
    registry.add("+", List.of(DATE, INTEGER), DATE, a -> addDays(a.integer(0), a.integer(1)));
    registry.add("+", List.of(INTEGER, DATE), DATE, a -> addDays(a.integer(1), a.integer(0)));
    registry.add("-", List.of(DATE, INTEGER), DATE, a -> addDays(a.integer(0), -a.integer(1)));
    registry.add(
        "-", List.of(DATE, DATE), INTEGER, a -> finite(a.integer(0)) - finite(a.integer(1)));
    registry.add(
        "+", List.of(INTERVAL, INTERVAL), INTERVAL, a -> add(a.interval(0), 1, a.interval(1)));
    registry.add(
        "-", List.of(INTERVAL, INTERVAL), INTERVAL, a -> add(a.interval(0), -1, a.interval(1)));
    registry.add("-", List.of(INTERVAL), INTERVAL, a -> add(ZERO, -1, a.interval(0)));
    registry.add("*", List.of(INTERVAL, DOUBLE), INTERVAL, a -> scale(a.interval(0), a.real(1), 1));
    registry.add("*", List.of(DOUBLE, INTERVAL), INTERVAL, a -> scale(a.interval(1), a.real(0), 1));
    registry.add("/", List.of(INTERVAL, DOUBLE), INTERVAL, a -> scale(a.interval(0), 1, a.real(1)));
  }

  /** Moves an instant by months and then by days of local time, and then by elapsed time. */
  public static long shift(long instant, Interval by, Zone zone) {
    long moved = instant;
    if (by.months() != 0) {
      moved = zone.toInstant(shift(zone.toLocal(moved), false, new Interval(by.months(), 0, 0)));
    }
    if (by.days() != 0) {
      moved = zone.toInstant(shift(zone.toLocal(moved), false, new Interval(0, by.days(), 0)));
    }
    return shift(moved, false, new Interval(0, 0, by.micros()));
  }

  private static long shift(long start, boolean isDate, Interval by) {
    if (!Timestamps.isFinite(start)) {
      return start;
    }
    long day = isDate ? start : Timestamps.dayOf(start);
    if (by.months() != 0) {
      day = LocalDate.ofEpochDay(day).plusMonths(by.months()).toEpochDay();
    }
    return Timestamps.timestamp(
        day + by.days() + Timestamps.dayOf(by.micros()),
        (isDate ? 0 : Timestamps.microsOfDay(start)) + Timestamps.microsOfDay(by.micros()));
  }

  private static long addDays(long date, long days) {
    return Timestamps.isFinite(date) ? Timestamps.date(date + days) : date;
  }

  /** Returns a date or a timestamp that is about to be subtracted, or subtracted from. */
  static long finite(long time) {
    if (!Timestamps.isFinite(time)) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates or timestamps");
    }
    return time;
  }

  private static Interval between(long from, long to) {
    Interval span = add(new Interval(0, 0, finite(to)), -1, new Interval(0, 0, finite(from)));
    return new Interval(0, (int) (span.micros() / MICROS_PER_DAY), span.micros() % MICROS_PER_DAY);
  }

  private static Interval add(Interval a, long sign, Interval b) {
    try {
      return new Interval(
          Math.toIntExact(a.months() + sign * b.months()),
          Math.toIntExact(a.days() + sign * b.days()),
          Math.addExact(a.micros(), Math.multiplyExact(sign, b.micros())));
    } catch (ArithmeticException overflow) {
      throw Timestamps.outOfRange("interval");
    }
  }

  /** Fractions of months spill into days, and those of days into time, rounded as in PostgreSQL. */
  private static Interval scale(Interval span, double factor, double divisor) {
    if (divisor == 0) {
      throw IntegerArithmetic.divisionByZero();
    }
    double months = span.months() * factor / divisor;
    double days = span.days() * factor / divisor;
    double spilledDays = roundToMicros((months % 1) * DAYS_PER_MONTH);
    double spilledSeconds = roundToMicros((days % 1 + spilledDays % 1) * SECONDS_PER_DAY);
    long wholeDays = (long) days + (long) spilledDays + (long) (spilledSeconds / SECONDS_PER_DAY);
    double micros =
        Math.rint(
            (double) span.micros() * factor / divisor + (spilledSeconds % SECONDS_PER_DAY) * 1e6);
    if (!(Math.abs(months) < 0x1p31 && Math.abs(days) < 0x1p31 && Math.abs(micros) < 0x1p63)
        || wholeDays != (int) wholeDays) {
      throw Timestamps.outOfRange("interval");
    }
    return new Interval((int) months, (int) wholeDays, (long) micros);
  }

  private static double roundToMicros(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }
}
