package io.tidemark.expression.function;

import static io.tidemark.types.SqlType.BIGINT;
import static io.tidemark.types.SqlType.BYTEA;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** The rarer functions of text, in the collation C, where only ASCII letters have a case. */
final class TextFunctions {
  private static final List<SqlType> ONE = List.of(TEXT);

  /** Lower than PostgreSQL's gigabyte, since a whole batch of results is in memory at once. */
  private static final int MAX_LENGTH = 1 << 24;

  private TextFunctions() {}

  static void register(Registry registry) {
    for (SqlType type : List.of(TEXT, BYTEA)) {

      registry.add("md5", List.of(type), TEXT, a -> md5(a.bytes(0)));
    }

    registry.add("initcap", ONE, TEXT, a -> initcap(a.text(0)));
    registry.add("reverse", ONE, TEXT, a -> new StringBuilder(a.text(0)).reverse().toString());
    registry.add("ascii", ONE, INTEGER, a -> a.text(0).codePoints().findFirst().orElse(0));
    registry.add("chr", List.of(INTEGER), TEXT, a -> character(a.integer(0)));
    registry.add("to_hex", List.of(INTEGER), TEXT, a -> Integer.toHexString((int) a.integer(0)));
    registry.add("to_hex", List.of(BIGINT), TEXT, a -> Long.toHexString(a.integer(0)));
    registry.add("repeat", List.of(TEXT, INTEGER), TEXT, a -> repeat(a.text(0), a.integer(1)));
    registry.add(
        "translate",
        List.of(TEXT, TEXT, TEXT),
        TEXT,
        a -> translate(a.text(0), a.text(1), a.text(2)));
    for (String name : List.of("lpad", "rpad")) {
      Arguments.Formula pad =
          a -> pad(a.text(0), a.integer(1), a.count() > 2 ? a.text(2) : " ", name.equals("lpad"));
      registry.add(name, List.of(TEXT, INTEGER), TEXT, pad);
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

  static void checkLength(long characters) {
    if (characters > MAX_LENGTH) {
      throw new SqlException(SqlState.PROGRAM_LIMIT_EXCEEDED, "requested length too large");
    }
  }

  private static String repeat(String text, long times) {
    checkLength(text.length() * times);
    return text.repeat((int) Math.max(times, 0));
  }

  private static String translate(String text, String from, String to) {
    int[] replacements = to.codePoints().toArray();
    return map(
        text,
        c -> {
          int at = from.indexOf(c);
          int place = at < 0 ? 0 : from.codePointCount(0, at) + 1;
          return place == 0 ? c : place <= replacements.length ? replacements[place - 1] : -1;
        });
  }

  private static String leading(String text, long characters) {
    return text.substring(0, text.offsetByCodePoints(0, Math.clamp(characters, 0, length(text))));
  }

  private static String pad(String text, long width, String fill, boolean before) {
    long missing = width - length(text);
    if (missing <= 0 || fill.isEmpty()) {
      return leading(text, width);
    }
    String padding = leading(repeat(fill, Math.ceilDiv(missing, length(fill))), missing);
    return before ? padding + text : text + padding;
  }
}
