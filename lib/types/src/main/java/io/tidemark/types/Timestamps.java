package io.tidemark.types;

import java.time.LocalDate;
import java.time.LocalDateTime;

/** The units and ranges of dates and timestamps. */
public final class Timestamps {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  /** The length of a month wherever an interval's parts must be weighed against each other. */
  public static final int DAYS_PER_MONTH = 30;

  /**
   * The date or timestamp {@code infinity}, whose negation is {@code -infinity}. It leaves room for
   * the next value, by which a strict bound is written.
   */
  public static final long INFINITY = Long.MAX_VALUE - 1;

  private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(5_874_897, 12, 31).toEpochDay();
  private static final long LAST_TIMESTAMP_DAY = LocalDate.of(294_246, 12, 31).toEpochDay();

  /** The digits of a second's fraction in a timestamp that declares no fewer. */
  public static final int FRACTION_DIGITS = 6;

  private static final long YEAR_2000 = LocalDate.of(2000, 1, 1).toEpochDay() * MICROS_PER_DAY;

  private static final int DAYS_PER_CENTURY = 36_525;

  private Timestamps() {}

  /**
   * Rounds a timestamp to its type's precision. A half goes away from the start of the year 2000,
   * because PostgreSQL counts from there.
   */
  public static long round(SqlType type, long timestamp) {
    if (type.precision() == SqlType.ANY || !isFinite(timestamp)) {
      return timestamp;
    }
    long unit = Decimals.powerOfTen(FRACTION_DIGITS - type.precision());
    long distance = timestamp - YEAR_2000;
    return timestamp(0, YEAR_2000 + (distance + Long.signum(distance) * (unit / 2)) / unit * unit);
  }

  public static boolean isFinite(long dateOrTimestamp) {
    return Math.abs(dateOrTimestamp) != INFINITY;
  }

  /** Returns the infinity with this sign. */
  public static long infinity(long sign) {
    return sign < 0 ? -INFINITY : INFINITY;
  }

  /** Returns the day if it is a valid date. */
  public static long date(long day) {
    if (day < FIRST_DAY || day > LAST_DAY) {
      throw outOfRange("date");
    }
    return day;
  }

  /** Returns the timestamp that lies any number of microseconds from the start of a day. */
  public static long timestamp(long day, long micros) {
    long wholeDays = day + Math.floorDiv(micros, MICROS_PER_DAY);
    if (wholeDays < FIRST_DAY || wholeDays > LAST_TIMESTAMP_DAY) {
      throw outOfRange("timestamp");
    }
    return day * MICROS_PER_DAY + micros;
  }

  public static LocalDateTime toDateTime(long timestamp) {
    return LocalDate.ofEpochDay(dayOf(timestamp))
        .atStartOfDay()
        .plusNanos(microsOfDay(timestamp) * 1000);
  }

  public static long dayOf(long timestamp) {
    return Math.floorDiv(timestamp, MICROS_PER_DAY);
  }

  public static long microsOfDay(long timestamp) {
    return Math.floorMod(timestamp, MICROS_PER_DAY);
  }

  /** Returns the whole days of an interval's span, by which intervals are compared first. */
  public static long spanDays(Interval interval) {
    return (long) interval.months() * DAYS_PER_MONTH + interval.days() + dayOf(interval.micros());
  }

  /** Returns the length of an interval from zero to a century, in which a day has 24 hours. */
  public static long fixedMicros(Interval span, String what) {
    if (span.months() != 0) {
      throw SqlException.unsupported("an interval with months or years as " + what);
    }
    if (spanDays(span) < 0 || spanDays(span) > DAYS_PER_CENTURY) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, what + " must not be negative, or over 100 years");
    }
    return span.days() * MICROS_PER_DAY + span.micros();
  }

  public static SqlException outOfRange(String typeName) {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, typeName + " out of range");
  }
}
