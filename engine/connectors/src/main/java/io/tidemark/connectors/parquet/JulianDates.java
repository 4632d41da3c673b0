package io.tidemark.connectors.parquet;

import io.tidemark.types.Timestamps;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.TimeZone;

/**
 * Which of a file's values count the days before 15 October 1582 in the Julian calendar, as Spark's
 * did before 3.0, and still do in its legacy mode. Its 1 January of the year 1 would be two days
 * off.
 *
 * @param inNumbers whether its dates and its timestamps with a zone do
 */
record JulianDates(boolean inNumbers, boolean inInt96) {
  private static final long FIRST_GREGORIAN_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
  private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay();

  static JulianDates of(ParquetFooter footer) {
    String version = footer.note("org.apache.spark.version");
    return new JulianDates(
        footer.note("org.apache.spark.legacyDateTime") != null
            || (version != null && version.startsWith("2.")),
        footer.note("org.apache.spark.legacyINT96") != null
            || (version != null && (version.startsWith("2.") || version.startsWith("3.0."))));
  }

  /** Returns the day that has the same year, month and day in the Gregorian calendar. */
  static long gregorianDay(long day) {
    if (day >= FIRST_GREGORIAN_DAY || day < FIRST_DAY) {
      return day;
    }
    Calendar julian = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC));
    julian.setTimeInMillis(day * (Timestamps.MICROS_PER_DAY / 1000));
    int year = julian.get(Calendar.YEAR);
    // Some leap days are Julian only.
    return LocalDate.of(
                julian.get(Calendar.ERA) == GregorianCalendar.AD ? year : 1 - year,
                julian.get(Calendar.MONTH) + 1,
                1)
            .toEpochDay()
        + julian.get(Calendar.DAY_OF_MONTH)
        - 1;
  }

  static long gregorianMicros(long micros) {
    long day = Math.floorDiv(micros, Timestamps.MICROS_PER_DAY);
    return micros + (gregorianDay(day) - day) * Timestamps.MICROS_PER_DAY;
  }
}
