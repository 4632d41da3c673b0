package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.plan.UnsentValues;
import io.tidemark.types.Column;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for {@link UnsentArrays} in the rows that a field or a header shows to be Debezium's
 * updates.
 */
public final class FlattenedUpdates {
  public static final String OPERATION_FIELD = "__op";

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
      @Nullable ByteBuffer operationHeader) {
    ArrayFields inAvro = context.arrays();
    boolean changesKey = context.changesKey();
    if (onNullArray != answer
        || !(arrays.mayOccur(inAvro) || ConnectJson.mayWrap(bytes, from, end))) {
      return null;
    }
    JsonValue event = JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end);
    Envelope members = event.envelope();
    if (members == null || !(changesKey || isUpdate(members, operationHeader))) {
      return null;
    }
    try {
      return members.isConnects()
          ? arrays.doubtAbout(JsonValue.NULL, connect.unwrap(members), connect.arrays(), changesKey)
          : arrays.doubtAbout(JsonValue.NULL, event, inAvro, changesKey);
    } catch (UnreadableEvent _) {
      // It is rejected when it is added.
      return null;
    }
  }

  /** Returns the types for which a null in an event may stand for a value. */
  public UnsentValues unsentValues(
      byte[] bytes, int from, int end, boolean changesKey, @Nullable ByteBuffer operationHeader) {
    Envelope members =
        JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end).envelope();
    return members != null && (changesKey || isUpdate(members, operationHeader))
        ? arrays.withoutOldRow()
        : UnsentValues.NONE;
  }

  private static boolean isUpdate(Envelope event, @Nullable ByteBuffer operationHeader) {
    if (operationHeader != null
        && FlattenedPosition.headerValue(operationHeader).text().equals("u")) {
      return true;
    }
    Envelope row = event.isConnects() ? event.field("payload").envelope() : event;
    return row != null && row.field(OPERATION_FIELD).text().equals("u");
  }
}
