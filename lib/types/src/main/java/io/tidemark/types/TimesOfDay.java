package io.tidemark.types;

import static io.tidemark.types.Timestamps.MICROS_PER_DAY;

/** The values of the type {@code time}, which run from 00:00 up to and including 24:00. */
public final class TimesOfDay {
  private TimesOfDay() {}

  /** Returns the time that lies some microseconds after midnight, in its type's precision. */
  public static long of(SqlType type, long micros) {
    if (micros < 0 || micros > MICROS_PER_DAY) {
      throw Timestamps.outOfRange("time");
    }
    if (type.precision() == SqlType.ANY) {
      return micros;
    }
    long unit = Decimals.powerOfTen(Timestamps.FRACTION_DIGITS - type.precision());
    return (micros + unit / 2) / unit * unit;
  }
}
