package io.tidemark.connectors.decoding;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/**
 * Reads timestamps that are counts of a unit since 1970.
 *
 * @param isColumnsOwn whether the unit was given for this very column, and so is not doubted
 * @param formerUnits the other units that the column has had
 */
public record TimestampCounts(TimeUnit unit, boolean isColumnsOwn, List<TimeUnit> formerUnits) {
  /** Each is a thousandth of the one before. */
  static final List<TimeUnit> UNITS = List.of(SECONDS, MILLISECONDS, MICROSECONDS, NANOSECONDS);

  private static final int UNIT_STEP = 1000;
  private static final int NANO_DIGITS = 3;
  private static final int LONG_DIGITS = 19;

  /** PostgreSQL's driver, and so Debezium, writes these counts in any unit. */
  public static final long INFINITY = 9_223_372_036_825_200_000L;

  public static final long MINUS_INFINITY = -9_223_372_036_832_400_000L;

  // The years 1 to 9999, whose ends often stand for "never". Zones and calendars shift those a bit.
  private static final long FIRST_MICROS = microsOf(0, 12);
  private static final long LAST_MICROS = microsOf(10_000, 2);

  // The years in which nearly all real times lie.
  private static final long FIRST_USUAL_MICROS = microsOf(1980, 1);
  private static final long LAST_USUAL_MICROS = microsOf(2100, 1);

  private static final long FIRST_BIRTH_MICROS = microsOf(1900, 1);

  private static long microsOf(int year, int month) {
    return DAYS.toMicros(LocalDate.of(year, month, 1).toEpochDay());
  }

  /**
   * Returns whether Debezium writes this count for an infinite time of the count's sign. For a
   * local time it also uses the ends of a long's range.
   */
  public static boolean isInfinite(long count, boolean endsAreInfinite) {
    boolean atEnd = endsAreInfinite && (count == Long.MAX_VALUE || count == Long.MIN_VALUE);
    return count == INFINITY || count == MINUS_INFINITY || atEnd;
  }

  /** In nanoseconds those ends are real times, which other producers may mean. */
  public boolean isInfinite(BigDecimal count, boolean debezium) {
    return count.precision() == LONG_DIGITS
        && count.compareTo(BigDecimal.valueOf(count.longValue())) == 0
        && isInfinite(count.longValue(), debezium || unit != NANOSECONDS);
  }

  /** Returns the timestamp of a finite count. */
  public long micros(BigDecimal count) {
    BigDecimal exact =
        unit == NANOSECONDS
            ? count.movePointLeft(NANO_DIGITS)
            : count.multiply(BigDecimal.valueOf(unit.toMicros(1)));
    try {
      long micros = exact.setScale(0, RoundingMode.HALF_EVEN).longValueExact();
      return Timestamps.timestamp(Timestamps.dayOf(micros), Timestamps.microsOfDay(micros));
    } catch (ArithmeticException _) {
      throw Timestamps.outOfRange("timestamp");
    }
  }

  /**
   * Throws a {@link SqlException} if a timestamp is what a count of another unit would give. A time
   * before the year 1 or early in 1970 may be real, so it is only ambiguous.
   */
  public void checkPlausible(BigDecimal count, long micros, boolean rejectsAmbiguous) {
    if (isColumnsOwn) {
      return;
    }
    if (micros > LAST_MICROS || (rejectsAmbiguous && micros < FIRST_MICROS)) {
      throw otherUnit(count, "lies outside the years 1 to 9999");
    } else if (rejectsAmbiguous && isUsualInLargerUnit(micros)) {
      throw otherUnit(count, "lies early in 1970, and may count a larger unit");
    }
  }

  /**
   * Throws a {@link SqlException} if a count gave a usual time in a former unit, and gives an
   * implausible one now. This holds for any source and column, since views may have that time.
   */
  public void checkIsNotOfFormerUnit(BigDecimal count, long micros) {
    for (TimeUnit former : formerUnits) {
      // Any smaller unit puts a usual time early in 1970.
      long then = former.toMicros(count.longValue());
      boolean wasUsual = then >= FIRST_USUAL_MICROS && then <= LAST_USUAL_MICROS;
      // It also moves an earlier one, such as a birth, to within weeks of that year's start.
      boolean wasEarlier =
          then >= FIRST_BIRTH_MICROS
              && then < FIRST_USUAL_MICROS
              && Timestamps.microsOfDay(micros) != 0;
      if ((wasUsual && micros > LAST_MICROS)
          || ((wasUsual || wasEarlier) && unit.compareTo(former) < 0)) {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "the number %s seems to count %s, as timestamp_unit said before it was changed: if it does not, set former_timestamp_units = ''"
                .formatted(count, former.name().toLowerCase(Locale.ROOT)));
      }
    }
  }

  private boolean isUsualInLargerUnit(long micros) {
    // A midnight is more likely a real date, such as a birthday.
    if (micros > LAST_USUAL_MICROS / UNIT_STEP
        || micros < 0
        || Timestamps.microsOfDay(micros) == 0) {
      return false;
    }
    long scaled = micros;
    for (int larger = UNITS.indexOf(unit); larger > 0 && scaled < FIRST_USUAL_MICROS; larger--) {
      scaled *= UNIT_STEP;
    }
    return scaled >= FIRST_USUAL_MICROS && scaled <= LAST_USUAL_MICROS;
  }

  private SqlException otherUnit(BigDecimal count, String finding) {
    String name = unit.name().toLowerCase(Locale.ROOT);
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "in %s, the number %s %s: give the column its own unit, as in timestamp_unit = '%s, COLUMN = UNIT'"
            .formatted(name, count, finding, name));
  }
}
