package io.tidemark.types.text;

import io.tidemark.types.Interval;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.TimeField;
import io.tidemark.types.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Intervals as text. It reads PostgreSQL's style and ISO 8601's, and writes PostgreSQL's. */
final class IntervalText {
  private static final String NUMBER = "(?:\\d{1,19}(?:\\.\\d{0,30})?|\\.\\d{1,30})(?![\\d.])";
  private static final Pattern PART =
      Pattern.compile(
          ("\\s*+(?<sign>[+-]?)\\s*+(?:(?<hours>\\d{1,19}):(?<minutes>\\d\\d?)(?::(?<seconds>%s))?(?![\\d.])"
                  + "|(?<years>\\d{1,9})-(?<months>\\d\\d?)(?![\\d.-])|(?<amount>%s)(?!-)\\s*(?<unit>[a-z]*))[\\s,]*")
              .formatted(NUMBER, NUMBER));
  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:(N)y)?(?:(N)m)?(?:(N)w)?(?:(N)d)?(?:t(?:(N)h)?(?:(N)m)?(?:(N)s)?)?"
              .replace("N", "-?" + NUMBER));
  private static final List<TimeField> ISO_UNITS =
      List.of(
          TimeField.YEAR,
          TimeField.MONTH,
          TimeField.WEEK,
          TimeField.DAY,
          TimeField.HOUR,
          TimeField.MINUTE,
          TimeField.SECOND);

  /** Reading a number takes the square of its length. PostgreSQL stops earlier. */
  private static final int MAX_LENGTH = 1000;

  private final String text;
  private final Set<TimeField> seen = EnumSet.noneOf(TimeField.class);
  private long months;
  private long days;
  private long micros;

  private IntervalText(String text) {
    this.text = text;
  }

  static Interval parse(String text) {
    try {
      return new IntervalText(text).read();
    } catch (ArithmeticException overflow) {
      throw new SqlException(
          SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
    }
  }

  private Interval read() {
    if (text.length() > MAX_LENGTH) {
      throw invalid();
    }
    String rest = text.trim().toLowerCase(Locale.ROOT).replaceFirst("^@", "");
    int sign = rest.endsWith(" ago") ? -1 : 1;
    Matcher iso = ISO.matcher(rest);
    if (iso.matches()) {
      for (int i = 0; i < ISO_UNITS.size(); i++) {
        if (iso.group(i + 1) != null) {
          add(new BigDecimal(iso.group(i + 1)), ISO_UNITS.get(i));
        }
      }
    } else {
      readParts(sign < 0 ? rest.substring(0, rest.length() - " ago".length()) : rest);
    }
    return new Interval(
        Math.toIntExact(sign * months),
        Math.toIntExact(sign * days),
        Math.multiplyExact(micros, sign));
  }

  private void readParts(String parts) {
    Matcher part = PART.matcher(parts);
    int at = 0;
    do {
      if (!part.region(at, parts.length()).lookingAt()) {
        throw invalid();
      }
      at = part.end();
      if (part.group("hours") != null) {
        add(signed(part, "hours", Long.MAX_VALUE), TimeField.HOUR);
        add(signed(part, "minutes", 59), TimeField.MINUTE);
        add(signed(part, "seconds", 60), TimeField.SECOND);
      } else if (part.group("years") != null) {
        add(signed(part, "years", Long.MAX_VALUE), TimeField.YEAR);
        add(signed(part, "months", 11), TimeField.MONTH);
      } else {
        TimeField implied = at == parts.length() ? TimeField.SECOND : TimeField.DAY;
        String unit = part.group("unit");
        add(
            signed(part, "amount", Long.MAX_VALUE),
            unit.isEmpty() ? implied : TimeField.find(unit).orElseThrow(this::invalid));
      }
    } while (at < parts.length());
  }

  private static BigDecimal signed(Matcher part, String group, long max) {
    BigDecimal size =
        part.group(group) == null ? BigDecimal.ZERO : new BigDecimal(part.group(group));
    if (size.toBigInteger().longValueExact() > max) {
      throw new ArithmeticException(group);
    }
    return part.group("sign").equals("-") ? size.negate() : size;
  }

  /** Fractions of years round to months. Those of smaller units spill into days and time. */
  private void add(BigDecimal amount, TimeField unit) {
    if (!seen.add(unit) || unit == TimeField.QUARTER) {
      throw invalid();
    }
    Interval length = unit.length();
    BigDecimal exactMonths = amount.multiply(BigDecimal.valueOf(length.months()));
    if (length.months() > 1) {
      months += exactMonths.setScale(0, RoundingMode.HALF_EVEN).intValueExact();
      return;
    }
    BigDecimal exactDays =
        amount
            .multiply(BigDecimal.valueOf(length.days()))
            .add(spill(exactMonths, Timestamps.DAYS_PER_MONTH));
    BigDecimal exactMicros =
        amount
            .multiply(BigDecimal.valueOf(length.micros()))
            .add(spill(exactDays, Timestamps.MICROS_PER_DAY));
    months += exactMonths.toBigInteger().intValueExact();
    days += exactDays.toBigInteger().intValueExact();
    micros =
        Math.addExact(micros, exactMicros.setScale(0, RoundingMode.HALF_DOWN).longValueExact());
  }

  private static BigDecimal spill(BigDecimal amount, long smallerUnits) {
    return amount.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(smallerUnits));
  }

  private SqlException invalid() {
    return TextFormat.invalid(SqlState.INVALID_DATETIME_FORMAT, SqlType.INTERVAL, text);
  }

  static String format(Interval interval) {
    StringBuilder text = new StringBuilder();
    int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] units = {" year", " mon", " day"};
    String plus = "";
    for (int i = 0; i < amounts.length; i++) {
      if (amounts[i] != 0) {
        text.append(amounts[i] > 0 ? plus : "")
            .append(amounts[i])
            .append(units[i])
            .append(amounts[i] == 1 ? " " : "s ");
        plus = amounts[i] < 0 ? "+" : "";
      }
    }
    if (interval.micros() != 0 || text.isEmpty()) {
      DateTimeText.appendTime(text.append(interval.micros() < 0 ? "-" : plus), interval.micros());
    }
    return text.toString().trim();
  }
}
