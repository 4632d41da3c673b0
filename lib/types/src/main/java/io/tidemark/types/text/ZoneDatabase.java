package io.tidemark.types.text;

import com.ibm.icu.util.AnnualTimeZoneRule;
import com.ibm.icu.util.BasicTimeZone;
import com.ibm.icu.util.DateTimeRule;
import com.ibm.icu.util.TimeZone;
import com.ibm.icu.util.TimeZoneRule;
import com.ibm.icu.util.TimeZoneTransition;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The IANA time zone database that ships with Tidemark, in ICU. Unlike the JDK's, it changes only
 * with a release of ours.
 */
final class ZoneDatabase {
  /** From this new year on, every zone only repeats its yearly changes. */
  private static final long YEARLY_FROM_MILLIS =
      Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();

  /** ICU's own aliases, and names that are read as POSIX rules. */
  private static final Set<String> LEFT_OUT =
      Set.of(
          """
          ACT AET AGT ART AST BET BST CAT CNT CST CTT EAT ECT IET IST JST MIT NET NST PLT PNT PRT \
          PST SST VST Canada/East-Saskatchewan US/Pacific-New Factory GMT+0 GMT-0\
          """
              .split(" ", -1));

  /** The first three stay fixed offsets, although the database has made them links to cities. */
  private static final Map<String, ZoneRules> RULES =
      new ConcurrentHashMap<>(
          Map.of(
              "EST", ZoneOffset.ofHours(-5).getRules(),
              "MST", ZoneOffset.ofHours(-7).getRules(),
              "HST", ZoneOffset.ofHours(-10).getRules()));

  /**
   * Three changes of long ago keep the days that release 2026a gave them. Their corrections would
   * fail every stored view in those zones. The keys have ICU's canonical name and its instant.
   */
  private static final Map<String, Instant> UNCORRECTED =
      Map.of(
          "Europe/Dublin 1925-09-20T02:00:00Z", Instant.parse("1925-10-04T02:00:00Z"),
          "Asia/Tehran 1979-05-25T20:30:00Z", Instant.parse("1979-05-26T20:30:00Z"),
          "America/Bogota 1992-05-02T05:00:00Z", Instant.parse("1992-05-03T05:00:00Z"));

  private ZoneDatabase() {}

  static String version() {
    return TimeZone.getTZDataVersion();
  }

  static Stream<String> names() {
    return TimeZone.getAvailableIDs(TimeZone.SystemTimeZoneType.ANY, null, null).stream()
        .filter(name -> !LEFT_OUT.contains(name));
  }

  /** Takes one of the {@link #names}. */
  static ZoneRules rules(String name) {
    return RULES.computeIfAbsent(
        name, _ -> convert((BasicTimeZone) TimeZone.getTimeZone(name, TimeZone.TIMEZONE_ICU)));
  }

  private static ZoneRules convert(BasicTimeZone zone) {
    String name = TimeZone.getCanonicalID(zone.getID());
    List<ZoneOffsetTransition> listed = new ArrayList<>();
    TimeZoneTransition change = zone.getNextTransition(Long.MIN_VALUE, false);
    while (change != null && change.getTime() < YEARLY_FROM_MILLIS) {
      ZoneOffset before = offset(change.getFrom());
      ZoneOffset after = offset(change.getTo());
      if (!before.equals(after)) {
        Instant given = Instant.ofEpochMilli(change.getTime());
        Instant at = UNCORRECTED.getOrDefault(name + " " + given, given);
        listed.add(ZoneOffsetTransition.of(LocalDateTime.ofInstant(at, before), before, after));
      }
      change = zone.getNextTransition(change.getTime(), false);
    }
    List<ZoneOffsetTransitionRule> yearly =
        change == null
            ? List.of()
            : List.of(yearly(change), yearly(zone.getNextTransition(change.getTime(), false)));
    ZoneOffset first = offset(zone.getTimeZoneRules()[0]);
    return ZoneRules.of(first, first, List.of(), listed, yearly);
  }

  private static ZoneOffsetTransitionRule yearly(TimeZoneTransition change) {
    DateTimeRule when = ((AnnualTimeZoneRule) change.getTo()).getRule();
    int seconds = when.getRuleMillisInDay() / 1000;
    boolean endOfDay = seconds == 24 * 3600;
    return ZoneOffsetTransitionRule.of(
        Month.JANUARY.plus(when.getRuleMonth()),
        switch (when.getDateRuleType()) {
          case DateTimeRule.DOW_GEQ_DOM -> when.getRuleDayOfMonth();
          case DateTimeRule.DOW_LEQ_DOM -> when.getRuleDayOfMonth() - 6;
          default -> throw new IllegalStateException("cannot convert the rule " + when);
        },
        DayOfWeek.SATURDAY.plus(when.getRuleDayOfWeek()),
        LocalTime.ofSecondOfDay(endOfDay ? 0 : seconds),
        endOfDay,
        switch (when.getTimeRuleType()) {
          case DateTimeRule.UTC_TIME -> TimeDefinition.UTC;
          case DateTimeRule.STANDARD_TIME -> TimeDefinition.STANDARD;
          default -> TimeDefinition.WALL;
        },
        ZoneOffset.ofTotalSeconds(change.getTo().getRawOffset() / 1000),
        offset(change.getFrom()),
        offset(change.getTo()));
  }

  private static ZoneOffset offset(TimeZoneRule rule) {
    return ZoneOffset.ofTotalSeconds((rule.getRawOffset() + rule.getDSTSavings()) / 1000);
  }
}
