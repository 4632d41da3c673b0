package io.tidemark.types.text;

import io.tidemark.types.BytesVector;
import io.tidemark.types.Decimals;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Dates, times and timestamps as text. */
final class DateTimeText {
  private static final Pattern GENERAL =
      Pattern.compile(
          """
          (?ix) (?: (?<year>\\d{4,7}) [-/] (?<month>\\d\\d?) [-/] (?<day>\\d\\d?) | (?<packed>\\d{8}) )
          (?: (?:T|\\s+) (?<hour>\\d\\d?) : (?<minute>\\d\\d?)
              (?: : (?<second>\\d\\d?) (?<fraction>\\.\\d*)? )? (?: \\s* (?<half>[AP]M) \\b (?!-) )? )?
          (?<era1> \\s+ (?:BC|AD) \\b (?!-) )?
          (?: \\s* (?<sign>[+-]) (?<zoneHour>\\d\\d??) (?: :? (?<zoneMinute>\\d\\d) (?: (?<=:\\d\\d) : (?<zoneSecond>\\d\\d) )? )?
            | \\s* (?<zone> Z | UTC | GMT | [A-Z]+/[A-Z_/-]+ ) )?
          (?<era2> \\s+ (?:BC|AD) )?
          """);

  /** A time with no date before it. With a fraction, two numbers are minutes and seconds. */
  private static final Pattern BARE_TIME =
      Pattern.compile(
          """
          (?isx) T? (?<time> (?: (?<minutes> \\d\\d? : \\d\\d? \\. ) | \\d\\d? : ) .*
            | \\d{4} (?:\\d\\d)? (?! \\d | [-/]\\d\\d?[-/] ) .* )
          """);

  private static final Set<String> SPECIAL_VALUES = Set.of("now", "today", "tomorrow", "yesterday");
  private static final int MAX_TEXT_BYTES = 40;

  /** A local day and time, and how far its zone is ahead of UTC. */
  private record Reading(long day, long micros, long offsetMicros) {}

  private DateTimeText() {}

  static long parseDate(byte[] utf8, int from, int to) {
    long day =
        to - from == IsoTimestamps.DATE_BYTES
            ? IsoTimestamps.day(utf8, from)
            : IsoTimestamps.OTHER_FORM;
    if (day != IsoTimestamps.OTHER_FORM) {
      return day;
    }
    String text = TextFormat.string(utf8, from, to);
    return infinityIn(text)
        .orElseGet(() -> Timestamps.date(read(SqlType.DATE, text, Zone.UTC).day()));
  }

