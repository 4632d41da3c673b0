package io.tidemark.expression.function.time;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Timestamps;
import io.tidemark.types.text.Zone;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;

/** The fields that {@link TimeReader} has found in a text. One that is missing is 0. */
final class TimeParts {
  private static final int PART_COUNT = Part.values().length;
  private static final int MAX_ZONE_HOURS = 15;

  enum Part {
    YEAR,
    MONTH,
    DAY,
    DAY_OF_YEAR,
    ISO_YEAR,
    ISO_WEEK,
    WEEKDAY,
    BEFORE_CHRIST,
    HOUR,
    TWELVE_HOURS,
    AFTERNOON,
    MINUTE,
    SECOND,
    MILLIS,
    MICROS,
    ZONE_SIGN,
    ZONE_HOURS,
    ZONE_MINUTES
  }

  private final String text;
  private final int[] values = new int[PART_COUNT];

  TimeParts(String text) {
    this.text = text;
  }

  @SuppressWarnings("EnumOrdinal") // A row would otherwise cost a map and its boxes.
  void set(Part part, int value) {
    if (get(part) != 0 && get(part) != value) {
      throw invalid("conflicting values for a field");
    }
    values[part.ordinal()] = value;
  }

  @SuppressWarnings("EnumOrdinal")
  private int get(Part part) {
    return values[part.ordinal()];
  }

  /** Fails if the fields contradict each other or name no time of day. */
  void check() {
    if (isByWeek()
        && (get(Part.YEAR) | get(Part.MONTH) | get(Part.DAY) | get(Part.DAY_OF_YEAR)) != 0) {
      throw invalid("invalid combination of date conventions");
    }
    if (get(Part.DAY_OF_YEAR) != 0 && get(Part.YEAR) == 0) {
      throw invalid("cannot calculate day of year without year information");
    }
    if (get(Part.TWELVE_HOURS) != 0 && (get(Part.HOUR) < 1 || get(Part.HOUR) > 12)) {
      throw invalid("the hour is invalid for the 12-hour clock");
    }
    if (exceeds(hour(), 23)
        || exceeds(get(Part.MINUTE), 59)
        || exceeds(get(Part.SECOND), 59)
        || exceeds(micros(), Timestamps.MICROS_PER_SECOND - 1)) {
      throw outOfRange();
    }
    if (exceeds(get(Part.ZONE_HOURS), MAX_ZONE_HOURS) || exceeds(get(Part.ZONE_MINUTES), 59)) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"%s\"".formatted(text));
    }
  }

  long day() {
    int written = get(isByWeek() ? Part.ISO_YEAR : Part.YEAR);
    int signed = get(Part.BEFORE_CHRIST) == 0 ? written : -written;
    int year = signed < 0 ? signed + 1 : signed;
    try {
      if (get(Part.ISO_WEEK) != 0) {
        LocalDate firstMonday =
            LocalDate.of(year, 1, 4).with(TemporalAdjusters.previousOrSame(DayOfWeek.MONDAY));
        return firstMonday.toEpochDay() + 7L * (get(Part.ISO_WEEK) - 1) + orOne(Part.WEEKDAY) - 1;
      }
      LocalDate ofYear = LocalDate.ofYearDay(year, orOne(Part.DAY_OF_YEAR));
      return LocalDate.of(
              year,
              orOne(Part.MONTH) == 1 ? ofYear.getMonthValue() : get(Part.MONTH),
              orOne(Part.DAY) == 1 ? ofYear.getDayOfMonth() : get(Part.DAY))
          .toEpochDay();
    } catch (DateTimeException _) {
      throw outOfRange();
    }
  }

  long instant(Zone zone) {
    long minutes = 60L * hour() + get(Part.MINUTE);
    long east = get(Part.ZONE_MINUTES) + 60L * get(Part.ZONE_HOURS);
    long micros =
        (minutes - (get(Part.ZONE_SIGN) < 0 ? -east : east)) * Timestamps.MICROS_PER_MINUTE
            + get(Part.SECOND) * Timestamps.MICROS_PER_SECOND
            + micros();
    long time = Timestamps.timestamp(day(), micros);
    return get(Part.ZONE_SIGN) == 0 && east == 0 ? zone.toInstant(time) : time;
  }

  private boolean isByWeek() {
    return (get(Part.ISO_YEAR) | get(Part.ISO_WEEK)) != 0;
  }

  private int hour() {
    return get(Part.TWELVE_HOURS) == 0
        ? get(Part.HOUR)
        : get(Part.HOUR) % 12 + 12 * get(Part.AFTERNOON);
  }

  private long micros() {
    return 1000L * get(Part.MILLIS) + get(Part.MICROS);
  }

  private int orOne(Part part) {
    return get(part) == 0 ? 1 : get(part);
  }

  private static boolean exceeds(long value, long most) {
    return value < 0 || value > most;
  }

  private SqlException invalid(String problem) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT, "%s: \"%s\"".formatted(problem, text));
  }

  private SqlException outOfRange() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: \"%s\"".formatted(text));
  }
}
