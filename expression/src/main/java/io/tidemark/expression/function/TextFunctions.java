package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BIGINT;
import static io.tidemark.types.SqlType.BOOLEAN;
import static io.tidemark.types.SqlType.BYTEA;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Functions of text, in the collation C, where only ASCII letters have a case. */
final class TextFunctions {
  private static final List<SqlType> ONE = List.of(TEXT);
  private static final List<SqlType> TWO = List.of(TEXT, TEXT);

  /** Lower than PostgreSQL's gigabyte, since a whole batch of results is in memory at once. */
  private static final int MAX_LENGTH = 1 << 24;

  private TextFunctions() {}

  static void register(Registry registry) {
    registry.add("length", ONE, INTEGER, a -> length(a.text(0)));
    registry.alias("char_length", "length");
    registry.alias("character_length", "length");
    registry.add("length", List.of(BYTEA), INTEGER, a -> a.bytes(0).length);
    for (SqlType type : List.of(TEXT, BYTEA)) {
      registry.add("octet_length", List.of(type), INTEGER, a -> a.bytes(0).length);
      registry.add("md5", List.of(type), TEXT, a -> md5(a.bytes(0)));
    }
    registry.add("upper", ONE, TEXT, a -> map(a.text(0), TextFunctions::upper));
    registry.add("lower", ONE, TEXT, a -> map(a.text(0), TextFunctions::lower));
    registry.add("initcap", ONE, TEXT, a -> initcap(a.text(0)));
    registry.add("reverse", ONE, TEXT, a -> new StringBuilder(a.text(0)).reverse().toString());
    registry.add("ascii", ONE, INTEGER, a -> a.text(0).codePoints().findFirst().orElse(0));
    registry.add("chr", List.of(INTEGER), TEXT, a -> character(a.integer(0)));
    registry.add("to_hex", List.of(INTEGER), TEXT, a -> Integer.toHexString((int) a.integer(0)));
    registry.add("to_hex", List.of(BIGINT), TEXT, a -> Long.toHexString(a.integer(0)));
    registry.add("repeat", List.of(TEXT, INTEGER), TEXT, a -> repeat(a.text(0), a.integer(1)));
    registerSearches(registry);
    registerCuts(registry);
  }

  private static void registerSearches(Registry registry) {
    registry.add("starts_with", TWO, BOOLEAN, a -> a.text(0).startsWith(a.text(1)));
    registry.add("strpos", TWO, INTEGER, a -> position(a.text(0), a.text(1)));
    registry.add("position", TWO, INTEGER, a -> position(a.text(1), a.text(0)));
    registry.add(
        "replace",
        List.of(TEXT, TEXT, TEXT),
        TEXT,
        a -> a.text(1).isEmpty() ? a.text(0) : a.text(0).replace(a.text(1), a.text(2)));
    registry.add(
        "translate",
        List.of(TEXT, TEXT, TEXT),
        TEXT,
        a -> translate(a.text(0), a.text(1), a.text(2)));
    registry.add(
        "split_part",
        List.of(TEXT, TEXT, INTEGER),
        TEXT,
        a -> splitPart(a.text(0), a.text(1), a.integer(2)));
  }

  private static void registerCuts(Registry registry) {
    List<SqlType> textAndCount = List.of(TEXT, INTEGER);
    registry.add(
        "substr", textAndCount, TEXT, a -> slice(a.text(0), a.integer(1) - 1, Long.MAX_VALUE));
    registry.add(
        "substr",
        List.of(TEXT, INTEGER, INTEGER),
        TEXT,
        a -> substring(a.text(0), a.integer(1), a.integer(2)));
    registry.alias("substring", "substr");
    for (List<SqlType> parameters : List.of(TWO, List.of(TEXT, TEXT, TEXT))) {
      registry.add("substring", Overload.refused("substring with a pattern", parameters));
    }
    registry.add(
        "left",
        textAndCount,
        TEXT,
        a -> slice(a.text(0), 0, a.integer(1) + (a.integer(1) < 0 ? length(a.text(0)) : 0)));
    registry.add(
        "right",
        textAndCount,
        TEXT,
        a ->
            slice(
                a.text(0),
                (a.integer(1) < 0 ? 0 : length(a.text(0))) - a.integer(1),
                Long.MAX_VALUE));
    for (String name : List.of("btrim", "ltrim", "rtrim")) {
      Arguments.Formula trim =
          a ->
              trim(
                  a.text(0),
                  a.count() > 1 ? a.text(1) : " ",
                  !name.equals("rtrim"),
                  !name.equals("ltrim"));
      registry.add(name, ONE, TEXT, trim);
      registry.add(name, TWO, TEXT, trim);
    }
    for (String name : List.of("lpad", "rpad")) {
      Arguments.Formula pad =
          a -> pad(a.text(0), a.integer(1), a.count() > 2 ? a.text(2) : " ", name.equals("lpad"));
      registry.add(name, textAndCount, TEXT, pad);
      registry.add(name, List.of(TEXT, INTEGER, TEXT), TEXT, pad);
    }
  }

