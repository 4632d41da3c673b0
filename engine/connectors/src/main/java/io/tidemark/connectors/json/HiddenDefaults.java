package io.tidemark.connectors.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.FlattenedEvents.ChangeHeaders;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.types.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a source that only appends at Debezium's rows that have no schema, since Kafka Connect may
 * have put defaults for their NULLs. Upsert sources do that in {@link FlattenedEvents} and {@link
 * ChangeEvents}.
 */
public final class HiddenDefaults {
  private static final long ONES = 0x0101010101010101L;
  private static final long UNDERSCORES = ONES * '_';
  private static final List<byte[]> SIGNS =
      Stream.concat(
              FlattenedEvents.ADDED_FIELDS.stream(), Stream.of(FlattenedEvents.CONNECTOR_HEADER))
          .filter(name -> !name.equals(Wrappers.DELETED_FIELD))
          .map(name -> name.getBytes(US_ASCII))
          .toList();

  private final DecodingRules rules;

  /** Whether a column takes the new row of a whole change event. */
  private final boolean takesAfter;

  public HiddenDefaults(List<Column> columns, DecodingRules rules) {
    this.rules = rules;
    int after = new ColumnNames(columns, rules).find("after").column();
    takesAfter =
        after >= 0
            && switch (columns.get(after).type().kind()) {
              case JSON, JSONB, TEXT, VARCHAR -> true;
              default -> false;
            };
  }

  /** Returns false if some records' values and headers surely have no reason to stop. */
  public boolean mayLieIn(byte[] bytes, int from, int end) {
    return takesAfter || haveSigns(bytes, from, end);
  }

  /** Returns false if some records surely have none of Debezium's fields and headers. */
  static boolean haveSigns(byte[] bytes, int from, int end) {
    return mayHaveUnderscores(bytes, from, end) && hasSign(bytes, from, end);
  }

  /** The loop has no branch, so that the compiler makes vector instructions of it. */
  private static boolean mayHaveUnderscores(byte[] bytes, int from, int end) {
    if (end > bytes.length - Long.BYTES) {
      return true;
    }
    long found = 0;
    for (int at = from; at < end; at += Long.BYTES) {
      long others =
          (ByteTests.within(bytes, at) ^ UNDERSCORES)
              | (ByteTests.within(bytes, at + 1) ^ UNDERSCORES);
      found |= (others - ONES) & ~others;
    }
    return (found & ByteTests.TOP_BITS) != 0;
  }

  private static boolean hasSign(byte[] bytes, int from, int end) {
    for (int at = from; at < end - 1; at++) {
      if (bytes[at] == '_' && bytes[at + 1] == '_') {
        for (byte[] sign : SIGNS) {
          if (Arrays.equals(sign, 0, sign.length, bytes, at, Math.min(end, at + sign.length))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns why the source must stop before an event, or else null. */
  public @Nullable String reasonToStop(byte[] bytes, int from, int end, ChangeHeaders headers) {
    Envelope members = FlattenedEvents.eventAt(bytes, from, end).envelope();
    Envelope row = members == null ? null : members.unwrapped();
    if (members == null || row == null || FlattenedEvents.hasSchema(members)) {
      return null;
    }
    boolean isCaptured =
        FlattenedEvents.isEnvelope(row)
            ? takesAfter && row.field("after").startsWith('{') && namesConnector(row)
            : FlattenedEvents.isDebeziums(row, headers) && !FlattenedEvents.isOfMongo(row, headers);
    return isCaptured ? OnDoubt.reasonToStop(rules.whyDefaultsAreHidden()) : null;
  }

  private static boolean namesConnector(Envelope event) {
    boolean[] found = {false};
    event
        .field("source")
        .forEachField((name, value) -> found[0] |= name.equals("connector") && !value.isNull());
    return found[0];
  }
}
