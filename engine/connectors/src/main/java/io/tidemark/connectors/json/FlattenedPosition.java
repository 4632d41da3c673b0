package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.source.ChangePosition;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the position of one change that Debezium has flattened, from what {@code add.fields} and
 * {@code add.headers} have kept of its {@code source}.
 */
public final class FlattenedPosition {
  private static final String PREFIX = "__";
  private static final String SOURCE_PREFIX = "__source_";

  /** These say when Debezium read the change, so a repeat has others. */
  private static final Set<String> READING_TIMES = Set.of("__ts_ms", "__ts_us", "__ts_ns");

  private final Map<String, String> fields = new HashMap<>();
  private final Map<String, String> readingTimes = new HashMap<>();
  private String op = "null";
  private String marker = "null";
  private boolean ofSnapshot;
  private long content;

  public void addHeader(ByteBuffer name, @Nullable ByteBuffer value) {
    if (value != null && name.hasRemaining() && name.get(name.position()) == '_') {
      var _ = addIfMetadata(UTF_8.decode(name).toString(), headerValue(value));
    }
  }

  /** Kafka Connect writes bare text, unless the headers' converter is that for JSON. */
  static JsonValue headerValue(ByteBuffer value) {
    byte[] bytes = new byte[value.remaining()];
    value.get(bytes);
    JsonValue text = new JsonValue(bytes, 0, bytes.length);
    return !text.startsWith('"') || text.isWellFormed() ? unwrapped(text) : JsonValue.NULL;
  }

  public void addValue(byte[] bytes, int from, int end) {
    var _ =
        unwrapped(JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end))
            .forEachField((name, value) -> {
              if (!addIfMetadata(name, value)) {
                content += (2L * name.hashCode() + 1) * value.hash();
              }
            });
  }

  public boolean hasFields() {
    return !fields.isEmpty();
  }

  /** Returns null if the record says nothing about its change's time or place. */
  public @Nullable ChangePosition position() {
    if (fields.isEmpty()) {
      return null;
    }
    fields.put(ChangePositions.MARKER, marker);
    return new ChangePositions()
        .of(
            fields,
            ofSnapshot ? "r" : op,
            content,
            ChangePositions.microsIn(name -> readingTimes.getOrDefault(PREFIX + name, "null")));
  }

  /** Returns whether a field says where its change lies or when it was read. */
  private boolean addIfMetadata(String name, JsonValue value) {
    if (READING_TIMES.contains(name)) {
      readingTimes.put(name, value.text());
      return true;
    } else if (!isRead(name)) {
      return false;
    }
    String text = value.text();
    switch (inSource(name)) {
      case "op" -> {
        op = text;
        ofSnapshot |= text.equals("r");
      }
      case ChangePositions.MARKER -> {
        marker = text;
        ofSnapshot |= !text.equals("false") && !value.isNull();
      }
      default -> fields.put(inSource(name), text);
    }
    return true;
  }

  /** Returns whether a position needs the value of a flattened event's field. */
  private static boolean isRead(String name) {
    if (!name.startsWith(PREFIX) || READING_TIMES.contains(name)) {
      return false;
    }
    String field = inSource(name);
    return field.equals("op")
        || field.equals(ChangePositions.MARKER)
        || ChangePositions.FIELDS.contains(field);
  }

  private static String inSource(String name) {
    return name.substring((name.startsWith(SOURCE_PREFIX) ? SOURCE_PREFIX : PREFIX).length());
  }

  private static JsonValue unwrapped(JsonValue value) {
    Envelope members = value.envelope();
    return members != null && members.isConnects() ? members.field("payload") : value;
  }
}
