package io.tidemark.sql.syntax;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Utf8;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the contents of an {@code E'...'} string. */
final class BackslashEscapes {
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:(?<octal>[0-7]{1,3})|x(?<hex>\\p{XDigit}{1,2})"
              + "|u(?<high>[dD][89abAB]\\p{XDigit}{2})\\\\u(?<low>[dD][c-fC-F]\\p{XDigit}{2})"
              + "|(?<unicode>u\\p{XDigit}{4}|U\\p{XDigit}{8})|(?<other>.))",
          Pattern.DOTALL);

  private BackslashEscapes() {}

  static String decode(String body) {
    // Octal and hexadecimal escapes are bytes, which may spell one character together.
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(body);
    int copied = 0;
    while (escape.find()) {
      bytes.writeBytes(body.substring(copied, escape.start()).getBytes(StandardCharsets.UTF_8));
      copied = escape.end();
      if (escape.group("octal") != null) {
        bytes.write(Integer.parseInt(escape.group("octal"), 8));
      } else if (escape.group("hex") != null) {
        bytes.write(Integer.parseInt(escape.group("hex"), 16));
      } else {
        bytes.writeBytes(character(escape).getBytes(StandardCharsets.UTF_8));
      }
    }
    bytes.writeBytes(body.substring(copied).getBytes(StandardCharsets.UTF_8));
    Utf8.check(bytes.toByteArray(), 0, bytes.size());
    return bytes.toString(StandardCharsets.UTF_8);
  }

  private static String character(Matcher escape) {
    if (escape.group("high") != null) {
      return Character.toString(
          Character.toCodePoint(
              (char) Integer.parseInt(escape.group("high"), 16),
              (char) Integer.parseInt(escape.group("low"), 16)));
    }
    if (escape.group("unicode") != null) {
      int point = Integer.parseUnsignedInt(escape.group("unicode").substring(1), 16);
      if (point <= 0
          || !Character.isValidCodePoint(point)
          || Character.getType(point) == Character.SURROGATE) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
      }
      return Character.toString(point);
    }
    return switch (escape.group("other")) {
      case "b" -> "\b";
      case "f" -> "\f";
      case "n" -> "\n";
      case "r" -> "\r";
      case "t" -> "\t";
      case "u", "U" ->
          throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
      default -> escape.group("other");
    };
  }
}
