package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Stops a source where a schema of Kafka Connect's looks as if a field had been renamed: it lacks a
 * column that a view reads, and has a field without a column. No registry tells what came before.
 */
final class ConnectFields {
  private final List<Column> columns;
  private final ColumnNames names;
  private final DecodingRules rules;
  private final BitSet needed;

  /** How the last events began that had no such schema, up to its end. The newest first. */
  private final Deque<byte[]> sound = new ArrayDeque<>();

  /** A column that was added later may be waiting for its field, and a key is in the record's. */
  ConnectFields(
      List<Column> columns, WantedColumns wanted, ColumnNames names, DecodingRules rules) {
    this.columns = columns;
    this.names = names;
    this.rules = rules;
    needed = wanted.columns().get(0, columns.size());
    wanted.paths().forEach(path -> needed.set(path.column()));
    for (int i = 0; i < columns.size(); i++) {
      String name = columns.get(i).name();
      if (names.isAdded(i)
          || rules.keyColumns().contains(name)
          || rules.missingFields().accepts(name)) {
        needed.clear(i);
      }
    }
  }

  /** Returns why the source must stop before an event, or else null. */
  @Nullable String reasonToStop(byte[] bytes, int from, int end) {
    if (needed.isEmpty() || !ConnectJson.mayWrap(bytes, from, end)) {
      return null;
    }
    for (byte[] start : sound) {
      if (Arrays.equals(start, 0, start.length, bytes, from, Math.min(end, from + start.length))) {
        return null;
      }
    }
    Envelope members =
        JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end).envelope();
    JsonValue schema = members == null || !members.isConnects() ? null : members.field("schema");
    if (schema == null
        || schema.isNull()
        || schema.end - schema.from > ConnectJson.MAX_SCHEMA_BYTES) {
      return null;
    }
    String reason = judge(ConnectJson.rowOf(schema.tree(), rules));
    if (reason == null && schema.end - from <= ConnectJson.MAX_SCHEMA_BYTES) {
      if (sound.size() == ConnectJson.MAX_SCHEMAS) {
        sound.removeLast();
      }
      sound.addFirst(Arrays.copyOfRange(bytes, from, schema.end));
    }
    return reason;
  }

  private @Nullable String judge(JsonNode row) {
    BitSet filled = new BitSet();
    List<String> spare = new ArrayList<>();
    for (JsonNode field : row.path("fields")) {
      String name = field.path("field").asString("");
      int column = names.find(name).column();
      if (column >= 0) {
        filled.set(column);
      } else if (!name.startsWith("__")) {
        spare.add(name);
      }
    }
    List<String> lacking =
        needed.stream().filter(i -> !filled.get(i)).mapToObj(i -> columns.get(i).name()).toList();
    // What fills no column is no row, or is the row of a source that takes the wrapper's own
    // fields.
    return lacking.isEmpty() || spare.isEmpty() || filled.isEmpty()
        ? null
        : ("has a schema that lacks \"%s\", and has a field %s without a column. If that has taken its place,"
                + " add a column for it, and have the views read both. To go on with NULL for what is lacking, %s")
            .formatted(
                String.join("\", \"", lacking),
                Wrappers.quoted(spare.getLast()),
                rules.missingFields().wayOnWithout(lacking));
  }
}
