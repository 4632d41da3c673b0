package io.tidemark.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.plan.UnfilledColumn;
import java.util.List;
import java.util.UUID;

/**
 * What an {@link UnfilledColumn#type} stands for.
 *
 * @param schema the id that the events gave. Where that is not known, it is a digest of the text.
 * @param row the full name of one of its types
 */
record EventType(String schema, String row) {
  private static final String DIGEST_PREFIX = "#";

  /** Stands for events of which no schema is known. */
  static final EventType UNKNOWN = new EventType(DIGEST_PREFIX, "?");

  static EventType of(UnfilledColumn unfilled) {
    String[] parts = unfilled.type().split(" ", 2);
    return new EventType(parts[0], parts[1]);
  }

  static String digestOf(List<String> texts) {
    return DIGEST_PREFIX + UUID.nameUUIDFromBytes(String.join("", texts).getBytes(UTF_8));
  }

  boolean hasId() {
    return !schema.startsWith(DIGEST_PREFIX);
  }

  UnfilledColumn without(String column) {
    return new UnfilledColumn(schema + " " + row, column);
  }
}
