package io.tidemark.types.text;

import io.tidemark.types.Decimals;
import io.tidemark.types.Timestamps;
import java.time.Month;
import java.time.Year;

/**
 * Reads the common forms of timestamps, as in {@code 2030-01-31T12:00:00.25Z}, without allocating.
 */
public final class IsoTimestamps {
  /** Says that the text has another form or is wrong. The general parser then decides. */
  public static final long OTHER_FORM = Long.MIN_VALUE;

  static final int MAX_OFFSET_HOURS = 15;

  static final int DATE_BYTES = "2030-01-31".length();

  private static final int SECONDS_END = "2030-01-31T12:00:00".length();
  private static final int MAX_FRACTION_DIGITS = 9;
  private static final int DAYS_FROM_MARCH_OF_YEAR_0_TO_1970 = 719_468;

  /** Any number that is made with this one is negative. */
  private static final int NOT_DIGITS = -100_000;

  private IsoTimestamps() {}

  public static long parse(byte[] text, int from, int to, boolean appliesOffset) {
    if (to - from < SECONDS_END
        || (text[from + 10] != 'T' && text[from + 10] != ' ')
        || text[from + 13] != ':'
        || text[from + 16] != ':') {
      return OTHER_FORM;
    }
    long day = day(text, from);
    int seconds =
        twoDigits(text, from + 11, 23) * 3600
            + twoDigits(text, from + 14, 59) * 60
            + twoDigits(text, from + 17, 59);
    if (day == OTHER_FORM || seconds < 0) {
      return OTHER_FORM;
    }
    int at = from + SECONDS_END;
    long micros = 0;
    if (at < to && text[at] == '.') {
      int digits = 0;
      for (at++;
          at < to && text[at] >= '0' && text[at] <= '9' && digits < MAX_FRACTION_DIGITS;
          at++) {
        micros = micros * 10 + (text[at] - '0');
        digits++;
      }
      // PostgreSQL rounds through a double, which decides the ties.
      micros =
          digits <= 6
              ? micros * Decimals.powerOfTen(6 - digits)
              : (long) Math.rint(micros / (double) Decimals.powerOfTen(digits) * 1e6);
    }
    int offsetMinutes = offsetMinutes(text, at, to);
    if (offsetMinutes < 0) {
      return OTHER_FORM;
    }
    if (appliesOffset && offsetMinutes > 0) {
      seconds += text[at] == '-' ? 60 * offsetMinutes : -60 * offsetMinutes;
    }
    return day * Timestamps.MICROS_PER_DAY + seconds * Timestamps.MICROS_PER_SECOND + micros;
  }

  /** Tells whether a text that {@link #parse} has read ends with a zone. */
  static boolean hasOffset(byte[] text, int from, int to) {
    for (int at = from + SECONDS_END; at < to; at++) {
      if (text[at] == 'Z' || text[at] == '+' || text[at] == '-') {
        return true;
      }
    }
    return false;
  }

  /** Returns the day since 1970 that some {@link #DATE_BYTES} name. */
  static long day(byte[] text, int from) {
    int year = twoDigits(text, from, 99) * 100 + twoDigits(text, from + 2, 99);
    int month = twoDigits(text, from + 5, 12);
    int day = twoDigits(text, from + 8, 31);
    return text[from + 4] != '-'
            || text[from + 7] != '-'
            || year < 1
            || month < 1
            || day < 1
            || (day > 28 && day > Month.of(month).length(Year.isLeap(year)))
        ? OTHER_FORM
        : epochDay(year, month, day);
  }

  /** Returns the size of the zone's offset, or a negative number. */
  private static int offsetMinutes(byte[] text, int at, int to) {
    int length = to - at;
    if (length == 0 || (length == 1 && text[at] == 'Z')) {
      return 0;
    }
    boolean hasMinutes =
        length == "+0000".length() || (length == "+00:00".length() && text[at + 3] == ':');
    if ((text[at] != '+' && text[at] != '-') || (length != "+00".length() && !hasMinutes)) {
      return NOT_DIGITS;
    }
    return twoDigits(text, at + 1, MAX_OFFSET_HOURS) * 60
        + (hasMinutes ? twoDigits(text, to - 2, 59) : 0);
  }

  /** Counts years from March, so that the leap day comes last and months follow a linear rule. */
  private static long epochDay(int year, int month, int day) {
    int years = month > 2 ? year : year - 1;
    int months = month > 2 ? month - 3 : month + 9;
    return years * 365L
        + years / 4
        - years / 100
        + years / 400
        + (153 * months + 2) / 5
        + day
        - 1
        - DAYS_FROM_MARCH_OF_YEAR_0_TO_1970;
  }

  private static int twoDigits(byte[] text, int at, int max) {
    int tens = text[at] - '0';
    int ones = text[at + 1] - '0';
    int value = tens * 10 + ones;
    return (tens | ones | (9 - ones) | (max - value)) < 0 ? NOT_DIGITS : value;
  }
}
