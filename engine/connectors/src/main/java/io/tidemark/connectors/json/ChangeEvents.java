package io.tidemark.connectors.json;

import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.ChangePosition;
import io.tidemark.plan.UnsentValues;
import io.tidemark.types.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens Debezium's change events, one at a time, with or without Kafka Connect's wrapper. */
public final class ChangeEvents {
  private final ConnectJson connect;
  private final MongoDocuments mongo;
  private final UnsentArrays arrays;
  private final boolean decimalsAreText;
  private final boolean spelled;
  private final boolean stopsAtTruncate;
  private boolean truncates;
  private JsonValue before = JsonValue.NULL;
  private JsonValue after = JsonValue.NULL;
  private boolean typed;
  private boolean updates;
  private boolean isDocument;
  private @Nullable String ambiguity;
  private final ChangePositions positions = new ChangePositions();
  private @Nullable ChangePosition position;

  /** Events are {@code spelled} if their values were already rewritten by an Avro schema. */
  public ChangeEvents(
      List<Column> columns, ValueParser values, boolean spelled, boolean stopsAtTruncate) {
    decimalsAreText = values.decimalsAreText();
    this.stopsAtTruncate = stopsAtTruncate;
    connect = new ConnectJson(columns, values.rules());
    mongo = new MongoDocuments(columns, values.rules());
    arrays = new UnsentArrays(columns, values.rules());
    this.spelled = spelled;
  }

  /** Returns whether the source must stop at an event, because it empties the table. */
  public boolean stopsAt(byte[] bytes, int from, int end) {
    // Most events are spared a second reading by their lack of the string "t".
    for (int at = from + 2; stopsAtTruncate && at < end; at++) {
      if (bytes[at - 1] == 't' && bytes[at] == '"' && bytes[at - 2] == '"') {
        try {
          return !open(bytes, from, end) && truncates;
        } catch (UnreadableEvent e) {
          return truncates;
        }
      }
    }
    return false;
  }

  /** Moves to an event, and returns whether it deletes its row. */
  public boolean open(byte[] bytes, int from, int end) throws UnreadableEvent {
    truncates = false;
    position = null;
    JsonValue event = JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end);
    Envelope members = event.envelope();
    typed = spelled;
    ambiguity = null;
    if (members != null && members.isConnects()) {
      typed |= members.field("schema").startsWith('{');
      event = connect.unwrap(members);
      ambiguity = connect.ambiguity();
      members = event.envelope();
    }
    before = JsonValue.NULL;
    after = JsonValue.NULL;
    if (event.isNull()) {
      return true;
    } else if (members == null) {
      throw new UnreadableEvent(
          RegistryHeader.starts(bytes, from, end)
              ? JsonDecoder.NOT_JSON_AFTER_HEADER
              : "the event is not a JSON object");
    }
    before = members.field("before");
    after = members.field("after");
    String op = members.field("op").text();
    updates = op.equals("u");
    truncates = op.equals("t");
    isDocument = before.startsWith('"') || after.startsWith('"');
    if (isDocument) {
      typed = true;
      before = mongo.rowOf(before);
      after = mongo.rowOf(after);
    }
    position = positions.of(members.field("source"), op.equals("r"));
    return switch (op) {
      case "c", "r", "u" -> {
        if (!after.startsWith('{')) {
          throw new UnreadableEvent(
              "the change event has no object under \"after\": for MongoDB, set Debezium's capture.mode to change_streams_update_full");
        }
        yield false;
      }
      case "d" -> true;
      case "t" ->
          throw new UnreadableEvent(
              "the table was truncated, and its rows remain since on_truncate = 'ignore'");
      case "null" ->
          throw new UnreadableEvent(
              "the event has no \"op\", as Debezium's have: read plain rows with envelope ="
                  + " 'upsert'");
      default ->
          throw new UnreadableEvent("the operation " + Wrappers.quoted(op) + " changes no row");
    };
  }

  /** Adds the new row of an event that is no delete. Returns null, or why it cannot be read. */
  public @Nullable String addAfter(JsonDecoder rows) throws UnreadableEvent {
    if (ambiguity != null) {
      return ambiguity;
    } else if (updates && !isDocument) {
      arrays.checkUpdate(before, after);
    }
    JsonValue row = plain(after);
    return rows.addUnwrapped(row.bytes, row.from, row.end);
  }

  /** Returns where the change lies in its database's log, if the event says so. */
  public @Nullable ChangePosition position() {
    return position;
  }

  /** Returns the types for which a null in the new row may stand for a value. */
  public UnsentValues unsentValues() {
    return updates && !isDocument ? arrays.inUpdate(before, after) : UnsentValues.NONE;
  }

  public boolean isUpdate() {
    return updates;
  }

  public boolean hasBefore() {
    return before.startsWith('{');
  }

  /** Adds the key of the old row. Returns null, or why it cannot be read. */
  public @Nullable String addKeyBefore(KeyDecoder keys) {
    return keys.addFromRow(before, typed);
  }

  /** Adds the key of the old row, or of the new one if there is no old one. */
  public @Nullable String addKeyOfChangedRow(KeyDecoder keys) {
    return keys.addFromRow(hasBefore() ? before : after, typed);
  }

  private JsonValue plain(JsonValue row) throws UnreadableEvent {
    return typed ? row : connect.withoutSchema(row, decimalsAreText);
  }
}
