package io.tidemark.expression.function.time;

import static io.tidemark.types.SqlType.DATE;
import static io.tidemark.types.SqlType.DOUBLE;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.TEXT;
import static io.tidemark.types.SqlType.TIME;
import static io.tidemark.types.SqlType.TIMESTAMP;

import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.Interval;
import io.tidemark.types.SqlType;
import io.tidemark.types.TimesOfDay;
import io.tidemark.types.Timestamps;
import java.util.List;

/** The operators and functions of the type {@code time}. */
public final class TimeOfDayFunctions {
  private TimeOfDayFunctions() {}

  public static void register(FunctionRegistry registry) {
    registry.add("+", List.of(TIME, INTERVAL), TIME, a -> shift(a.integer(0), 1, a.interval(1)));
    registry.add("+", List.of(INTERVAL, TIME), TIME, a -> shift(a.integer(1), 1, a.interval(0)));
    registry.add("-", List.of(TIME, INTERVAL), TIME, a -> shift(a.integer(0), -1, a.interval(1)));
    registry.add(
        "-", List.of(TIME, TIME), INTERVAL, a -> new Interval(0, 0, a.integer(0) - a.integer(1)));
    registry.add("+", List.of(DATE, TIME), TIMESTAMP, a -> onDay(a.integer(0), a.integer(1)));
    registry.add("+", List.of(TIME, DATE), TIMESTAMP, a -> onDay(a.integer(1), a.integer(0)));
    registry.add(
        "make_time",
        List.of(INTEGER, INTEGER, DOUBLE),
        TIME,
        a -> make(a.integer(0), a.integer(1), a.real(2)));
    for (SqlType zone : List.of(TEXT, INTERVAL)) {
      registry.add(
          "timezone", Overload.refused("a time of day in a time zone", List.of(zone, TIME)));
    }
  }

  /** Moves a time around the clock, so that months and days change nothing. */
  private static long shift(long time, int sign, Interval by) {
    return Timestamps.microsOfDay(time + sign * Timestamps.microsOfDay(by.micros()));
  }

  private static long onDay(long day, long time) {
    return Timestamps.isFinite(day) ? Timestamps.timestamp(day, time) : day;
  }

  private static long make(long hour, long minute, double second) {
    double micros = Math.rint(second * 1e6);
    if (hour < 0 || minute < 0 || minute > 59 || !(micros >= 0 && micros <= 60e6)) {
      throw Timestamps.outOfRange("time field value");
    }
    return TimesOfDay.of(TIME, (hour * 60 + minute) * Timestamps.MICROS_PER_MINUTE + (long) micros);
  }
}
