package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.IdType;
import io.tidemark.plan.source.UnsentValues;
import io.tidemark.types.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens Debezium's change events, one at a time, with or without Kafka Connect's wrapper. */
public final class ChangeEvents {
  private final DecodingRules rules;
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

  /** The kind of database that the event names, or JSON's null. */
  private JsonValue connector = JsonValue.NULL;

  private @Nullable String ambiguity;
  private @Nullable String doubtedDefault;
  private @Nullable ArrayFields wrappersArrays;
  private final ChangePositions positions = new ChangePositions();
  private @Nullable ChangePosition position;

  /** Events are {@code spelled} if their values were already rewritten by an Avro schema. */
  public ChangeEvents(
      List<Column> columns, ValueParser values, boolean spelled, boolean stopsAtTruncate) {
    rules = values.rules();
    decimalsAreText = values.decimalsAreText();
    this.stopsAtTruncate = stopsAtTruncate;
    connect = new ConnectJson(columns, values.rules());
    mongo = new MongoDocuments(columns, values.rules());
    arrays = new UnsentArrays(columns, values.rules());
    this.spelled = spelled;
  }

  /**
   * What a record tells of its event beyond the JSON.
   *
   * @param arrays those of its Avro schema, if it has one
   * @param changesKey whether an insert is really an update of the primary key
   */
  public record Context(@Nullable ArrayFields arrays, boolean changesKey) {}

  /** Returns why the source must stop before an event, or else null. */
  public @Nullable String reasonToStop(byte[] bytes, int from, int end, Context context) {
    ArrayFields inAvro = context.arrays;
    boolean mayDoubt =
        inAvro != null
            ? mayStopAtNull(inAvro)
            : rules.onDefault() != OnDoubt.ACCEPT || rules.onNullArray() == OnDoubt.STOP;
    if (!mayDoubt && !(stopsAtTruncate && mayTruncate(bytes, from, end))) {
      return null;
    }
    try {
      String doubt = open(bytes, from, end) ? null : doubtThatCallsFor(OnDoubt.STOP, context);
      return doubt == null ? null : OnDoubt.reasonToStop(doubt);
    } catch (UnreadableEvent _) {
      return truncates && stopsAtTruncate
          ? "says that the table was truncated, which a source cannot follow:"
              + " have Debezium take a new snapshot and create the source again to start just before that,"
              + " or keep its rows with on_truncate = 'ignore'"
          : null;
    }
  }

  /** Returns whether a null may stop the source, in a row with these arrays. */
  public boolean mayStopAtNull(ArrayFields inSchema) {
    return rules.onNullArray() == OnDoubt.STOP && arrays.mayOccur(inSchema);
  }

  /** Most events are spared a second reading by their lack of the string "t". */
  private static boolean mayTruncate(byte[] bytes, int from, int end) {
    for (int at = from + 2; at < end; at++) {
      if (bytes[at - 1] == 't' && bytes[at] == '"' && bytes[at - 2] == '"') {
        return true;
      }
    }
    return false;
  }

  /** Returns a doubt about the new row which the options answer in this way, or else null. */
  private @Nullable String doubtThatCallsFor(OnDoubt answer, Context context) {
    if (rules.onDefault() == answer && doubtedDefault != null) {
      return doubtedDefault;
    }
    // To reject these would be to reject all.
    if (answer == OnDoubt.STOP
        && rules.onDefault() != OnDoubt.ACCEPT
        && !typed
        && !connector.isNull()) {
      return rules.whyDefaultsAreHidden();
    }
    return rules.onNullArray() == answer && mayBeOfPostgres()
        ? arrays.doubtAbout(changeIn(context))
        : null;
  }

  private boolean mayBeOfPostgres() {
    return !isDocument && (connector.isNull() || connector.text().equals(FlattenedEvents.POSTGRES));
  }

  private UnsentArrays.Change changeIn(Context context) {
    return new UnsentArrays.Change(
        before,
        after,
        context.arrays != null ? context.arrays : wrappersArrays,
        updates || context.changesKey,
        true);
  }

  /** Moves to an event, and returns whether it deletes its row. */
  public boolean open(byte[] bytes, int from, int end) throws UnreadableEvent {
    truncates = false;
    mongo.forgetId();
    position = null;
    JsonValue event = JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end);
    Envelope members = event.envelope();
    typed = spelled;
    ambiguity = null;
    doubtedDefault = null;
    wrappersArrays = null;
    if (members != null && members.isConnects()) {
      typed |= members.field("schema").startsWith('{');
      try {
        event = connect.unwrap(members);
      } catch (UnreadableEvent e) {
        Envelope asWritten = members.unwrapped();
        position = asWritten == null ? null : positionOf(asWritten);
        throw e;
      }
      ambiguity = connect.ambiguity();
      doubtedDefault = connect.doubtedDefault();
      wrappersArrays = connect.arrays();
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
    position = positionOf(members);
    connector = JsonValue.NULL;
    members
        .field("source")
        .forEachField((name, value) -> connector = name.equals("connector") ? value : connector);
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
    return switch (op) {
      case "c", "r", "u" -> {
        if (!after.startsWith('{')) {
          throw new UnreadableEvent(
              "the change event has no object under \"after\": " + MongoDocuments.WHY_MISSING);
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
  public @Nullable String addAfter(JsonDecoder rows, Context context, boolean wasCounted)
      throws UnreadableEvent {
    String doubt =
        ambiguity != null || wasCounted ? ambiguity : doubtThatCallsFor(OnDoubt.REJECT, context);
    if (doubt != null) {
      return doubt;
    }
    JsonValue row = plain(after);
    return rows.addUnwrapped(row.bytes, row.from, row.end);
  }

  /** Returns where the change lies in its database's log, even if it could not be opened. */
  public @Nullable ChangePosition position() {
    return position;
  }

  /** Returns the types for which a null in the new row may stand for a value. */
  public UnsentValues unsentValues(Context context) {
    return mayBeOfPostgres() ? arrays.leftOutBy(changeIn(context)) : UnsentValues.NONE;
  }

  public boolean isUpdate() {
    return updates;
  }

  public IdType idType() {
    return mongo.idType();
  }

  public boolean hasBefore() {
    return before.startsWith('{');
  }

  /** Adds the key of the old row. Returns null, or why it cannot be read. */
  public @Nullable String addKeyBefore(KeyDecoder keys) {
    return keys.addFromRow(before, typed);
  }

  /** Does the same for the new row. */
  public @Nullable String addKeyAfter(KeyDecoder keys) {
    return keys.addFromRow(after, typed);
  }

  private JsonValue plain(JsonValue row) throws UnreadableEvent {
    return typed ? row : connect.withoutSchema(row, before, decimalsAreText);
  }

  private @Nullable ChangePosition positionOf(Envelope event) {
    JsonValue op = event.field("op");
    JsonValue row = event.field("after");
    // An update without its row must not pass for a delete at the same position.
    JsonValue content = row.isNull() && !op.text().equals("d") ? op : row;
    return positions.of(
        event.field("source"),
        op.text(),
        content.hash(),
        ChangePositions.microsIn(name -> event.field(name).text()));
  }
}
