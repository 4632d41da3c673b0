package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.types.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes plain rows out of Kafka Connect's wrapper, unless its schema casts doubt on a value. */
final class WrappedRows {
  private final List<Column> columns;
  private final DecodingRules rules;

  /** Made on first use, since most sources see no wrapper. */
  private @Nullable ConnectJson connect;

  WrappedRows(List<Column> columns, DecodingRules rules) {
    this.columns = columns;
    this.rules = rules;
  }

  /** Returns a wrapper's row. One that the source has counted before is not doubted. */
  JsonValue rowOf(Envelope wrapper, boolean wasCounted) throws UnreadableEvent {
    JsonValue row = connect().unwrap(wrapper);
    String doubt = connect().ambiguity();
    if (doubt == null && rules.onDefault() == OnDoubt.REJECT) {
      doubt = connect().doubtedDefault();
    }
    if (doubt != null && !wasCounted && !isDelete(row)) {
      throw new UnreadableEvent(doubt);
    }
    return row;
  }

  /** Returns why the source must stop before an event that is a wrapper, or else null. */
  @Nullable String reasonToStop(byte[] bytes, int from, int end) {
    if (rules.onDefault() != OnDoubt.STOP || !ConnectJson.mayWrap(bytes, from, end)) {
      return null;
    }
    Envelope members =
        JsonValue.ofEvent(bytes, RegistryHeader.skip(bytes, from, end), end).envelope();
    if (members == null || !members.isConnects()) {
      return null;
    }
    try {
      JsonValue row = connect().unwrap(members);
      String doubt = connect().doubtedDefault();
      return doubt == null || isDelete(row) ? null : OnDoubt.reasonToStop(doubt);
    } catch (UnreadableEvent _) {
      // It is rejected when it is added.
      return null;
    }
  }

  private static boolean isDelete(JsonValue row) {
    return JsonDecoder.isMarkedAsDelete(row.bytes, row.from, row.end);
  }

  private ConnectJson connect() {
    connect = connect != null ? connect : new ConnectJson(columns, rules);
    return connect;
  }
}
