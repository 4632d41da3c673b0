package io.tidemark.types.text;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Month;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the rarer spellings of dates, and explains why those with the year last are refused. */
public final class DateSpellings {
  private static final String WEEKDAY = "(?i)(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,?\\s+)?";
  private static final String REST = "(?<year>\\d{4}),?(?<rest>\\s.*|)";
  private static final List<Pattern> WITH_NAME =
      List.of(
          Pattern.compile(WEEKDAY + "(?<day>\\d\\d?)[ -](?<month>[a-z]{3,9})[ -]" + REST),
          Pattern.compile(WEEKDAY + "(?<month>[a-z]{3,9}) (?<day>\\d\\d?),? " + REST));
  private static final Pattern YEAR_LAST = Pattern.compile("\\d\\d?[-/.]\\d\\d?[-/.]\\d{2,4}\\b.*");

  private static final Pattern WITHOUT_COLONS =
      Pattern.compile(
          "((?:\\d{8}|\\d{4}-\\d\\d-\\d\\d)[Tt ])(\\d\\d)(\\d\\d)(\\d\\d)?([^\\d:].*|)");

  private static final Pattern FULL_YEAR_LAST =
      Pattern.compile("(\\d\\d?)([-/.])(\\d\\d?)\\2(\\d{4})([\\sT].*|)");

  private DateSpellings() {}

  /**
   * Returns a date such as {@code 23.11.2026} or {@code 11/23/2026} with the year first, if it can
   * mean only one day. Casts do not use this, since a stored view must fail the rows that it takes
   * back just as it failed them when they came.
   */
  public static Optional<String> onlyReading(String text) {
    Matcher parts = FULL_YEAR_LAST.matcher(text.trim());
    if (!parts.matches()) {
      return Optional.empty();
    }
    int first = Integer.parseInt(parts.group(1));
    int second = Integer.parseInt(parts.group(3));
    int month = Math.min(first, second);
    int day = Math.max(first, second);
    return day == month || day > Month.DECEMBER.getValue()
        ? Optional.of(parts.group(4) + "-" + month + "-" + day + parts.group(5))
        : Optional.empty();
  }

  /**
   * Returns text such as {@code Fri, 01 Mar 2024 12:00} with the year first, {@code 20240301T1200}
   * with colons, and other text as it is.
   */
  static String usual(String text) {
    Matcher basic = WITHOUT_COLONS.matcher(text);
    if (basic.matches()) {
      return basic.replaceFirst(basic.group(4) == null ? "$1$2:$3$5" : "$1$2:$3:$4$5");
    }
    if (YEAR_LAST.matcher(text).matches()) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "the date \"%s\" could have the day or the month first; write it as YYYY-MM-DD"
              .formatted(text));
    }
    for (Pattern spelling : WITH_NAME) {
      Matcher parts = spelling.matcher(text);
      String word = parts.matches() ? parts.group("month").toUpperCase(Locale.ROOT) : "?";
      for (Month month : Month.values()) {
        if (month.name().startsWith(word)) {
          return "%s-%d-%s%s"
              .formatted(
                  parts.group("year"), month.getValue(), parts.group("day"), parts.group("rest"));
        }
      }
    }
    return text;
  }
}
