package io.tidemark.expression.function.time;

import static io.tidemark.types.SqlType.TEXT;
import static io.tidemark.types.SqlType.TIMESTAMP;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.LastPattern;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.text.Zone;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The function {@code to_char} for timestamps. It keeps the parts of the last pattern. */
public final class TimePatterns implements Arguments.Formula {
  /** PostgreSQL's keywords, the longer first, then quoted text, then any one character. */
  private static final Pattern PART =
      Pattern.compile(
          "(?s)(?<fm>FM|fm)?(?<name>MONTH|Month|month|MON|Mon|mon|DAY|Day|day|DY|Dy|dy|AM|PM|am|pm)"
              + "|(?i:SSSS|IDDD)|(?<offset>OF|TZH|TZM)"
              + "|(?<bare>FM|fm)?(?<number>YYYY|yyyy|IYYY|iyyy|HH24|hh24|HH12|hh12|DDD|ddd|YY(?!Y)|yy(?!y)|MM|mm|DD|dd|HH|hh|MI|mi|SS|ss|MS|ms|US|us|IW|iw|WW|ww|ID|id|[QqDd])"
              + "|\"(?<quoted>[^\"\\\\]*)\"|(?<plain>[^A-Za-z\"\\\\]|T(?![HMZ])|Z)|.");

  private final Zone zone;
  private final LastPattern<List<Function<OffsetDateTime, String>>> patterns =
      LastPattern.ofFormats(TimePatterns::parse);

  public TimePatterns(Zone zone) {
    this.zone = zone;
  }

  public static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.add(
          "to_char",
          new Overload(
              List.of(type, TEXT), TEXT, true, () -> Arguments.kernel(new TimePatterns(Zone.UTC))));
    }
    for (SqlType type : List.of(SqlType.NUMERIC, SqlType.DOUBLE, SqlType.INTERVAL)) {
      registry.add(
          "to_char", Overload.refused("to_char of anything but a timestamp", List.of(type, TEXT)));
    }
  }

  @Override
  public @Nullable String apply(Arguments arguments) {
    String pattern = RowLimits.checkedFormat(arguments.text(1));
    List<Function<OffsetDateTime, String>> parts = patterns.of(pattern);
    long instant = arguments.integer(0);
    if (!Timestamps.isFinite(instant)) {
      return null;
    }
    OffsetDateTime time =
        Timestamps.toDateTime(zone.toLocal(instant))
            .atOffset(ZoneOffset.ofTotalSeconds(zone.offsetAt(instant)));
    StringBuilder text = new StringBuilder();
    parts.forEach(part -> text.append(part.apply(time)));
    return pattern.isEmpty() ? null : text.toString();
  }

  private static List<Function<OffsetDateTime, String>> parse(String pattern) {
    List<Function<OffsetDateTime, String>> parts = new ArrayList<>();
    for (Matcher part = PART.matcher(pattern); part.find(); ) {
      String literal = part.group("quoted") != null ? part.group("quoted") : part.group("plain");
      if (literal != null) {
        parts.add(_ -> literal);
      } else if (part.group("offset") != null) {
        parts.add(offset(part.group("offset")));
      } else if (part.group("name") != null) {
        parts.add(name(part.group("name"), part.group("fm") == null));
      } else if (part.group("number") != null) {
        parts.add(
            number(part.group("number").toUpperCase(Locale.ROOT), part.group("bare") == null));
      } else {
        throw SqlException.unsupported(
            "to_char's pattern from \"%s\" on".formatted(pattern.substring(part.start())));
      }
    }
    return parts;
  }

  private static Function<OffsetDateTime, String> offset(String keyword) {
    return time -> {
      int seconds = time.getOffset().getTotalSeconds();
      String hours =
          String.format(Locale.ROOT, "%s%02d", seconds < 0 ? "-" : "+", Math.abs(seconds) / 3600);
      String minutes = String.format(Locale.ROOT, "%02d", Math.abs(seconds) / 60 % 60);
      return switch (keyword) {
        case "TZH" -> hours;
        case "TZM" -> minutes;
        default -> seconds % 3600 == 0 ? hours : hours + ":" + minutes;
      };
    };
  }

  private static Function<OffsetDateTime, String> name(String keyword, boolean padded) {
    String kind = keyword.toUpperCase(Locale.ROOT);
    return time -> {
      String whole =
          kind.startsWith("MON")
              ? time.getMonth().name()
              : kind.startsWith("D")
                  ? time.getDayOfWeek().name()
                  : time.getHour() < 12 ? "AM" : "PM";
      String upper =
          switch (kind) {
            case "MON", "DY" -> whole.substring(0, 3);
            case "MONTH", "DAY" ->
                whole + " ".repeat(padded ? "SEPTEMBER".length() - whole.length() : 0);
            default -> whole;
          };
      int capitals =
          keyword.equals(kind) ? upper.length() : Character.isUpperCase(keyword.charAt(0)) ? 1 : 0;
      return upper.substring(0, capitals) + upper.substring(capitals).toLowerCase(Locale.ROOT);
    };
  }

  private static Function<OffsetDateTime, String> number(String keyword, boolean padded) {
    int width =
        switch (keyword) {
          case "MS" -> 3;
          case "US" -> 6;
          case "ID" -> 1;
          default -> !padded ? 1 : keyword.startsWith("HH") ? 2 : keyword.length();
        };
    return time -> {
      String digits = Integer.toString(valueOf(keyword, time));
      return "0".repeat(Math.max(0, width - digits.length())) + digits;
    };
  }

  private static int valueOf(String keyword, OffsetDateTime time) {
    return switch (keyword) {
      case "YYYY" -> time.get(ChronoField.YEAR_OF_ERA);
      case "YY" -> time.get(ChronoField.YEAR_OF_ERA) % 100;
      case "IYYY" ->
          Math.max(time.get(IsoFields.WEEK_BASED_YEAR), 1 - time.get(IsoFields.WEEK_BASED_YEAR));
      case "Q" -> time.get(IsoFields.QUARTER_OF_YEAR);
      case "MM" -> time.getMonthValue();
      case "IW" -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "WW" -> time.get(ChronoField.ALIGNED_WEEK_OF_YEAR);
      case "DDD" -> time.getDayOfYear();
      case "DD" -> time.getDayOfMonth();
      case "ID" -> time.getDayOfWeek().getValue();
      case "D" -> time.getDayOfWeek().getValue() % 7 + 1;
      case "HH24" -> time.getHour();
      case "MI" -> time.getMinute();
      case "SS" -> time.getSecond();
      case "MS" -> time.getNano() / 1_000_000;
      case "US" -> time.getNano() / 1000;
      default -> time.get(ChronoField.CLOCK_HOUR_OF_AMPM);
    };
  }
}
