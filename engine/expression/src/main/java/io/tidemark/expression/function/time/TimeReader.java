package io.tidemark.expression.function.time;

import static io.tidemark.types.SqlType.DATE;
import static io.tidemark.types.SqlType.TEXT;
import static io.tidemark.types.SqlType.TIMESTAMPTZ;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.LastPattern;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.expression.function.time.TimeParts.Part;
import io.tidemark.types.Decimals;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Timestamps;
import io.tidemark.types.text.Zone;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The functions {@code to_timestamp} and {@code to_date} with a format, as lenient as PostgreSQL's
 * about spaces and separators. It keeps the fields of the last format.
 */
public final class TimeReader {
  public static final String ERAS_WITH_POINTS = "A\\.D\\.|B\\.C\\.|a\\.d\\.|b\\.c\\.";

  private static final String FIELDS =
      "(?s)(?<fm>FM|fm)?(?:(?<refused>(?i:SSSSS?|IDDD|IYY?(?!Y)|Y,YYY|CC|FF[1-6]|FX|OF|RM|TM|TZ(?![HM])|[AP]\\.M\\.|WW|I(?![DWY])|[JW]))"
          + "|(?<name>MONTH|Month|month|MON|Mon|mon|DAY|Day|day|DY|Dy|dy|AM|PM|am|pm|AD|BC|ad|bc)"
          + "|(?<number>(?i:IYYY|Y{1,4}|HH24|HH12|HH|DDD|DD|MM|MI|SS|MS|US|IW|ID|TZH|TZM|[DQ]))(?<th>TH|th)?)"
          + "|\"(?<quoted>[^\"]*)\"?|.";
  private static final Pattern FIELD = Pattern.compile(FIELDS);
  private static final Pattern REVISED_FIELD =
      Pattern.compile(FIELDS.replace("|AD|", "|" + ERAS_WITH_POINTS + "|AD|"));

  private static final List<String> MONTHS = Arrays.stream(Month.values()).map(Enum::name).toList();
  private static final List<String> DAYS =
      Arrays.stream(DayOfWeek.values()).map(Enum::name).toList();

  private enum Kind {
    SEPARATOR,
    /** Stands for any one character. */
    CHARACTER,
    NAME,
    NUMBER
  }

  /** A piece of a format. An unpadded number takes all the digits that there are. */
  private record Field(Kind kind, String keyword, boolean unpadded, boolean ordinal) {}

  private final Pattern syntax;
  private final LastPattern<List<Field>> formats = LastPattern.ofFormats(this::parse);
  private String text = "";
  private int at;

  /** How many more spaces and separators the text has had than the format, since the last field. */
  private int surplus;

  private TimeReader(boolean revised) {
    syntax = revised ? REVISED_FIELD : FIELD;
  }

  public static void register(FunctionRegistry registry) {
    List<SqlType> texts = List.of(TEXT, TEXT);
    for (boolean revised : List.of(false, true)) {
      registry.add(
          FunctionRegistry.revision("to_timestamp", revised),
          new Overload(texts, TIMESTAMPTZ, true, () -> inZone(Zone.UTC, revised)));
      registry.add(
          FunctionRegistry.revision("to_date", revised),
          new Overload(
              texts,
              DATE,
              true,
              () -> {
                TimeReader reader = new TimeReader(revised);
                return Arguments.longKernel(a -> Timestamps.date(reader.read(a).day()));
              }));
    }
  }

  public static Kernel inZone(Zone zone, boolean revised) {
    TimeReader reader = new TimeReader(revised);
    return Arguments.longKernel(a -> reader.read(a).instant(zone));
  }

  private TimeParts read(Arguments arguments) {
    List<Field> fields = formats.of(RowLimits.checkedFormat(arguments.text(1)));
    text = arguments.text(0);
    try {
      return read(fields);
    } finally {
      // Nobody is charged for this copy, and thousands of readers may each make one.
      text = "";
    }
  }

  private TimeParts read(List<Field> fields) {
    at = 0;
    surplus = 0;
    TimeParts parts = new TimeParts(text);
    for (int i = 0; i < fields.size() && at < text.length(); i++) {
      Field field = fields.get(i);
      if (i == 0 || !field.keyword.isEmpty()) {
        skipSpaces();
      }
      if (field.kind == Kind.SEPARATOR) {
        boolean matches = at < text.length() && isSeparator(text.charAt(at));
        at += matches ? 1 : 0;
        surplus -= matches ? 0 : 1;
      } else if (field.kind == Kind.CHARACTER) {
        if (surplus > 0) {
          surplus--;
        } else {
          at = text.offsetByCodePoints(at, 1);
        }
      } else {
        boolean abutsNumber = i + 1 < fields.size() && fields.get(i + 1).kind == Kind.NUMBER;
        if (field.kind == Kind.NAME) {
          readName(field.keyword, parts);
        } else {
          readNumber(field, abutsNumber && !field.unpadded && !field.ordinal, parts);
        }
        surplus = 0;
        skipSpaces();
      }
    }
    parts.check();
    return parts;
  }

