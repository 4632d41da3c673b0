package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.ReadFields;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Stops a reader where a schema of Kafka Connect's looks as if a field had been renamed: it lacks
 * one that a view reads, beside one that nothing takes. No registry tells what came before.
 */
final class ConnectFields {
  private final List<Column> columns;
  private final ColumnNames names;
  private final DecodingRules rules;
  private final ReadFields read;

  /** The columns that the source was created with, outside its key. */
  private final List<String> original;

  /** How the last events began that had no such schema, up to its end. The newest first. */
  private final Deque<byte[]> sound = new ArrayDeque<>();

  /** A column that was added later may be waiting for its field, and a key is in the record's. */
  ConnectFields(
      List<Column> columns, WantedColumns wanted, ColumnNames names, DecodingRules rules) {
    this.columns = columns;
    this.names = names;
    this.rules = rules;
    read = new ReadFields(columns, wanted.fields(), rules.missingFields());
    original =
        columns.stream()
            .limit(names.firstAdded())
            .map(Column::name)
            .filter(name -> !rules.keyColumns().contains(name))
            .toList();
  }

  /** Returns why the source must stop before an event, or else null. */
  @Nullable String reasonToStop(byte[] bytes, int from, int end) {
    if (read.columns().isEmpty() || !ConnectJson.mayWrap(bytes, from, end)) {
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
    JsonNode event = schema.tree();
    JsonNode row = ConnectJson.rowOf(event, rules);
    String reason = rules.debezium() && row.equals(event) ? null : judge(row);
    if (reason == null && schema.end - from <= ConnectJson.MAX_SCHEMA_BYTES) {
      if (sound.size() == ConnectJson.MAX_SCHEMAS) {
        sound.removeLast();
      }
      sound.addFirst(Arrays.copyOfRange(bytes, from, schema.end));
    }
    return reason;
  }

  private @Nullable String judge(JsonNode row) {
    Set<String> filled = new HashSet<>();
    List<String> spare = new ArrayList<>();
    List<String> inner = new ArrayList<>();
    new ConnectContents(row)
        .fields()
        .forEach((name, contents) -> {
          int column = names.find(name).column();
          if (column >= 0) {
            filled.add(columns.get(column).name());
            inner.addAll(read.lackedInside(columns.get(column).name(), contents));
          } else if (!name.startsWith("__")) {
            spare.add(Wrappers.quoted(name));
          }
        });
    List<String> lacking =
        original.stream()
            .filter(column -> read.columns().contains(column) && !filled.contains(column))
            .toList();
    if (!lacking.isEmpty() && !spare.isEmpty() && !(filled.isEmpty() && isRejected(row))) {
      return describe(
          lacking,
          "has no column for %s. If one of those has taken its place, first add a column for it, and have the views read both"
              .formatted(String.join(", ", spare)));
    }
    return inner.isEmpty()
        ? null
        : describe(
            inner,
            "has a field there that no view reads. If that has taken its place, first have the views read both");
  }

  /** An event that fills no column is no row, unless it leaves out a source's only one. */
  private boolean isRejected(JsonNode row) {
    return original.size() > 1
        || row.findValues("field").stream()
            .anyMatch(name -> names.find(name.asString("")).column() >= 0);
  }

  private String describe(List<String> lacking, String sign) {
    return "has a schema that lacks \"%s\", and %s. Either way, to go on with NULL for what is lacking, %s"
        .formatted(
            String.join("\", \"", lacking), sign, rules.missingFields().wayOnWithout(lacking));
  }
}
