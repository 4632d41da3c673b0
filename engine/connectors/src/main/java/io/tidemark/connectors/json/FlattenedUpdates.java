package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.source.UnsentValues;
import io.tidemark.types.Column;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for {@link UnsentArrays} in the rows that a field or a header shows to be Debezium's,
 * unless it also shows that they are no updates.
 */
public final class FlattenedUpdates {
  public static final String OPERATION_FIELD = "__op";

  /** Debezium names its kind of database there, in its later releases. */
  public static final String CONNECTOR_HEADER = "__debezium.context.connectorName";

  private static final String CONNECTOR_FIELD = "__connector";
  private static final String SNAPSHOT_FIELD = "__snapshot";
  private static final String MONGO_POSITION_FIELD = "__ord";
  private static final String MONGO = "mongodb";

  /** Those that Debezium may add to a row, and that no other producer is likely to. */
  static final Set<String> ADDED_FIELDS =
      Set.of(
          OPERATION_FIELD,
          Wrappers.DELETED_FIELD,
          "__lsn",
          "__source_lsn",
          "__source_ts_ms",
          "__ts_ms",
          "__table",
          MONGO_POSITION_FIELD,
          CONNECTOR_FIELD,
          SNAPSHOT_FIELD);

  /** The values of a record's {@link #OPERATION_FIELD} and {@link #CONNECTOR_HEADER}. */
  public record ChangeHeaders(@Nullable ByteBuffer operation, @Nullable ByteBuffer connector) {}

  private final OnDoubt onNullArray;
  private final UnsentArrays arrays;
  private final ConnectJson connect;

  public FlattenedUpdates(List<Column> columns, DecodingRules rules) {
    onNullArray = rules.onNullArray();
    arrays = new UnsentArrays(columns, rules);
    connect = new ConnectJson(columns, rules);
  }

  /** Returns whether a null may stop the source, in a row with these arrays. */
  public boolean mayStopAtNull(ArrayFields inSchema) {
    return onNullArray == OnDoubt.STOP && arrays.mayOccur(inSchema);
  }

  /** Returns a doubt about an event which the options answer in this way, or else null. */
  public @Nullable String doubtThatCallsFor(
      OnDoubt answer,
      byte[] bytes,
      int from,
      int end,
      ChangeEvents.Context context,
      ChangeHeaders headers) {
    ArrayFields inAvro = context.arrays();
    boolean changesKey = context.changesKey();
    if (onNullArray != answer
        || !(arrays.mayOccur(inAvro) || ConnectJson.mayWrap(bytes, from, end))) {
      return null;
    }
    JsonValue event = JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end);
    Envelope members = event.envelope();
    if (members == null || !(changesKey || mayBeUpdate(members, headers))) {
      return null;
    }
    try {
      String doubt =
          members.isConnects()
              ? arrays.doubtAbout(
                  JsonValue.NULL, connect.unwrap(members), connect.arrays(), changesKey)
              : arrays.doubtAbout(JsonValue.NULL, event, inAvro, changesKey);
      return doubt == null || changesKey || hasOperation(members, headers)
          ? doubt
          : doubt
              + ". This row may also be an insert, which op in the transformation's add.fields would show";
    } catch (UnreadableEvent _) {
      // It is rejected when it is added.
      return null;
    }
  }

  /** Returns the types for which a null in an event may stand for a value. */
  public UnsentValues unsentValues(
      byte[] bytes, int from, int end, boolean changesKey, ChangeHeaders headers) {
    Envelope members =
        JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end).envelope();
    return members != null && (changesKey || mayBeUpdate(members, headers))
        ? arrays.withoutOldRow()
        : UnsentValues.NONE;
  }

  private static boolean mayBeUpdate(Envelope event, ChangeHeaders headers) {
    Envelope row = event.unwrapped();
    if (row == null || isOfMongo(row, headers)) {
      return false;
    }
    if (hasOperation(event, headers)) {
      return valueOf(headers.operation).text().equals("u")
          || row.field(OPERATION_FIELD).text().equals("u");
    }
    JsonValue connector = connectorOf(row, headers);
    return !row.field(Wrappers.DELETED_FIELD).text().equals("true")
        && !row.field(SNAPSHOT_FIELD).text().equals("true")
        && (connector.isNull()
            ? ADDED_FIELDS.stream().anyMatch(name -> !row.field(name).isNull())
            : connector.text().equals("postgresql"));
  }

  private static boolean isOfMongo(Envelope row, ChangeHeaders headers) {
    JsonValue connector = connectorOf(row, headers);
    return connector.isNull()
        ? !row.field(MONGO_POSITION_FIELD).isNull()
        : connector.text().equals(MONGO);
  }

  private static JsonValue connectorOf(Envelope row, ChangeHeaders headers) {
    return headers.connector == null ? row.field(CONNECTOR_FIELD) : valueOf(headers.connector);
  }

  private static boolean hasOperation(Envelope event, ChangeHeaders headers) {
    Envelope row = event.unwrapped();
    return !valueOf(headers.operation).isNull()
        || (row != null && !row.field(OPERATION_FIELD).isNull());
  }

  private static JsonValue valueOf(@Nullable ByteBuffer header) {
    return header == null ? JsonValue.NULL : FlattenedPosition.headerValue(header.duplicate());
  }
}
