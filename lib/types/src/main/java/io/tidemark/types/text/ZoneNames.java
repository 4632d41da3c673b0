package io.tidemark.types.text;

import io.tidemark.types.Interval;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Timestamps;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads PostgreSQL's spellings of time zones. */
final class ZoneNames {
  private static final Map<String, String> NAMES =
      ZoneDatabase.names().collect(Collectors.toUnmodifiableMap(ZoneNames::upper, name -> name));

  /** The common ones of PostgreSQL's default set. Each is a fixed offset. */
  private static final Map<String, ZoneOffset> ABBREVIATIONS =
      Stream.of(
              """
              Z=Z UT=Z WET=Z BST=+01 CET=+01 MET=+01 WAT=+01 CEST=+02 MEST=+02 EET=+02 SAST=+02 \
              IST=+02 EEST=+03 EAT=+03 PKT=+05 HKT=+08 AWST=+08 JST=+09 KST=+09 ACST=+09:30 \
              AEST=+10 ACDT=+10:30 AEDT=+11 NZST=+12 NZDT=+13 NDT=-02:30 BRT=-03 ADT=-03 \
              NST=-03:30 AST=-04 EDT=-04 EST=-05 CDT=-05 CST=-06 MDT=-06 MST=-07 PDT=-07 PST=-08 \
              AKDT=-08 AKST=-09 HST=-10\
              """
                  .split(" ", -1))
          .map(entry -> entry.split("=", -1))
          .collect(Collectors.toUnmodifiableMap(pair -> pair[0], pair -> ZoneOffset.of(pair[1])));

  /** Marks a name as that of a zone, since CET is also an abbreviation without summer time. */
  private static final String NO_ABBREVIATION = ":";

  private static final Pattern HOURS = Pattern.compile("\\s*[+-]?(\\d+\\.?\\d*|\\.\\d+)");
  private static final Pattern INTERVAL = Pattern.compile("(?i)interval\\s*'([^']*)'");

  private ZoneNames() {}

  static Zone named(String name) {
    String known = NAMES.get(upper(name));
    if (known != null) {
      return new Zone(known, ZoneDatabase.rules(known));
    }
    return new Zone(upper(name), PosixZones.parse(upper(name)).orElseThrow(() -> unknown(name)));
  }

  static Zone ofSetting(String value) {
    if (HOURS.matcher(value).matches()) {
      return fixed((long) (Double.parseDouble(value) * 3600), value);
    }
    Matcher interval = INTERVAL.matcher(value);
    if (!interval.matches()) {
      return named(value);
    }
    Interval ahead = IntervalText.parse(interval.group(1));
    if (ahead.months() != 0 || ahead.days() != 0) {
      throw unknown(value);
    }
    return fixed(ahead.micros() / Timestamps.MICROS_PER_SECOND, value);
  }

  static Zone ofArgument(String text) {
    if (text.startsWith(NO_ABBREVIATION)) {
      return named(text.substring(1));
    }
    ZoneOffset offset = ABBREVIATIONS.get(upper(text));
    if (offset != null) {
      return fixed(offset.getTotalSeconds(), text);
    }
    if (!NAMES.containsKey(upper(text)) && text.matches("[A-Za-z]{3,5}")) {
      throw SqlException.unsupported("the time zone abbreviation \"" + text + "\"");
    }
    return named(text);
  }

  static String asArgument(String name) {
    return ABBREVIATIONS.containsKey(name) ? NO_ABBREVIATION + name : name;
  }

  /** Names the zone as PostgreSQL does: {@code <+05:30>-05:30}. */
  private static Zone fixed(long secondsAhead, String written) {
    if (secondsAhead != (int) secondsAhead) {
      throw unknown(written);
    }
    String offset = DateTimeText.appendOffset(new StringBuilder(), (int) secondsAhead).toString();
    String name = "<" + offset + ">" + (secondsAhead < 0 ? "+" : "-") + offset.substring(1);
    return new Zone(name, PosixZones.parse(name).orElseThrow(() -> unknown(written)));
  }

  private static SqlException unknown(String name) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
  }

  private static String upper(String name) {
    return name.toUpperCase(Locale.ROOT);
  }
}
