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
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks for what flattening may have lost, in the rows that a field or a header shows to be
 * Debezium's. Such a sign stops a source. Only in {@link BareRows} does it change how a value is
 * read.
 */
public final class FlattenedEvents {
  public static final String OPERATION_FIELD = "__op";

  /** Debezium names its kind of database there, in its later releases. */
  public static final String CONNECTOR_HEADER = "__debezium.context.connectorName";

  /** It has the same value until Debezium restarts, from its release 3.4 on. */
  public static final String RUN_HEADER = "__debezium.context.runId";

  static final String POSTGRES = "postgresql";

  private static final String CONNECTOR_FIELD = "__connector";
  private static final String SNAPSHOT_FIELD = "__snapshot";
  private static final String MONGO_POSITION_FIELD = "__ord";
  private static final String MONGO = "mongodb";
  private static final String LOST_OF_MONGO =
      "it may have only the changed fields of its document, and an id that another document shares: send whole change events and read them with envelope = 'debezium'";
  private static final String LOST_POSITION =
      "nothing tells a change that is sent again from a new one: list op, ts_ms, source.ts_ms, source.snapshot and the position, such as lsn and txId, in the transformation's add.fields";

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

  private final DecodingRules rules;
  private final UnsentArrays arrays;
  private final ConnectJson connect;

  public FlattenedEvents(List<Column> columns, DecodingRules rules) {
    this.rules = rules;
    arrays = new UnsentArrays(columns, rules);
    connect = new ConnectJson(columns, rules);
  }

  /** Returns whether an event with these arrays, or with no schema, may stop the source. */
  public boolean mayStop(@Nullable ArrayFields inSchema) {
    boolean stopsAtNull = rules.onNullArray() == OnDoubt.STOP;
    return !rules.acceptsFlattened()
        || (inSchema == null
            ? stopsAtNull || rules.onDefault() != OnDoubt.ACCEPT
            : stopsAtNull && arrays.mayOccur(inSchema));
  }

  /** Returns why the source must stop before an event, or else null. */
  public @Nullable String reasonToStop(
      byte[] bytes,
      int from,
      int end,
      ChangeEvents.Context context,
      ChangeHeaders headers,
      BooleanSupplier hasPosition) {
    Envelope members = mayStop(context.arrays()) ? eventAt(bytes, from, end).envelope() : null;
    Envelope row = members == null ? null : members.unwrapped();
    // A whole change event is rejected, with the advice to read it as one.
    if (members == null || row == null || isEnvelope(row)) {
      return null;
    }
    if (isDebeziums(row, headers)) {
      boolean isOfMongo = isOfMongo(row, headers);
      if (!rules.acceptsFlattened() && (isOfMongo || !hasPosition.getAsBoolean())) {
        return "is a change that Debezium has flattened, so %s. Or, to take such events as they come, %s"
            .formatted(
                isOfMongo ? LOST_OF_MONGO : LOST_POSITION,
                rules.accepting(DecodingRules.ON_FLATTENED));
      }
      boolean hasSchema = context.arrays() != null || hasSchema(members);
      if (rules.onDefault() != OnDoubt.ACCEPT && !hasSchema && !isOfMongo && !isDelete(row)) {
        return OnDoubt.reasonToStop(rules.whyDefaultsAreHidden());
      }
    }
    String doubt = doubtThatCallsFor(OnDoubt.STOP, bytes, from, end, context, headers);
    return doubt == null ? null : OnDoubt.reasonToStop(doubt);
  }

  /** Returns a doubt about a null which the options answer in this way, or else null. */
  public @Nullable String doubtThatCallsFor(
      OnDoubt answer,
      byte[] bytes,
      int from,
      int end,
      ChangeEvents.Context context,
      ChangeHeaders headers) {
    UnsentArrays.Change change =
        rules.onNullArray() == answer ? changeAt(bytes, from, end, context, headers) : null;
    return change == null ? null : arrays.doubtAbout(change);
  }

  /** Returns the types for which a null in an event may stand for a value. */
  public UnsentValues unsentValues(
      byte[] bytes, int from, int end, ChangeEvents.Context context, ChangeHeaders headers) {
    UnsentArrays.Change change = changeAt(bytes, from, end, context, headers);
    return change == null ? UnsentValues.NONE : arrays.leftOutBy(change);
  }