  private List<Field> parse(String format) {
    List<Field> fields = new ArrayList<>();
    for (Matcher field = syntax.matcher(format); field.find(); ) {
      String keyword = field.group(field.group("name") != null ? "name" : "number");
      if (field.group("refused") != null || field.group().matches("[\\\\0-9]")) {
        throw SqlException.unsupported("the field \"%s\" in a format".formatted(field.group()));
      } else if (keyword != null) {
        fields.add(
            new Field(
                field.group("name") != null ? Kind.NAME : Kind.NUMBER,
                keyword.toUpperCase(Locale.ROOT),
                field.group("fm") != null,
                field.group("th") != null));
      } else if (field.group("quoted") == null && isSeparator(field.group().charAt(0))) {
        fields.add(new Field(Kind.SEPARATOR, "", false, false));
      } else {
        String skipped = field.group("quoted") == null ? field.group() : field.group("quoted");
        skipped.codePoints().forEach(_ -> fields.add(new Field(Kind.CHARACTER, "", false, false)));
      }
    }
    return fields;
  }

  private static boolean isSeparator(char c) {
    return c < 0x7f && !Character.isLetterOrDigit(c);
  }

  private void skipSpaces() {
    for (; at < text.length() && text.charAt(at) <= ' '; at++) {
      surplus++;
    }
  }

  private void readName(String keyword, TimeParts parts) {
    switch (keyword) {
      case "MONTH", "MON" -> parts.set(Part.MONTH, 1 + find(keyword, MONTHS));
      case "DAY", "DY" -> parts.set(Part.WEEKDAY, 1 + find(keyword, DAYS));
      case "AM", "PM" -> {
        parts.set(Part.AFTERNOON, find(keyword, List.of("AM", "PM")));
        parts.set(Part.TWELVE_HOURS, 1);
      }
      case "A.D.", "B.C." -> parts.set(Part.BEFORE_CHRIST, find(keyword, List.of("A.D.", "B.C.")));
      default -> parts.set(Part.BEFORE_CHRIST, find(keyword, List.of("AD", "BC")));
    }
  }

  private int find(String keyword, List<String> names) {
    for (int i = 0; i < names.size(); i++) {
      int length = (keyword.equals("MON") || keyword.equals("DY")) ? 3 : names.get(i).length();
      if (text.regionMatches(true, at, names.get(i), 0, length)) {
        at += length;
        return i;
      }
    }
    throw invalid(keyword);
  }

  private void readNumber(Field field, boolean fixed, TimeParts parts) {
    String keyword = field.keyword;
    if (keyword.equals("TZH")) {
      boolean signed = at < text.length() && "+-".indexOf(text.charAt(at)) >= 0;
      // A minus may have passed for a separator.
      boolean west =
          signed ? text.charAt(at++) == '-' : (surplus > 0 && text.charAt(at - 1) == '-');
      parts.set(Part.ZONE_SIGN, west ? -1 : 1);
    }
    int width =
        switch (keyword) {
          case "HH24", "HH12", "TZH", "TZM" -> 2;
          case "MS" -> 3;
          case "US" -> 6;
          case "ID" -> 1;
          default -> keyword.length();
        };
    int start = at;
    int value = digits(keyword, fixed ? width : Integer.MAX_VALUE);
    int length = at - start;
    at = field.ordinal ? Math.min(text.length(), at + 2) : at;
    switch (keyword) {
      case "YYYY" -> parts.set(Part.YEAR, value);
      case "YYY", "YY", "Y" -> parts.set(Part.YEAR, length < 4 ? nearOurTime(value) : value);
      case "IYYY" -> parts.set(Part.ISO_YEAR, value);
      case "IW" -> parts.set(Part.ISO_WEEK, value);
      case "ID" -> parts.set(Part.WEEKDAY, value);
      case "MM" -> parts.set(Part.MONTH, value);
      case "DD" -> parts.set(Part.DAY, value);
      case "DDD" -> parts.set(Part.DAY_OF_YEAR, value);
      case "HH24", "HH12", "HH" -> {
        parts.set(Part.HOUR, value);
        if (!keyword.equals("HH24")) {
          parts.set(Part.TWELVE_HOURS, 1);
        }
      }
      case "MI" -> parts.set(Part.MINUTE, value);
      case "SS" -> parts.set(Part.SECOND, value);
      case "MS", "US" ->
          parts.set(
              width == 3 ? Part.MILLIS : Part.MICROS,
              value * (int) Decimals.powerOfTen(Math.max(0, width - length)));
      case "TZH" -> parts.set(Part.ZONE_HOURS, value);
      case "TZM" -> parts.set(Part.ZONE_MINUTES, value);
      default -> {}
    }
  }

  /** Reads a number of exactly so many characters, or with the largest width of any number. */
  private int digits(String keyword, int width) {
    int start = at;
    int limit = (int) Math.min(text.length(), (long) at + width);
    int first = at < limit && "+-".indexOf(text.charAt(at)) >= 0 ? at + 1 : at;
    at = first;
    while (at < limit && text.charAt(at) >= '0' && text.charAt(at) <= '9') {
      at++;
    }
    if (at == first || (width != Integer.MAX_VALUE && at - start < width)) {
      at = start;
      throw invalid(keyword);
    }
    try {
      return Integer.parseInt(text, start, at, 10);
    } catch (NumberFormatException _) {
      throw Timestamps.outOfRange("value for \"%s\"".formatted(keyword));
    }
  }

  private static int nearOurTime(int year) {
    return year + (year < 70 ? 2000 : year < 100 ? 1900 : year < 520 ? 2000 : 1000);
  }

  private SqlException invalid(String keyword) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value for \"%s\": \"%s\"".formatted(keyword, text.substring(at)));
  }
}
