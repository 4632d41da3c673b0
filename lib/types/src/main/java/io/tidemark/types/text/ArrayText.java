package io.tidemark.types.text;

import io.tidemark.types.BytesVector;
import io.tidemark.types.InputLimit;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Arrays of one dimension as text: {@code {1,NULL,"a b"}}. */
final class ArrayText {
  private final String text;
  private final Zone zone;
  private int at;

  private ArrayText(String text, Zone zone) {
    this.zone = zone;
    this.text = text;
  }

  static Vector parse(SqlType element, String text, Zone zone) {
    return new ArrayText(text.trim(), zone).read(element);
  }

  private Vector read(SqlType element) {
    if (text.startsWith("[")) {
      throw SqlException.unsupported("an array with explicit bounds");
    }
    Vector array = Vector.of(element);
    InputLimit limit = new InputLimit();
    expect('{');
    if (nextVisible() != '}') {
      TextFormat.parse(element, readElement(), zone, array);
      limit.countLast(array);
      while (nextVisible() == ',') {
        at++;
        TextFormat.parse(element, readElement(), zone, array);
        limit.countLast(array);
      }
    }
    expect('}');
    if (at < text.length()) {
      throw malformed();
    }
    return array;
  }

  private @Nullable String readElement() {
    if (nextVisible() == '{') {
      throw SqlException.unsupported("a multidimensional array");
    }
    boolean quoted = peek() == '"';
    at += quoted ? 1 : 0;
    StringBuilder value = new StringBuilder();
    boolean escaped = false;
    int kept = 0;
    while ((quoted ? "\"" : ",{}\"").indexOf(peek()) < 0) {
      boolean escape = peek() == '\\';
      at += escape ? 1 : 0;
      escaped |= escape;
      value.append(peek());
      kept = quoted || escape || !isSpace(peek()) ? value.length() : kept;
      at++;
    }
    at += quoted ? 1 : 0;
    if (kept == 0 && !quoted) {
      throw malformed();
    }
    String result = value.substring(0, kept);
    return !quoted && !escaped && result.equalsIgnoreCase("null") ? null : result;
  }

  private void expect(char wanted) {
    if (nextVisible() != wanted) {
      throw malformed();
    }
    at++;
  }

  private char nextVisible() {
    while (isSpace(peek())) {
      at++;
    }
    return peek();
  }

  private static boolean isSpace(int c) {
    return c == ' ' || (c >= '\t' && c <= '\r');
  }

  private char peek() {
    if (at >= text.length()) {
      throw malformed();
    }
    return text.charAt(at);
  }

  private SqlException malformed() {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "malformed array literal: \"" + text + "\"");
  }

  /** Writes the elements one by one, since their texts may be far larger than the array. */
  static void format(SqlType element, Vector array, Zone zone, BytesVector into) {
    int length = append("{", into, 0);
    for (int i = 0; i < array.size; i++) {
      length = i == 0 ? length : append(",", into, length);
      length = append(quote(TextFormat.format(element, array, i, zone)), into, length);
    }
    into.addWritten(append("}", into, length));
  }

  /** Writes an int2vector. */
  static void formatSpaced(LongVector array, BytesVector into) {
    into.add(
        Arrays.stream(array.values, 0, array.size)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(" ")));
  }

  private static int append(String text, BytesVector into, int written) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return into.append(written, bytes, 0, bytes.length);
  }

  private static String quote(@Nullable String value) {
    if (value == null) {
      return "NULL";
    }
    boolean plain =
        !value.isEmpty()
            && !value.equalsIgnoreCase("null")
            && value.chars().noneMatch(c -> isSpace(c) || "{},\"\\".indexOf(c) >= 0);
    return plain ? value : '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
