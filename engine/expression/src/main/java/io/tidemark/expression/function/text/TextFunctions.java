package io.tidemark.expression.function.text;

import static io.tidemark.types.SqlType.BIGINT;
import static io.tidemark.types.SqlType.BYTEA;
import static io.tidemark.types.SqlType.INTEGER;
import static io.tidemark.types.SqlType.TEXT;

import io.tidemark.expression.function.kernel.Arguments;
import io.tidemark.expression.function.kernel.FunctionRegistry;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.IntUnaryOperator;

/** The rarer functions of text, in the collation C, where only ASCII letters have a case. */
public final class TextFunctions {
  private static final List<SqlType> ONE = List.of(TEXT);

  private TextFunctions() {}

  public static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(TEXT, BYTEA)) {

      registry.add("md5", List.of(type), TEXT, a -> md5(a.bytes(0)));
    }

    registry.add("initcap", ONE, TEXT, a -> initcap(a.text(0)));
    registry.add("reverse", ONE, TEXT, a -> new StringBuilder(a.text(0)).reverse().toString());
    registry.add("ascii", ONE, INTEGER, a -> a.text(0).codePoints().findFirst().orElse(0));
    registry.add("chr", List.of(INTEGER), TEXT, a -> character(a.integer(0)));
    registry.add("to_hex", List.of(INTEGER), TEXT, a -> Integer.toHexString((int) a.integer(0)));
    registry.add("to_hex", List.of(BIGINT), TEXT, a -> Long.toHexString(a.integer(0)));
    registry.add("repeat", List.of(TEXT, INTEGER), TEXT, a -> repeat(a.text(0), a.integer(1), a));
    registry.add(
        "translate",
        List.of(TEXT, TEXT, TEXT),
        TEXT,
        a -> translate(a.text(0), a.text(1), a.text(2)));
    for (String name : List.of("lpad", "rpad")) {
      Arguments.Formula pad =
          a ->
              pad(a.text(0), a.integer(1), a.count() > 2 ? a.text(2) : " ", name.equals("lpad"), a);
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

  private static String repeat(String text, long times, Arguments row) {
    row.checkLength(text.length() * times);
    return text.repeat((int) Math.max(times, 0));
  }

  private static String translate(String text, String from, String to) {
    PrimitiveIterator.OfInt replacements = to.codePoints().iterator();
    Map<Integer, Integer> changes = new HashMap<>();
    from.codePoints()
        .forEach(c -> changes.putIfAbsent(c, replacements.hasNext() ? replacements.nextInt() : -1));
    return map(text, c -> changes.getOrDefault(c, c));
  }

  private static String leading(String text, long characters) {
    return text.substring(0, text.offsetByCodePoints(0, Math.clamp(characters, 0, length(text))));
  }

  private static String pad(String text, long width, String fill, boolean before, Arguments row) {
    long missing = width - length(text);
    if (missing <= 0 || fill.isEmpty()) {
      return leading(text, width);
    }
    String padding = leading(repeat(fill, Math.ceilDiv(missing, length(fill)), row), missing);
    return before ? padding + text : text + padding;
  }
}
