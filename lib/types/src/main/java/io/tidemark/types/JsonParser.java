package io.tidemark.types;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Checks JSON text and, for a {@code jsonb}, rewrites it as PostgreSQL prints it: with shorter
 * names first, only the last field of a name, no exponents, and one form of each escape.
 */
public final class JsonParser {
  /** Every function that walks a value recurses this deep at most. */
  public static final int MAX_DEPTH = 200;

  /** Taking a document apart costs about 80 bytes for each value, however short that is. */
  private static final int MAX_VALUES = 500_000;

  /** More than a document that is checked in parts has. */
  private static final int MAX_PARTS = 500;

  /** Exponents that are written out may add this many digits, besides a multiple of the text. */
  private static final int FREE_DIGITS = 2 << 10;

  private static final int DIGITS_PER_BYTE = 8;

  private final byte[] text;
  private final int end;
  private final @Nullable JsonWriter out;
  private final WrittenFields fields = new WrittenFields();
  private int at;
  private long digitsLeft;
  private int valuesLeft;

  private JsonParser(byte[] text, int from, int to, @Nullable JsonWriter out, boolean isPart) {
    this.text = text;
    this.at = from;
    this.end = to;
    this.out = out;
    valuesLeft = isPart ? MAX_VALUES / MAX_PARTS : MAX_VALUES;
    digitsLeft = (isPart ? 0 : FREE_DIGITS) + (long) DIGITS_PER_BYTE * (to - from);
  }

  /** Fails exactly if {@link #normalize} would. */
  public static void check(byte[] text, int from, int to) {
    new JsonParser(text, from, to, null, false).document();
  }

  /**
   * Returns the {@code jsonb} that the text spells.
   *
   * @throws SqlException if it is not JSON, is too deep, or has what text or a numeric cannot hold
   */
  public static Json normalize(byte[] text, int from, int to) {
    return normalize(text, from, to, false);
  }

  public static Json normalize(Json value) {
    return normalize(value.bytes, value.from, value.to);
  }

  private static Json normalize(byte[] text, int from, int to, boolean isPart) {
    JsonWriter out = new JsonWriter(to - from + (to - from) / 4 + Long.BYTES);
    new JsonParser(text, from, to, out, isPart).document();
    return out.toJson();
  }

  /** Like {@link #check}, but so strict that any document of a few hundred such parts passes. */
  public static void checkPart(byte[] text, int from, int to) {
    new JsonParser(text, from, to, null, true).document();
  }

  /** Like {@link #normalize}, and as strict as {@link #checkPart}. */
  public static Json normalizePart(byte[] text, int from, int to) {
    return normalize(text, from, to, true);
  }

  private void document() {
    Utf8.check(text, at, end);
    value(0);
    if (peek() != 0) {
      throw invalid("text follows the value");
    }
  }