  /** Returns null if the event can be no change of PostgreSQL's. */
  private UnsentArrays.@Nullable Change changeAt(
      byte[] bytes, int from, int end, ChangeEvents.Context context, ChangeHeaders headers) {
    JsonValue event = eventAt(bytes, from, end);
    Envelope members = event.envelope();
    Envelope row = members == null ? null : members.unwrapped();
    if (members == null || row == null || isDelete(row) || !mayBeOfPostgres(row, headers)) {
      return null;
    }
    boolean isCaptured = context.changesKey() || isDebeziums(row, headers);
    boolean mayBeUpdate = context.changesKey() || mayBeUpdate(row, headers, isCaptured);
    if (!isCaptured && !mayBeUpdate) {
      return null;
    }
    try {
      JsonValue after = members.isConnects() ? connect.unwrap(members) : event;
      ArrayFields inSchema = members.isConnects() ? connect.arrays() : context.arrays();
      return new UnsentArrays.Change(JsonValue.NULL, after, inSchema, mayBeUpdate, isCaptured);
    } catch (UnreadableEvent _) {
      // It is rejected when it is added.
      return null;
    }
  }

  /** Returns whether an event has a header or a field that only Debezium adds. */
  public static boolean isDebeziums(byte[] bytes, int from, int end, ChangeHeaders headers) {
    Envelope members = eventAt(bytes, from, end).envelope();
    Envelope row = members == null ? null : members.unwrapped();
    return row != null && isDebeziums(row, headers);
  }

  /**
   * Returns whether a record's connector sends a change twice only after a restart. MongoDB's
   * resumes at a token, while a binary log's reads its transaction again when it reconnects.
   */
  public static boolean repeatsOnlyAfterRestart(ChangeHeaders headers) {
    return valueOf(headers.connector).text().equals(MONGO);
  }

  /** Other producers mark their deletes in Debezium's way too. */
  static boolean isDebeziums(Envelope row, ChangeHeaders headers) {
    return headers.connector != null
        || headers.operation != null
        || ADDED_FIELDS.stream()
            .anyMatch(name -> !name.equals(Wrappers.DELETED_FIELD) && !row.field(name).isNull());
  }

  /** Returns whether an event lies in Kafka Connect's wrapper, and that names its types. */
  public static boolean hasSchema(byte[] bytes, int from, int end) {
    Envelope members = eventAt(bytes, from, end).envelope();
    return members != null && hasSchema(members);
  }

  static boolean hasSchema(Envelope members) {
    return members.isConnects() && members.field("schema").startsWith('{');
  }

  static JsonValue eventAt(byte[] bytes, int from, int end) {
    return JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end);
  }

  static boolean isEnvelope(Envelope row) {
    return !row.field("op").isNull()
        && (row.field("after").startsWith('{') || row.field("source").startsWith('{'));
  }

  static boolean isDelete(Envelope row) {
    return row.field(Wrappers.DELETED_FIELD).text().equals("true");
  }

  private static boolean mayBeUpdate(Envelope row, ChangeHeaders headers, boolean isCaptured) {
    JsonValue inHeader = valueOf(headers.operation);
    if (!inHeader.isNull() || !row.field(OPERATION_FIELD).isNull()) {
      return inHeader.text().equals("u") || row.field(OPERATION_FIELD).text().equals("u");
    }
    return !row.field(SNAPSHOT_FIELD).text().equals("true")
        && (isCaptured || !row.field(Wrappers.DELETED_FIELD).isNull());
  }

  private static boolean mayBeOfPostgres(Envelope row, ChangeHeaders headers) {
    JsonValue connector = connectorOf(row, headers);
    return connector.isNull() ? !isOfMongo(row, headers) : connector.text().equals(POSTGRES);
  }

  static boolean isOfMongo(Envelope row, ChangeHeaders headers) {
    JsonValue connector = connectorOf(row, headers);
    return connector.isNull()
        ? !row.field(MONGO_POSITION_FIELD).isNull()
        : connector.text().equals(MONGO);
  }

  private static JsonValue connectorOf(Envelope row, ChangeHeaders headers) {
    return headers.connector == null ? row.field(CONNECTOR_FIELD) : valueOf(headers.connector);
  }

  private static JsonValue valueOf(@Nullable ByteBuffer header) {
    return header == null ? JsonValue.NULL : FlattenedPosition.headerValue(header.duplicate());
  }
}
