package io.tidemark.connectors.json;

import static io.tidemark.connectors.json.Tokens.DECLINED;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.types.codec.Hashing;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** A stretch of bytes that should hold one JSON value, without the white space around it. */
final class JsonValue {
  private static final byte[] NULL_TEXT = "null".getBytes(UTF_8);
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /**
   * Lets {@link Tokens} go as deep as {@link GeneralParser} does, so that both read the same
   * events.
   */
  private static final int FIRST_DEPTH = Tokens.MAX_DEPTH - StreamReadConstraints.DEFAULT_MAX_DEPTH;

  static final JsonValue NULL = new JsonValue(NULL_TEXT, 0, NULL_TEXT.length);

  final byte[] bytes;
  final int from;
  final int end;

  /** Is shown the parts of a value. They are never listed, since an event may have millions. */
  interface Visitor<E extends Exception> {
    /** Takes a field of an object, or with an empty name an element of an array. */
    void visit(String name, JsonValue value) throws E;
  }

  /** Those fields of an object that envelopes have, and the number of all its fields. */
  static final class Envelope {
    private static final Set<String> NAMES =
        Set.of(
            "schema",
            "payload",
            "before",
            "after",
            "op",
            "source",
            "ts_ms",
            "ts_us",
            "ts_ns",
            "scale",
            "value",
            MongoDocuments.ID,
            MongoDocuments.KEY_FIELD);

    private final Map<String, JsonValue> fields = new HashMap<>();
    private int count;

    private void add(String name, JsonValue value) {
      count++;
      if (NAMES.contains(name) || FlattenedEvents.ADDED_FIELDS.contains(name)) {
        fields.put(name, value);
      }
    }

    /** Returns the last field of that name, or JSON's null. */
    JsonValue field(String name) {
      return fields.getOrDefault(name, NULL);
    }

    /** Returns the object in Kafka Connect's wrapper, or this one if it is no wrapper. */
    @Nullable Envelope unwrapped() {
      return isConnects() ? field("payload").envelope() : this;
    }

    /** Returns whether the fields are those of Kafka Connect's wrapper. */
    boolean isConnects() {
      return count == 2 && fields.containsKey("schema") && fields.containsKey("payload");
    }
  }

  JsonValue(byte[] bytes, int from, int end) {
    this.bytes = bytes;
    this.from = Tokens.skipSpace(bytes, from, end);
    int last = end;
    while (last > this.from && Tokens.isSpace(bytes[last - 1])) {
      last--;
    }
    this.end = last;
  }

  /** Returns an event without the byte-order mark that it may have. */
  static JsonValue ofEvent(byte[] bytes, int from, int end) {
    int after = Math.min(end, from + BYTE_ORDER_MARK.length);
    boolean marked = Arrays.equals(BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length, bytes, from, after);
    return new JsonValue(bytes, marked ? after : from, end);
  }

  boolean startsWith(char first) {
    return from < end && bytes[from] == first;
  }

  boolean isNull() {
    return hasText(NULL_TEXT);
  }

  boolean hasText(byte[] text) {
    return Arrays.equals(text, 0, text.length, bytes, from, end);
  }

  long hash() {
    return Hashing.hash(bytes, from, end - from);
  }

  byte[] copy() {
    return Arrays.copyOfRange(bytes, from, end);
  }

  /** Returns null unless this is an object. */
  @Nullable Envelope envelope() {
    Envelope envelope = new Envelope();
    return forEachField(envelope::add) ? envelope : null;
  }

  /** Visits the fields in order, and returns whether this is an object. */
  <E extends Exception> boolean forEachField(Visitor<E> visitor) throws E {
    Tokens tokens = new Tokens();
    if (Tokens.closes(bytes, Tokens.expect(bytes, from, end, '{'), end)) {
      return true;
    }
    for (int at = from; at == from || !Tokens.closes(bytes, at, end); ) {
      int nameStart = Tokens.nameStart(bytes, at, end, at == from ? '{' : ',');
      int nameEnd = tokens.stringEnd(bytes, nameStart, end);
      int colon = Tokens.expect(bytes, nameEnd, end, ':');
      at = tokens.valueEnd(bytes, colon, end, FIRST_DEPTH);
      if (at == DECLINED) {
        return false;
      }
      visitor.visit(
          new JsonValue(bytes, nameStart - 1, nameEnd).text(), new JsonValue(bytes, colon, at));
    }
    return true;
  }

  /** Visits the elements of an array. Any other value has none. */
  <E extends Exception> void forEachElement(Visitor<E> visitor) throws E {
    Tokens tokens = new Tokens();
    for (int start = Tokens.expect(bytes, from, end, '['), at;
        (at = tokens.valueEnd(bytes, start, end, FIRST_DEPTH)) != DECLINED;
        start = Tokens.expect(bytes, at, end, ',')) {
      visitor.visit("", new JsonValue(bytes, start, at));
    }
  }

  boolean isWellFormed() {
    return new Tokens().valueEnd(bytes, from, end, FIRST_DEPTH) == end || isNumber();
  }

  boolean isNumber() {
    return !startsWith('{') && !startsWith('[') && tree().isNumber();
  }

  String asWritten() {
    return new String(bytes, from, end - from, UTF_8);
  }

  /** Returns what a well-formed string holds, or any other value as it is written. */
  String text() {
    if (!startsWith('"')) {
      return asWritten();
    }
    String inside = new String(bytes, from + 1, end - from - 2, UTF_8);
    return inside.indexOf('\\') < 0 ? inside : tree().asString("");
  }

  /**
   * Returns the whole value, or a missing node if it is not JSON. That takes many times its bytes.
   */
  JsonNode tree() {
    try {
      return JsonMapper.shared().readTree(new String(bytes, from, end - from, UTF_8));
    } catch (JacksonException | NumberFormatException _) {
      return MissingNode.getInstance();
    }
  }
}