  private void value(int depth) {
    if (--valuesLeft < 0) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a JSON document has at most %d values".formatted(MAX_VALUES));
    }
    int first = peek();
    if (depth == MAX_DEPTH && (first == '{' || first == '[')) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "JSON is nested more than %d levels deep".formatted(MAX_DEPTH));
    }
    switch (first) {
      case '{' -> object(depth + 1);
      case '[' -> array(depth + 1);
      case '"' -> string();
      case 't' -> word("true");
      case 'f' -> word("false");
      case 'n' -> word("null");
      default -> number();
    }
  }

  private void array(int depth) {
    expect('[');
    if (peek() != ']') {
      do {
        value(depth);
      } while (separator(','));
    }
    expect(']');
  }

  private void object(int depth) {
    expect('{');
    int first = fields.count();
    if (peek() != '}') {
      do {
        if (peek() != '"') {
          throw invalid("a name in double quotes is expected");
        }
        int start = out == null ? 0 : out.size;
        boolean escapes = string();
        int nameEnd = out == null ? 0 : out.size;
        if (!separator(':')) {
          throw invalid("\":\" is expected");
        }
        value(depth);
        if (out != null) {
          fields.add(start, nameEnd, out.size, escapes);
        }
      } while (separator(','));
    }
    if (out != null) {
      fields.sortFrom(first, out);
    }
    expect('}');
  }

  /** Returns whether it has escapes. */
  private boolean string() {
    int quote = at++;
    boolean escapes = false;
    for (at = plainEnd(at); at < end && text[at] != '"'; at = plainEnd(at)) {
      if (text[at] == '\\') {
        escapes = true;
        escape();
      } else {
        throw invalid("a control character in a string must be escaped");
      }
    }
    if (at++ >= end) {
      throw invalid("a string does not end");
    }
    if (out != null && escapes) {
      out.string(JsonStrings.unescape(text, quote + 1, at - 1));
    } else if (out != null) {
      out.raw(text, quote, at);
    }
    return escapes;
  }

  private int plainEnd(int from) {
    int i = from;
    while (i < end && text[i] != '"' && text[i] != '\\' && (text[i] & 0xe0) != 0) {
      i++;
    }
    return i;
  }

  private void escape() {
    if (at + 1 < end && JsonStrings.ESCAPES.indexOf(text[at + 1]) >= 0) {
      at += 2;
      return;
    }
    char unit = unit();
    if (unit == 0) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "the character \\u0000 (NUL) cannot be converted to text");
    }
    if (Character.isSurrogate(unit) && !Character.isSurrogatePair(unit, unit())) {
      throw invalid("a string has half of a surrogate pair");
    }
  }

  private char unit() {
    boolean present = at + JsonStrings.UNIT_BYTES <= end && text[at] == '\\' && text[at + 1] == 'u';
    int unit = present ? JsonStrings.unitAt(text, at) : -1;
    if (unit < 0) {
      throw invalid("an escape is invalid or incomplete");
    }
    at += JsonStrings.UNIT_BYTES;
    return (char) unit;
  }

  private void word(String word) {
    int start = at;
    for (int i = 0; i < word.length(); i++) {
      if (!takes(word.charAt(i))) {
        throw invalid("a value is expected");
      }
    }
    if (out != null) {
      out.raw(text, start, at);
    }
  }

  private void number() {
    int start = at;
    boolean negative = takes('-');
    boolean belowOne = takes('0');
    if (!belowOne) {
      digits();
    }
    if (takes('.')) {
      digits();
    }
    boolean exponent = takes('e') || takes('E');
    if (exponent) {
      var _ = takes('+') || takes('-');
      digits();
    }
    if (at - start > Decimals.MAX_CHEAP_DIGITS) {
      throw tooManyDigits();
    }
    if (exponent || (negative && belowOne)) {
      String plain = writtenOut(new String(text, start, at - start, US_ASCII));
      if (out != null) {
        out.raw(plain);
      }
    } else if (out != null) {
      out.raw(text, start, at);
    }
  }

  private String writtenOut(String written) {
    try {
      BigDecimal number = new BigDecimal(written);
      // The sign, a leading zero and the point count too, so that the result can be read again.
      long digits = number.precision() + Math.abs((long) number.scale()) + "-0.".length();
      digitsLeft -= digits;
      if (digits > Decimals.MAX_CHEAP_DIGITS || digitsLeft < 0) {
        throw tooManyDigits();
      }
      return number.setScale(Math.max(number.scale(), 0)).toPlainString();
    } catch (NumberFormatException exponentBeyondInt) {
      throw tooManyDigits();
    }
  }

  private void digits() {
    int start = at;
    while (at < end && text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    if (at == start) {
      throw invalid(at == end ? "the text ends early" : "a value or a digit is expected");
    }
  }

  /** Moves past white space, and returns the next byte or 0 at the end. */
  private int peek() {
    while (at < end && Json.isSpace(text[at])) {
      at++;
    }
    return at < end ? text[at] : 0;
  }

  private boolean takes(char wanted) {
    boolean there = at < end && text[at] == wanted;
    at += there ? 1 : 0;
    return there;
  }

  private boolean separator(char wanted) {
    boolean there = peek() == wanted && takes(wanted);
    if (there && out != null) {
      out.raw(wanted).raw(' ');
    }
    return there;
  }

  private void expect(char wanted) {
    if (peek() != wanted) {
      throw invalid("\"" + wanted + "\" is expected");
    }
    at++;
    if (out != null) {
      out.raw(wanted);
    }
  }

  private static SqlException invalid(String problem) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json: " + problem);
  }

  private static SqlException tooManyDigits() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the numbers in JSON are too long: written out, each has at most %d digits"
            .formatted(Decimals.MAX_CHEAP_DIGITS));
  }
}
