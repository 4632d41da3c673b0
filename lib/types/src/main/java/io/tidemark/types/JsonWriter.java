package io.tidemark.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;

/** Collects JSON text. Its caller writes the punctuation. */
public final class JsonWriter {
  byte[] bytes;
  int size;
  private LongConsumer growth = _ -> {};

  public JsonWriter() {
    this(64);
  }

  /** Makes one that tells {@code check} each size for which it must grow, so that it can refuse. */
  public JsonWriter(LongConsumer check) {
    this();
    growth = check;
  }

  JsonWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /** Returns an array, spelled as a {@code jsonb} is if the elements are. */
  public static Json arrayOf(List<Json> elements) {
    JsonWriter out = new JsonWriter().raw('[');
    elements.forEach(element -> out.raw(out.size > 1 ? ", " : "").raw(element));
    return out.raw(']').toJson();
  }

  /** Returns an object with the fields in their order. */
  public static Json objectOf(List<Json.Member> members) {
    JsonWriter out = new JsonWriter().raw('{');
    members.forEach(
        field -> out.raw(out.size > 1 ? ", " : "").raw(field.name()).raw(": ").raw(field.value()));
    return out.raw('}').toJson();
  }

  public static Json stringOf(byte[] utf8) {
    return new JsonWriter().string(utf8).toJson();
  }

  public JsonWriter raw(char ascii) {
    reserve(1);
    bytes[size++] = (byte) ascii;
    return this;
  }

  public JsonWriter raw(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    return raw(utf8, 0, utf8.length);
  }

  public JsonWriter raw(Json value) {
    return raw(value.bytes, value.from, value.to);
  }

  public JsonWriter raw(byte[] text, int from, int to) {
    reserve(to - from);
    System.arraycopy(text, from, bytes, size, to - from);
    size += to - from;
    return this;
  }

  /** Writes a string with the escapes that PostgreSQL chooses. */
  public JsonWriter string(byte[] utf8) {
    raw('"');
    for (byte b : utf8) {
      int escape = b == '/' ? -1 : JsonStrings.ESCAPED.indexOf(b);
      if (escape >= 0) {
        raw('\\').raw(JsonStrings.ESCAPES.charAt(escape));
      } else if (b >= 0 && b < ' ') {
        raw('\\').raw("u00" + HexFormat.of().toHexDigits(b));
      } else {
        raw((char) b);
      }
    }
    return raw('"');
  }

  /** Takes back all but the first bytes. */
  public JsonWriter cutTo(int kept) {
    size = kept;
    return this;
  }

  /** Lends out the array whose first {@link #size} bytes have been written. */
  public byte[] bytes() {
    return bytes;
  }

  public int size() {
    return size;
  }

  /** Returns the text so far, and starts afresh. */
  public byte[] take() {
    byte[] text = Arrays.copyOf(bytes, size);
    size = 0;
    return text;
  }

  public Json toJson() {
    return Json.of(Arrays.copyOf(bytes, size));
  }

  private void reserve(int count) {
    if (count > bytes.length - size) {
      growth.accept((long) size + count);
      bytes = Arrays.copyOf(bytes, Math.max(size + count, 2 * bytes.length));
    }
  }
}
