package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.Ambiguities;
import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.json.FlattenedEvents.ChangeHeaders;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.types.Column;
import io.tidemark.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the intervals and decimals of rows that Debezium has flattened and sent without a schema as
 * those of its whole events are read. As plain JSON they would give other values.
 */
public final class BareRows {
  private final ConnectJson connect;
  private final Ambiguities doubts;
  private final boolean hasIntervals;
  private final boolean decimalsAreText;
  private final StringSigns decimals;

  public BareRows(List<Column> columns, ValueParser values, Ambiguities doubts) {
    this.doubts = doubts;
    decimalsAreText = values.decimalsAreText();
    hasIntervals = columns.stream().anyMatch(BareRows::takesIntervals);
    decimals = new StringSigns(columns.stream().filter(DecodingRules::takesNumbers).toList());
    connect =
        new ConnectJson(
            columns.stream()
                .map(column ->
                    takesIntervals(column) || DecodingRules.takesNumbers(column)
                        ? column
                        : new Column(column.name(), SqlType.TEXT))
                .toList(),
            values.rules().withAmbiguities(doubts));
  }

  private static boolean takesIntervals(Column column) {
    return DecodingRules.kindOf(column.type()) == SqlType.Kind.INTERVAL;
  }

  /** Returns false if a value, whose record's headers follow it, surely can be read as it is. */
  public boolean mayLieIn(byte[] bytes, int from, int end, int endOfHeaders) {
    return mayHaveSigns(bytes, from, endOfHeaders)
        && (hasIntervals || (!decimalsAreText && decimals.mayHoldJson(bytes, from, end)));
  }

  /** Returns false if that holds for each of some records. */
  public boolean mayHaveSigns(byte[] bytes, int from, int end) {
    return (hasIntervals || !decimalsAreText) && HiddenDefaults.haveSigns(bytes, from, end);
  }

  /** Returns why the source must stop before an event, or else null. */
  public @Nullable String reasonToStop(byte[] bytes, int from, int end, ChangeHeaders headers) {
    doubts.begin(_ -> true, false);
    try {
      var _ = spelled(bytes, from, end, headers, false);
      return null;
    } catch (UnreadableEvent _) {
      return doubts.reasonToStop();
    }
  }

  /** An event as plain JSON. It lasts until the next call. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Spelled(byte[] bytes, int from, int end) {}

  /** Returns null if an event is to be read as it is. */
  public @Nullable Spelled spelled(
      byte[] bytes, int from, int end, ChangeHeaders headers, boolean wasCounted)
      throws UnreadableEvent {
    JsonValue event = FlattenedEvents.eventAt(bytes, from, end);
    Envelope row = event.envelope();
    if (row == null
        || row.isConnects()
        || FlattenedEvents.isEnvelope(row)
        || !FlattenedEvents.isDebeziums(row, headers)
        || FlattenedEvents.isOfMongo(row, headers)) {
      return null;
    }
    // Only the key of a delete is real.
    boolean isExcused = wasCounted || FlattenedEvents.isDelete(row);
    try {
      JsonValue plain = connect.withoutSchema(event, decimalsAreText || isExcused);
      return new Spelled(plain.bytes, plain.from, plain.end);
    } catch (UnreadableEvent e) {
      if (isExcused) {
        return null;
      }
      throw e;
    }
  }
}
