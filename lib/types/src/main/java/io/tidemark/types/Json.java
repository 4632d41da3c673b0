package io.tidemark.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of bytes that is known to hold one JSON value. Its parts are found by scanning, so no
 * tree is built. A {@code json} is the text as it was written. A {@code jsonb} is the text that
 * PostgreSQL prints for it, which {@link JsonParser#normalize} makes.
 */
public final class Json {
  public static final Json NULL = of("null".getBytes(UTF_8));

  /** The kinds of values, in the order in which they sort. */
  public enum Type {
    NULL,
    STRING,
    NUMBER,
    BOOLEAN,
    ARRAY,
    OBJECT
  }

  /** A field of an object. Its name is a string. */
  public record Member(Json name, Json value) {}

  public final byte[] bytes;
  public final int from;
  public final int to;

  private Json(byte[] bytes, int from, int to) {
    this.bytes = bytes;
    this.from = from;
    this.to = to;
  }

  /** Wraps valid text, which nobody changes afterwards. */
  public static Json of(byte[] text) {
    return of(text, 0, text.length);
  }

  /** Wraps valid text, without the white space around it. */
  public static Json of(byte[] text, int from, int to) {
    int start = from;
    int end = to;
    while (isSpace(text[start])) {
      start++;
    }
    while (isSpace(text[end - 1])) {
      end--;
    }
    return new Json(text, start, end);
  }

  public int length() {
    return to - from;
  }

  public Type type() {
    return switch (bytes[from]) {
      case 'n' -> Type.NULL;
      case '"' -> Type.STRING;
      case 't', 'f' -> Type.BOOLEAN;
      case '[' -> Type.ARRAY;
      case '{' -> Type.OBJECT;
      default -> Type.NUMBER;
    };
  }

  public boolean isScalar() {
    return bytes[from] != '[' && bytes[from] != '{';
  }

  public boolean isTrue() {
    return bytes[from] == 't';
  }

  /** Returns the same value in an array of its own, which keeps no larger document in memory. */
  public Json detached() {
    return length() == bytes.length ? this : of(Arrays.copyOfRange(bytes, from, to));
  }

  /**
   * Returns the last field of that name, or null if there is none or this is no object.
   *
   * @param unique whether no name occurs twice, as in a jsonb
   */
  public @Nullable Json field(byte[] name, int nameFrom, int nameTo, boolean unique) {
    Json found = null;
    for (int at = bytes[from] == '{' ? next(from) : to; at < to - 1; ) {
      int nameEnd = stringEnd(at);
      int start = next(skipSpace(nameEnd));
      int end = valueEnd(start);
      if (spells(at, nameEnd, name, nameFrom, nameTo)) {
        found = new Json(bytes, start, end);
        if (unique) {
          break;
        }
      }
      at = next(skipSpace(end));
    }
    return found;
  }

  public @Nullable Json field(byte[] name) {
    return field(name, 0, name.length, false);
  }

  /** Returns an array's element, counted from 0 or else from the end, or null if there is none. */
  public @Nullable Json element(long index) {
    List<Json> elements = elements();
    long position = index < 0 ? elements.size() + index : index;
    return position >= 0 && position < elements.size() ? elements.get((int) position) : null;
  }

  /** Returns an array's elements. Any other value has none. */
  public List<Json> elements() {
    List<Json> elements = new ArrayList<>();
    for (int at = bytes[from] == '[' ? next(from) : to; at < to - 1; ) {
      int end = valueEnd(at);
      elements.add(new Json(bytes, at, end));
      at = next(skipSpace(end));
    }
    return elements;
  }

  /** Returns an object's fields. Any other value has none. */
  public List<Member> members() {
    List<Member> members = new ArrayList<>();
    for (int at = bytes[from] == '{' ? next(from) : to; at < to - 1; ) {
      int nameEnd = stringEnd(at);
      int start = next(skipSpace(nameEnd));
      int end = valueEnd(start);
      members.add(new Member(new Json(bytes, at, nameEnd), new Json(bytes, start, end)));
      at = next(skipSpace(end));
    }
    return members;
  }

  /** Returns, in UTF-8, what a string holds or else the value's own text. */
  public byte[] text() {
    return bytes[from] == '"'
        ? JsonStrings.unescape(bytes, from + 1, to - 1)
        : Arrays.copyOfRange(bytes, from, to);
  }

  public BigDecimal number() {
    return new BigDecimal(toString());
  }

  public boolean hasSameText(Json other) {
    return Arrays.equals(bytes, from, to, other.bytes, other.from, other.to);
  }

  @Override
  public String toString() {
    return new String(bytes, from, length(), UTF_8);
  }

  static boolean isSpace(byte b) {
    return b <= ' ' && (b == ' ' || b == '\n' || b == '\t' || b == '\r');
  }

  private boolean spells(int quote, int end, byte[] name, int nameFrom, int nameTo) {
    if (end - quote - 2 < nameTo - nameFrom) {
      return false;
    } else if (!JsonStrings.hasEscapes(bytes, quote + 1, end - 1)) {
      return Arrays.equals(bytes, quote + 1, end - 1, name, nameFrom, nameTo);
    }
    byte[] text = JsonStrings.unescape(bytes, quote + 1, end - 1);
    return Arrays.equals(text, 0, text.length, name, nameFrom, nameTo);
  }

  /** Returns where the token after a bracket, a comma or a colon starts. */
  private int next(int punctuation) {
    return skipSpace(punctuation + 1);
  }

  private int skipSpace(int start) {
    int at = start;
    while (at < to && isSpace(bytes[at])) {
      at++;
    }
    return at;
  }

  private int stringEnd(int quote) {
    int at = quote + 1;
    while (bytes[at] != '"') {
      at += bytes[at] == '\\' ? 2 : 1;
    }
    return at + 1;
  }

  private int valueEnd(int start) {
    int at = start;
    if (bytes[at] != '"' && !opens(bytes[at])) {
      while (bytes[at] > ' ' && bytes[at] != ',' && !closes(bytes[at])) {
        at++;
      }
      return at;
    }
    int depth = 0;
    do {
      byte b = bytes[at];
      depth += opens(b) ? 1 : closes(b) ? -1 : 0;
      at = b == '"' ? stringEnd(at) : at + 1;
    } while (depth > 0);
    return at;
  }

  /** A bracket and a brace differ in one bit. */
  private static boolean opens(byte b) {
    return (b | ' ') == '{';
  }

  private static boolean closes(byte b) {
    return (b | ' ') == '}';
  }
}
