package io.tidemark.types.codec;

import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.Json;
import io.tidemark.types.JsonWriter;
import io.tidemark.types.SqlType;
import java.util.Arrays;
import java.util.List;

/**
 * A {@code jsonb} in keys: a tag, and then a string or a number as a key, or a count and the parts.
 * That is PostgreSQL's order, in which an empty array at the top comes before all else.
 */
final class JsonKeys {
  private static final byte EMPTY_ARRAY_AT_TOP = 3;
  private static final byte NULL = 4;
  private static final byte STRING = 5;
  private static final byte NUMBER = 6;
  private static final byte FALSE = 7;
  private static final byte TRUE = 8;
  private static final byte ARRAY = 9;
  private static final byte OBJECT = 10;

  private final BytesVector string = new BytesVector();
  private final DecimalVector number = new DecimalVector();
  private final byte[] data;
  private int at;

  private JsonKeys(byte[] data, int at) {
    this.data = data;
    this.at = at;
  }

  static int maxBytes(Json value) {
    return 3 * value.length() + 4 * Varints.MAX_BYTES;
  }

  static int write(Json value, byte[] data, int at) {
    if (value.type() == Json.Type.ARRAY && value.length() == "[]".length()) {
      data[at] = EMPTY_ARRAY_AT_TOP;
      return at + 1;
    }
    JsonKeys keys = new JsonKeys(data, at);
    keys.write(value);
    return keys.at;
  }

  /** Writes the value, without trailing zeros in its numbers, and returns the position after it. */
  static int read(byte[] data, int at, JsonWriter out) {
    JsonKeys keys = new JsonKeys(data, at);
    keys.read(out);
    return keys.at;
  }

  static int compare(Json a, Json b) {
    if (a.hasSameText(b)) {
      return 0;
    }
    byte[] x = new byte[maxBytes(a)];
    byte[] y = new byte[maxBytes(b)];
    return Arrays.compareUnsigned(x, 0, write(a, x, 0), y, 0, write(b, y, 0));
  }

  private void write(Json value) {
    switch (value.type()) {
      case NULL -> data[at++] = NULL;
      case BOOLEAN -> data[at++] = value.isTrue() ? TRUE : FALSE;
      case STRING -> {
        string.clear();
        string.add(value.text());
        data[at] = STRING;
        at = TextKeys.writeAny(string, 0, data, at + 1);
      }
      case NUMBER -> {
        number.clear();
        number.add(value.number());
        data[at] = NUMBER;
        at = NumericKeys.write(number, 0, data, at + 1);
      }
      case ARRAY -> {
        List<Json> elements = value.elements();
        data[at] = ARRAY;
        at = Varints.write(data, at + 1, elements.size());
        elements.forEach(this::write);
      }
      case OBJECT -> {
        List<Json.Member> members = value.members();
        data[at] = OBJECT;
        at = Varints.write(data, at + 1, members.size());
        for (Json.Member member : members) {
          write(member.name());
          write(member.value());
        }
      }
    }
  }

  private void read(JsonWriter out) {
    byte tag = data[at++];
    switch (tag) {
      case EMPTY_ARRAY_AT_TOP -> out.raw("[]");
      case NULL -> out.raw("null");
      case FALSE -> out.raw("false");
      case TRUE -> out.raw("true");
      case STRING -> {
        string.clear();
        at = TextKeys.read(data, at, string);
        out.string(string.bytes(0));
      }
      case NUMBER -> {
        number.clear();
        at = NumericKeys.read(SqlType.NUMERIC, data, at, number);
        out.raw(number.get(0).toPlainString());
      }
      default -> {
        long count = Varints.read(data, at);
        at = Varints.skip(data, at);
        out.raw(tag == ARRAY ? '[' : '{');
        for (long i = 0; i < count; i++) {
          read(i > 0 ? out.raw(", ") : out);
          if (tag == OBJECT) {
            read(out.raw(": "));
          }
        }
        out.raw(tag == ARRAY ? ']' : '}');
      }
    }
  }
}
