package io.tidemark.types;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The units of intervals, {@code date_trunc} and {@code extract}, from the smallest up. */
public enum TimeField {
  MICROSECOND(0, 0, 1, "us usec usecs microsecond microseconds"),
  MILLISECOND(0, 0, 1000, "ms msec msecs millisecond milliseconds"),
  SECOND(0, 0, Timestamps.MICROS_PER_SECOND, "s sec secs second seconds"),
  MINUTE(0, 0, Timestamps.MICROS_PER_MINUTE, "m min mins minute minutes"),
  HOUR(0, 0, Timestamps.MICROS_PER_HOUR, "h hr hrs hour hours"),
  DAY(0, 1, 0, "d day days"),
  WEEK(0, 7, 0, "w week weeks"),
  MONTH(1, 0, 0, "mon mons month months"),
  QUARTER(3, 0, 0, "qtr quarter"),
  YEAR(12, 0, 0, "y yr yrs year years"),
  DECADE(120, 0, 0, "dec decs decade decades"),
  CENTURY(1200, 0, 0, "c cent century centuries"),
  MILLENNIUM(12_000, 0, 0, "mil mils millennium millennia");

  private static final Map<String, TimeField> BY_SPELLING =
      Arrays.stream(values())
          .flatMap(field ->
              Arrays.stream(field.spellings.split(" ", -1)).map(name -> Map.entry(name, field)))
          .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

  private final int months;
  private final int days;
  private final long micros;
  private final String spellings;

  TimeField(int months, int days, long micros, String spellings) {
    this.months = months;
    this.days = days;
    this.micros = micros;
    this.spellings = spellings;
  }

  /** Finds a unit by any of its lower-case spellings. */
  public static Optional<TimeField> find(String name) {
    return Optional.ofNullable(BY_SPELLING.get(name));
  }

  public Interval length() {
    return new Interval(months, days, micros);
  }
}
