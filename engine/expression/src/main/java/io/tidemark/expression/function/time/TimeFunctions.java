package io.tidemark.expression.function.time;

import static io.tidemark.expression.function.time.TimeArithmetic.finite;
import static io.tidemark.types.SqlType.DATE;
import static io.tidemark.types.SqlType.DOUBLE;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.INTERVAL;
import static io.tidemark.types.SqlType.TIMESTAMP;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.types.Decimals;
import io.tidemark.types.Interval;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.text.Zone;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;

/** Functions that make dates and timestamps. */
public final class TimeFunctions {
  /** PostgreSQL counts from 2000, which decides how a double's fraction rounds. */
  private static final LocalDate ORIGIN = LocalDate.of(2000, 1, 1);

  private TimeFunctions() {}

  public static void register(FunctionRegistry registry) {
    registry.add(
        "make_date",
        List.of(INTEGER, INTEGER, INTEGER),
        DATE,
        a -> date((int) a.integer(0), (int) a.integer(1), (int) a.integer(2)));
    registry.add(
        "isfinite", List.of(DATE), SqlType.BOOLEAN, a -> Timestamps.isFinite(a.integer(0)));
    registry.add("to_timestamp", List.of(DOUBLE), TIMESTAMPTZ, a -> fromSeconds(a.real(0)));
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.add(
          "isfinite", List.of(type), SqlType.BOOLEAN, a -> Timestamps.isFinite(a.integer(0)));
      registry.add(
          "age", List.of(type, type), INTERVAL, a -> age(a.integer(0), a.integer(1), Zone.UTC));
      registry.add("age", Overload.refused("age with one argument", List.of(type)));
      registry.add(
          "date_bin",
          List.of(INTERVAL, type, type),
          type,
          Arguments.longKernel(a -> bin(a.interval(0), a.integer(1), a.integer(2))));
    }
  }

  /** The instants say which is later, also where the zone's clocks went back between them. */
  public static Interval age(long to, long from, Zone zone) {
    Interval span =
        difference(
            zone.toLocal(finite(Math.max(to, from))), zone.toLocal(finite(Math.min(to, from))));
    return to < from ? new Interval(-span.months(), -span.days(), -span.micros()) : span;
  }

  /** Subtracts field by field. Missing days are borrowed from the earlier date's month. */
  private static Interval difference(long later, long earlier) {
    LocalDate to = LocalDate.ofEpochDay(Timestamps.dayOf(later));
    LocalDate from = LocalDate.ofEpochDay(Timestamps.dayOf(earlier));
    long micros = Timestamps.microsOfDay(later) - Timestamps.microsOfDay(earlier);
    int days = to.getDayOfMonth() - from.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months = 12 * (to.getYear() - from.getYear()) + to.getMonthValue() - from.getMonthValue();
    return new Interval(
        days < 0 ? months - 1 : months,
        days < 0 ? days + from.lengthOfMonth() : days,
        Timestamps.microsOfDay(micros));
  }

  private static long date(int year, int month, int day) {
    try {
      if (year == 0) {
        throw new DateTimeException("there is no year 0");
      }
      return Timestamps.date(LocalDate.of(year < 0 ? year + 1 : year, month, day).toEpochDay());
    } catch (DateTimeException outOfRange) {
      throw Timestamps.outOfRange("date field value");
    }
  }

  private static long fromSeconds(double seconds) {
    if (Double.isInfinite(seconds)) {
      return Timestamps.infinity((long) seconds);
    }
    if (Double.isNaN(seconds)) {
      throw Timestamps.outOfRange("timestamp");
    }
    double sinceOrigin = seconds - (double) (ORIGIN.toEpochDay() * 86_400);
    return Timestamps.timestamp(ORIGIN.toEpochDay(), (long) Math.rint(sinceOrigin * 1e6));
  }

  private static long bin(Interval stride, long timestamp, long origin) {
    if (!Timestamps.isFinite(timestamp)) {
      return timestamp;
    }
    if (stride.months() != 0) {
      throw SqlException.unsupported("date_bin with months or years");
    }
    long micros =
        Decimals.add(Decimals.multiply(stride.days(), Timestamps.MICROS_PER_DAY), stride.micros());
    long distance = Decimals.add(timestamp, -finite(origin));
    if (micros == Decimals.OVERFLOW || distance == Decimals.OVERFLOW) {
      throw Timestamps.outOfRange("interval");
    }
    if (micros <= 0) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "stride must be greater than zero");
    }
    return Timestamps.timestamp(
        Timestamps.dayOf(timestamp),
        Timestamps.microsOfDay(timestamp) - Math.floorMod(distance, micros));
  }
}
