package io.tidemark.types.text;

import static java.util.Objects.requireNonNullElse;

import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Reads POSIX time zones, such as {@code UTC+3} or {@code CET-1CEST,M3.5.0,M10.5.0/3}. Their
 * offsets count westward, so the first of these is three hours behind UTC.
 */
final class PosixZones {
  private static final String TIME = "\\d{1,3}(?::[0-5]?\\d){0,2}";
  private static final String CHANGE = "M\\d\\d?\\.[1-5]\\.[0-6](?:/" + TIME + ")?";
  private static final Pattern ZONE =
      Pattern.compile(
          """
          (?x) (?: <[^>]*> | [A-Z/_\\x20]* ) (?<standard> [+-]? TIME )
          (?: (?<summerName> <[^>]+> | [A-Z]+ ) (?<summer> [+-]? TIME )?
              (?: , (?<start> CHANGE ) , (?<end> CHANGE ) )? )?
          """
              .replace("TIME", TIME)
              .replace("CHANGE", CHANGE));

  /** Before the first timestamp. */
  private static final int FIRST_YEAR = -5000;

  private PosixZones() {}

  /** Takes upper case. */
  static Optional<ZoneRules> parse(String text) {
    Matcher parts = ZONE.matcher(text);
    try {
      return parts.matches() ? Optional.of(rules(parts)) : Optional.empty();
    } catch (DateTimeException | IllegalArgumentException outOfRange) {
      return Optional.empty();
    }
  }

  private static ZoneRules rules(Matcher parts) {
    ZoneOffset standard = offset(-seconds(parts.group("standard")));
    if (parts.group("summerName") == null) {
      return standard.getRules();
    }
    ZoneOffset summer =
        offset(
            parts.group("summer") == null
                ? standard.getTotalSeconds() + 3600
                : -seconds(parts.group("summer")));
    // Without dates, PostgreSQL takes those of the United States.
    String start = requireNonNullElse(parts.group("start"), "M3.2.0");
    String end = requireNonNullElse(parts.group("end"), "M11.1.0");
    List<ZoneOffsetTransitionRule> yearly =
        Stream.of(
                change(start, standard, standard, summer), change(end, standard, summer, standard))
            .sorted(Comparator.comparing(rule -> rule.createTransition(FIRST_YEAR)))
            .toList();
    ZoneOffsetTransition first = yearly.getLast().createTransition(FIRST_YEAR);
    return ZoneRules.of(standard, first.getOffsetBefore(), List.of(), List.of(first), yearly);
  }

  /** Reads {@code Mmonth.week.weekday/time}, in which week 5 is the last and weekday 0 Sunday. */
  private static ZoneOffsetTransitionRule change(
      String text, ZoneOffset standard, ZoneOffset before, ZoneOffset after) {
    String[] fields = text.substring(1).split("[./]", -1);
    int week = Integer.parseInt(fields[1]);
    int time = seconds(fields.length > 3 ? fields[3] : "2");
    boolean endOfDay = time == 24 * 3600;
    return ZoneOffsetTransitionRule.of(
        Month.of(Integer.parseInt(fields[0])),
        week == 5 ? -1 : 7 * week - 6,
        DayOfWeek.SUNDAY.plus(Integer.parseInt(fields[2])),
        LocalTime.ofSecondOfDay(endOfDay ? 0 : time),
        endOfDay,
        ZoneOffsetTransitionRule.TimeDefinition.WALL,
        standard,
        before,
        after);
  }

  /** Allows the offsets that a timestamp's text can have, so that all output can be read back. */
  private static ZoneOffset offset(int seconds) {
    if (Math.abs(seconds) / 3600 > IsoTimestamps.MAX_OFFSET_HOURS) {
      throw new DateTimeException("no such offset");
    }
    return ZoneOffset.ofTotalSeconds(seconds);
  }

  private static int seconds(String time) {
    int seconds = 0;
    int unit = 3600;
    for (String field : time.split(":", -1)) {
      seconds += unit * Math.abs(Integer.parseInt(field));
      unit /= 60;
    }
    return time.startsWith("-") ? -seconds : seconds;
  }
}
