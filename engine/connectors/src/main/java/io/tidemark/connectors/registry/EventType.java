package io.tidemark.connectors.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.plan.source.UnfilledColumn;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What an {@link UnfilledColumn#type} stands for.
 *
 * @param schema the id that the events gave. Where that is not known, it is a digest of the text.
 * @param row the full name of one of its types
 * @param filler the field that stood in for the column's own, or null if none did
 */
record EventType(String schema, String row, @Nullable Filler filler) {
  private static final String DIGEST_PREFIX = "#";
  private static final String BEFORE_FILLER = "\n";

  /** Stands for events of which no schema is known. */
  static final EventType UNKNOWN = new EventType(DIGEST_PREFIX, "?");

  EventType(String schema, String row) {
    this(schema, row, null);
  }

  static EventType of(UnfilledColumn unfilled) {
    String[] parts = unfilled.type().split(" ", 2);
    String[] rest = parts[1].split(BEFORE_FILLER, 2);
    return new EventType(parts[0], rest[0], rest.length == 1 ? null : Filler.parse(rest[1]));
  }

  static String digestOf(List<String> texts) {
    return DIGEST_PREFIX + UUID.nameUUIDFromBytes(String.join("", texts).getBytes(UTF_8));
  }

  boolean hasId() {
    return !schema.startsWith(DIGEST_PREFIX);
  }

  UnfilledColumn without(String column) {
    return new UnfilledColumn(
        schema + " " + row + (filler == null ? "" : BEFORE_FILLER + filler.text()), column);
  }
}
