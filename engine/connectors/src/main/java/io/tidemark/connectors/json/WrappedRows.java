package io.tidemark.connectors.json;

import io.tidemark.connectors.decoding.DecodingRules;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.JsonValue.Envelope;
import io.tidemark.types.Column;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes plain rows out of Kafka Connect's wrapper, unless its schema casts doubt on a value. */
final class WrappedRows {
  static final List<String> PARTS = List.of("schema", "payload");

  private final List<Column> columns;
  private final DecodingRules rules;
  private final ColumnNames names;

  /** Only a source with a key has deletes. */
  private final boolean hasKey;

  /** The row's columns that a wrapper's own fields would fill, and its other columns. */
  private final BitSet namesakes = new BitSet();

  private final BitSet others = new BitSet();

  /** Made on first use, since most sources see no wrapper. */
  private @Nullable ConnectJson connect;

  WrappedRows(List<Column> columns, DecodingRules rules, ColumnNames names, boolean hasKey) {
    this.columns = columns;
    this.rules = rules;
    this.names = names;
    this.hasKey = hasKey;
    PARTS.forEach(name -> noteColumn(name, namesakes));
    columns.forEach(column -> noteColumn(column.name(), others));
    others.andNot(namesakes);
  }

  private void noteColumn(String field, BitSet found) {
    ColumnNames.Match match = names.find(field);
    if (match.column() >= 0
        && !names.isAdded(match.column())
        && (match.signs() & Wrappers.ROW) != 0) {
      found.set(match.column());
    }
  }

  /** Returns an object's members if it is a wrapper to be opened, and null if it is the row. */
  @Nullable Envelope wrapperIn(byte[] bytes, int from, int end, boolean hasColumn) {
    if (hasColumn && (namesakes.isEmpty() || !ConnectJson.mayWrap(bytes, from, end))) {
      return null;
    }
    Envelope members = JsonValue.ofEvent(bytes, from, end).envelope();
    return members != null && members.isConnects() && (!hasColumn || holdsRow(members))
        ? members
        : null;
  }

  /** A source may have been made for the wrapper's own fields, so the row must show otherwise. */
  private boolean holdsRow(Envelope wrapper) {
    JsonValue schema = wrapper.field("schema");
    if (!schema.isNull() && !isStruct(schema)) {
      return false;
    }
    JsonValue payload = wrapper.field("payload");
    BitSet inside = new BitSet();
    boolean mayBeRowOfNulls = schema.isNull() && namesakes.cardinality() == PARTS.size();
    boolean[] deletes = {hasKey && payload.isNull() && !mayBeRowOfNulls};
    payload.forEachField((name, value) -> {
      noteColumn(name, inside);
      if ((names.find(name).signs() & Wrappers.MAY_DELETE) != 0) {
        deletes[0] = value.text().equals("true");
      }
    });
    boolean opensNamesakes = rules.opensNamesakes() && !schema.isNull();
    // A delete has no fields to show, so it is opened wherever a row could be.
    return deletes[0]
        ? opensNamesakes || !others.isEmpty()
        : inside.intersects(others) || (opensNamesakes && namesakes.stream().allMatch(inside::get));
  }

  private static boolean isStruct(JsonValue schema) {
    boolean[] isStruct = {false};
    schema.forEachField(
        (name, value) -> isStruct[0] |= name.equals("type") && value.text().equals("struct"));
    return isStruct[0];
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