  static int lower(int c) {
    return (c >= 'A' && c <= 'Z') ? c + ('a' - 'A') : c;
  }

  private static int upper(int c) {
    return (c >= 'a' && c <= 'z') ? c - ('a' - 'A') : c;
  }

  private static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  /** Replaces each character, and drops those that become negative. */
  private static String map(String text, IntUnaryOperator change) {
    int[] changed = text.codePoints().map(change).filter(c -> c >= 0).toArray();
    return new String(changed, 0, changed.length);
  }

  private static String initcap(String text) {
    char[] chars = text.toCharArray();
    for (int i = 0; i < chars.length; i++) {
      boolean inWord = i > 0 && chars[i - 1] < 0x80 && Character.isLetterOrDigit(chars[i - 1]);
      chars[i] = (char) (inWord ? lower(chars[i]) : upper(chars[i]));
    }
    return new String(chars);
  }

  private static String character(long code) {
    if (code <= 0
        || code > Character.MAX_CODE_POINT
        || Character.getType((int) code) == Character.SURROGATE) {
      throw new SqlException(
          code < 0 ? SqlState.INVALID_PARAMETER_VALUE : SqlState.PROGRAM_LIMIT_EXCEEDED,
          "requested character not valid for encoding: " + code);
    }
    return Character.toString((int) code);
  }

  private static String md5(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(bytes));
    } catch (NoSuchAlgorithmException missing) {
      throw SqlException.unsupported("md5 on this Java runtime");
    }
  }

  private static String repeat(String text, long times) {
    if (text.length() * times > MAX_LENGTH) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "requested length too large");
    }
    return text.repeat((int) Math.max(times, 0));
  }

  private static int position(String text, String needle) {
    int at = text.indexOf(needle);
    return at < 0 ? 0 : text.codePointCount(0, at) + 1;
  }

  private static String translate(String text, String from, String to) {
    int[] replacements = to.codePoints().toArray();
    return map(
        text,
        c -> {
          int place = position(from, Character.toString(c));
          return place == 0 ? c : place <= replacements.length ? replacements[place - 1] : -1;
        });
  }

  private static String splitPart(String text, String separator, long place) {
    if (place == 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    List<String> parts = new ArrayList<>();
    int start = 0;
    int end = separator.isEmpty() ? -1 : text.indexOf(separator);
    for (; end >= 0 && (place < 0 || parts.size() < place); end = text.indexOf(separator, start)) {
      parts.add(text.substring(start, end));
      start = end + separator.length();
    }
    parts.add(text.substring(start));
    long index = place > 0 ? place - 1 : parts.size() + place;
    return (index >= 0 && index < parts.size()) ? parts.get((int) index) : "";
  }

  private static String substring(String text, long start, long length) {
    if (length < 0) {
      throw new SqlException(SqlState.SUBSTRING_ERROR, "negative substring length not allowed");
    }
    return slice(text, start - 1, start - 1 + length);
  }

  /** Returns the characters in a range that is counted from 0 and may reach beyond the text. */
  private static String slice(String text, long from, long to) {
    int length = length(text);
    int first = Math.clamp(from, 0, length);
    int start = text.offsetByCodePoints(0, first);
    return text.substring(
        start, text.offsetByCodePoints(start, Math.clamp(to, first, length) - first));
  }

  private static String trim(String text, String unwanted, boolean leading, boolean trailing) {
    int from = 0;
    int to = text.length();
    while (leading && from < to && unwanted.indexOf(text.codePointAt(from)) >= 0) {
      from = text.offsetByCodePoints(from, 1);
    }
    while (trailing && from < to && unwanted.indexOf(text.codePointBefore(to)) >= 0) {
      to = text.offsetByCodePoints(to, -1);
    }
    return text.substring(from, to);
  }

  private static String pad(String text, long width, String fill, boolean before) {
    long missing = width - length(text);
    if (missing <= 0 || fill.isEmpty()) {
      return slice(text, 0, width);
    }
    String padding = slice(repeat(fill, Math.ceilDiv(missing, length(fill))), 0, missing);
    return before ? padding + text : text + padding;
  }
}