  private static OptionalLong infinityIn(String text) {
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "infinity", "+infinity" -> OptionalLong.of(Timestamps.INFINITY);
      case "-infinity" -> OptionalLong.of(-Timestamps.INFINITY);
      default -> OptionalLong.empty();
    };
  }

  static long parseTimestamp(SqlType type, byte[] utf8, int from, int to, Zone zone) {
    boolean zoned = type.kind() == SqlType.Kind.TIMESTAMPTZ;
    long micros = IsoTimestamps.parse(utf8, from, to, zoned);
    if (micros != IsoTimestamps.OTHER_FORM) {
      return zone.isUtc() || !zoned || IsoTimestamps.hasOffset(utf8, from, to)
          ? micros
          : zone.toInstant(micros);
    }
    String text = TextFormat.string(utf8, from, to);
    return infinityIn(text)
        .orElseGet(() -> {
          Reading reading = read(type, text, zone);
          return Timestamps.timestamp(
              reading.day(), reading.micros() - (zoned ? reading.offsetMicros() : 0));
        });
  }

  /** Reads a time of day. A date before it and a zone after it are checked, and then ignored. */
  static long parseTime(String text) {
    String word = text.trim();
    if (word.equalsIgnoreCase("allballs")) {
      return 0;
    } else if (word.equalsIgnoreCase("now")) {
      throw SqlException.unsupported("the time 'now'");
    }
    Matcher bare = BARE_TIME.matcher(word);
    String dated =
        bare.matches()
            ? "2000-01-01 " + (bare.group("minutes") == null ? "" : "0:") + bare.group("time")
            : word;
    Matcher parts = partsOf(SqlType.TIME, dated, text);
    if (parts.group("hour") == null) {
      throw TextFormat.invalid(SqlState.INVALID_DATETIME_FORMAT, SqlType.TIME, text);
    }
    return reading(parts, text, Zone.UTC).micros();
  }

  static String formatTime(long micros) {
    StringBuilder text = new StringBuilder();
    appendTime(text, micros);
    return text.toString();
  }

  private static Reading read(SqlType type, String text, Zone zone) {
    String word = text.trim().toLowerCase(Locale.ROOT);
    if (word.equals("epoch")) {
      return new Reading(0, 0, 0);
    }
    if (SPECIAL_VALUES.contains(word)) {
      throw SqlException.unsupported("the date or time '" + word + "'");
    }
    return reading(partsOf(type, text.trim(), text), text, zone);
  }

  private static Matcher partsOf(SqlType type, String dated, String written) {
    Matcher parts = GENERAL.matcher(dated);
    if (!parts.matches() && !parts.reset(DateSpellings.usual(dated)).matches()) {
      throw TextFormat.invalid(SqlState.INVALID_DATETIME_FORMAT, type, written);
    }
    return parts;
  }

  private static Reading reading(Matcher parts, String text, Zone zone) {
    try {
      LocalDate date = date(parts);
      long micros = time(parts);
      return new Reading(
          date.toEpochDay(),
          micros,
          offsetSeconds(parts, date, micros, zone) * Timestamps.MICROS_PER_SECOND);
    } catch (DateTimeException outOfRange) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range: \"" + text + "\"");
    }
  }

  private static LocalDate date(Matcher parts) {
    int packed = number(parts, "packed");
    int year = number(parts, "year") + packed / 10_000;
    if (year == 0) {
      throw new DateTimeException("there is no year 0");
    }
    boolean beforeChrist =
        (parts.group("era1") + parts.group("era2")).toUpperCase(Locale.ROOT).contains("BC");
    return LocalDate.of(
        beforeChrist ? 1 - year : year,
        number(parts, "month") + packed / 100 % 100,
        number(parts, "day") + packed % 100);
  }

  private static long time(Matcher parts) {
    int hour = number(parts, "hour");
    int minute = number(parts, "minute");
    int second = number(parts, "second");
    String half = parts.group("half");
    if (minute > 59 || second > 60 || (half != null && hour > 12)) {
      throw new DateTimeException("no such time");
    }
    if (half != null) {
      hour = hour % 12 + (half.equalsIgnoreCase("pm") ? 12 : 0);
    }
    String fraction = parts.group("fraction");
    long micros =
        ((hour * 60L + minute) * 60 + second) * Timestamps.MICROS_PER_SECOND
            + (fraction == null ? 0 : (long) Math.rint(Double.parseDouble(fraction + "0") * 1e6));
    if (micros > Timestamps.MICROS_PER_DAY) {
      throw new DateTimeException("no such time");
    }
    return micros;
  }

  private static long offsetSeconds(Matcher parts, LocalDate date, long micros, Zone assumed) {
    if (parts.group("sign") == null) {
      String name = parts.group("zone");
      LocalDateTime local = date.atStartOfDay().plusNanos(micros * 1000);
      if (name == null || !name.contains("/")) {
        return name == null ? assumed.offsetOf(local) : 0;
      }
      return Zone.named(name).offsetOf(local);
    }
    int hours = number(parts, "zoneHour");
    int minutes = number(parts, "zoneMinute");
    int seconds = number(parts, "zoneSecond");
    if (hours > IsoTimestamps.MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + parts.group() + "\"");
    }
    return ((hours * 60L + minutes) * 60 + seconds) * ("-".equals(parts.group("sign")) ? -1 : 1);
  }

  private static int number(Matcher parts, String group) {
    String digits = parts.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  static void format(SqlType type, long stored, Zone zone, BytesVector into) {
    if (!Timestamps.isFinite(stored)) {
      into.add(stored > 0 ? "infinity" : "-infinity");
      return;
    }
    boolean zoned = type.kind() == SqlType.Kind.TIMESTAMPTZ;
    int offset = zoned ? zone.offsetAt(stored) : 0;
    long value = stored + offset * Timestamps.MICROS_PER_SECOND;
    boolean hasTime = type.kind() != SqlType.Kind.DATE;
    LocalDate date = LocalDate.ofEpochDay(hasTime ? Timestamps.dayOf(value) : value);
    if (date.getYear() > 0 && date.getYear() <= 9999 && offset % 3600 == 0) {
      formatUsual(date, hasTime ? Timestamps.microsOfDay(value) : -1, zoned, offset / 3600, into);
      return;
    }
    StringBuilder text = new StringBuilder(MAX_TEXT_BYTES);
    pad(text, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4).append('-');
    pad(text, date.getMonthValue(), 2).append('-');
    pad(text, date.getDayOfMonth(), 2);
    if (hasTime) {
      appendTime(text.append(' '), Timestamps.microsOfDay(value));
    }
    if (zoned) {
      appendOffset(text, offset);
    }
    into.add(text.append(date.getYear() > 0 ? "" : " BC").toString());
  }

  /**
   * Writes a value whose fields all have their usual widths straight into the vector. A chart has a
   * time in every row.
   *
   * @param micros the time of day, or -1 for none
   */
  private static void formatUsual(
      LocalDate date, long micros, boolean zoned, int hoursAhead, BytesVector into) {
    into.reserveBytes(MAX_TEXT_BYTES);
    byte[] text = into.data;
    int at = pair(text, pair(text, into.used, date.getYear() / 100), date.getYear() % 100);
    at = field(text, field(text, at, '-', date.getMonthValue()), '-', date.getDayOfMonth());
    if (micros >= 0) {
      int seconds = (int) (micros / Timestamps.MICROS_PER_SECOND);
      int fraction = (int) (micros % Timestamps.MICROS_PER_SECOND);
      at = field(text, at, ' ', seconds / 3600);
      at = field(text, field(text, at, ':', seconds / 60 % 60), ':', seconds % 60);
      if (fraction != 0) {
        at = field(text, at, '.', fraction / 10_000);
        at = pair(text, pair(text, at, fraction / 100 % 100), fraction % 100);
        while (text[at - 1] == '0') {
          at--;
        }
      }
    }
    if (zoned) {
      at = field(text, at, hoursAhead < 0 ? '-' : '+', Math.abs(hoursAhead));
    }
    into.addWritten(at - into.used);
  }

  private static int field(byte[] text, int at, char separator, int value) {
    text[at] = (byte) separator;
    return pair(text, at + 1, value);
  }

  /** Writes two digits, and returns where they end. */
  private static int pair(byte[] text, int at, int value) {
    text[at] = (byte) ('0' + value / 10);
    text[at + 1] = (byte) ('0' + value % 10);
    return at + 2;
  }

  /** Appends a sign and hours, and minutes and seconds only as far as there are any. */
  static StringBuilder appendOffset(StringBuilder text, int secondsAhead) {
    long seconds = Math.abs((long) secondsAhead);
    pad(text.append(secondsAhead < 0 ? '-' : '+'), seconds / 3600, 2);
    if (seconds % 3600 != 0) {
      pad(text.append(':'), seconds / 60 % 60, 2);
    }
    return seconds % 60 == 0 ? text : pad(text.append(':'), seconds % 60, 2);
  }

  /**
   * Appends hours, minutes and seconds without a sign, and without trailing zeros in the fraction.
   */
  static void appendTime(StringBuilder text, long micros) {
    pad(text, Math.abs(micros / Timestamps.MICROS_PER_HOUR), 2).append(':');
    pad(text, Math.abs(micros / Timestamps.MICROS_PER_MINUTE % 60), 2).append(':');
    pad(text, Math.abs(micros / Timestamps.MICROS_PER_SECOND % 60), 2);
    long fraction = Math.abs(micros % Timestamps.MICROS_PER_SECOND);
    if (fraction != 0) {
      int digits = 6;
      for (; fraction % 10 == 0; digits--) {
        fraction /= 10;
      }
      pad(text.append('.'), fraction, digits);
    }
  }

  private static StringBuilder pad(StringBuilder text, long value, int width) {
    for (int digits = width - 1; digits > 0 && value < Decimals.powerOfTen(digits); digits--) {
      text.append('0');
    }
    return text.append(value);
  }
}
