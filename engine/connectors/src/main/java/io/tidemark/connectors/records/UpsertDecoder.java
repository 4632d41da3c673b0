package io.tidemark.connectors.records;

import com.google.common.collect.Sets;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.decoding.ArrayFields;
import io.tidemark.connectors.decoding.OnDoubt;
import io.tidemark.connectors.json.BareRows;
import io.tidemark.connectors.json.ChangeEvents;
import io.tidemark.connectors.json.FlattenedEvents;
import io.tidemark.connectors.json.FlattenedPosition;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.connectors.json.KeyDecoder;
import io.tidemark.connectors.json.UnreadableEvent;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.ChangePosition;
import io.tidemark.plan.source.IdType;
import io.tidemark.plan.source.OtherFields;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.plan.source.WantedColumns.Field;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes of each record an event as {@link Upserts} describes. */
final class UpsertDecoder implements RecordDecoder {
  /** Marks the insert with which Debezium ends a change of the primary key. */
  private static final ByteBuffer OLD_KEY_HEADER =
      StandardCharsets.US_ASCII.encode("__debezium.oldkey");

  private static final ByteBuffer OPERATION_HEADER =
      StandardCharsets.US_ASCII.encode(FlattenedEvents.OPERATION_FIELD);

  private static final ByteBuffer CONNECTOR_HEADER =
      StandardCharsets.US_ASCII.encode(FlattenedEvents.CONNECTOR_HEADER);

  private static final ByteBuffer RUN_HEADER =
      StandardCharsets.US_ASCII.encode(FlattenedEvents.RUN_HEADER);

  private final List<Column> columns;
  private final int[] keyColumns;
  private final int addedColumns;
  private final boolean rejectsNulls;
  private final KeyDecoder keys;
  private final JsonDecoder values;
  private final FlattenedEvents flattened;
  private final BareRecords bare;

  /** Null if each value is the row itself. */
  private final @Nullable ChangeEvents changes;

  private final Vector[] positions = Batch.vectorsOf(Upserts.RECORD_TYPES);

  /** Whether the record that is being added has the {@link VerbatimHeader}. */
  private boolean isVerbatim;

  UpsertDecoder(
      List<Column> columns,
      Set<Field> read,
      List<Integer> primaryKey,
      KeyDecoder.Style keyStyle,
      ValueParser parser,
      @Nullable ChangeEvents changes,
      BareRecords bare) {
    this.bare = bare;
    this.columns = columns;
    this.changes = changes;
    keyColumns = primaryKey.stream().mapToInt(Integer::intValue).toArray();
    addedColumns = parser.added().size();
    rejectsNulls = parser.rules().onNullArray() == OnDoubt.REJECT;
    BitSet all = new BitSet();
    all.set(0, columns.size());
    keys = new KeyDecoder(primaryKey.stream().map(columns::get).toList(), true, keyStyle, parser);
    values =
        new JsonDecoder(
            columns,
            new WantedColumns(all, List.of(), Sets.union(WantedColumns.whole(all), read), Set.of()),
            primaryKey,
            parser);
    flattened = new FlattenedEvents(columns, parser.rules());
  }

  @Override
  public @Nullable String reasonToStop(RawRecord record) {
    int end = record.valueStart + record.valueLength;
    if (record.valueLength < 0) {
      return null;
    }
    if (changes != null) {
      String reason = changes.reasonToStop(record.bytes, record.valueStart, end, contextOf(record));
      return reason != null
          ? reason
          : values.whyFieldsHaveGone(record.bytes, record.valueStart, end);
    }
    String reason =
        mayBeFlattened(record)
            ? flattened.reasonToStop(
                record.bytes,
                record.valueStart,
                end,
                contextOf(record),
                headersOf(record),
                () -> flattenedPositionOf(record) != null)
            : null;
    reason = reason != null ? reason : bare.reasonToStop(record);
    return reason != null ? reason : values.reasonToStop(record.bytes, record.valueStart, end);
  }

  private static boolean mayBeFlattened(RawRecord record) {
    return (hasChangeHeader(record) || record.valueHas('_', '_')) && !VerbatimHeader.isOn(record);
  }

  private static boolean hasChangeHeader(RawRecord record) {
    RawRecord inLog = record.inLog();
    return inLog.header(CONNECTOR_HEADER) != null
        || inLog.header(OPERATION_HEADER) != null
        || changesKey(record);
  }

  private @Nullable String whyNullIsRejected(RawRecord record) {
    if (!rejectsNulls || record.wasCounted || !mayBeFlattened(record)) {
      return null;
    }
    return flattened.doubtThatCallsFor(
        OnDoubt.REJECT,
        record.bytes,
        record.valueStart,
        record.valueStart + record.valueLength,
        contextOf(record),
        headersOf(record));
  }

  @Override
  public boolean mayStopAtChange(RawRecord record, ArrayFields arrays, boolean hasAddedFields) {
    return changes == null
        ? (hasAddedFields || hasChangeHeader(record)) && flattened.mayStop(arrays)
        : changes.mayStopAtNull(arrays);
  }

  private static ChangeEvents.Context contextOf(RawRecord record) {
    return new ChangeEvents.Context(record.arrays, changesKey(record));
  }

  static FlattenedEvents.ChangeHeaders headersOf(RawRecord record) {
    return new FlattenedEvents.ChangeHeaders(
        record.inLog().header(OPERATION_HEADER), record.inLog().header(CONNECTOR_HEADER));
  }

  private static boolean changesKey(RawRecord record) {
    return record.inLog().header(OLD_KEY_HEADER) != null;
  }

  @Override
  public void add(int partition, RawRecord record, SourceReader.Sink sink) {
    String reason = add(partition, record);
    if (reason != null) {
      sink.rejected(partition, record.offset, reason, record.copyOfValue());
      addKeyAlone(partition, record);
    }
  }

  @Override
  public void addUnread(int partition, RawRecord record) {
    begin(record);
    addKeyAlone(partition, record);
  }

  private void begin(RawRecord record) {
    isVerbatim = VerbatimHeader.isOn(record);
    keys.takeVerbatim(isVerbatim);
    values.beginUpsert(isVerbatim);
  }

  /** The record may have outdated each row that its key or its value names, so all are told. */
  private void addKeyAlone(int partition, RawRecord record) {
    int first = positions[Upserts.OFFSET].size;
    boolean hasKey = tell(RecordColumns.addKey(record, keys), first, partition, record);
    if (record.valueLength < 0) {
      return;
    } else if (changes == null) {
      var _ =
          tell(
              keys.addFromEvent(record.bytes, record.valueStart, record.valueLength),
              first,
              partition,
              record);
      return;
    }
    try {
      boolean deletes =
          changes.open(record.bytes, record.valueStart, record.valueStart + record.valueLength);
      if (changes.hasBefore() && (deletes || !hasKey)) {
        var _ = tell(changes.addKeyBefore(keys), first, partition, record);
      }
      if (!deletes) {
        var _ = tell(changes.addKeyAfter(keys), first, partition, record);
      }
    } catch (UnreadableEvent _) {
      // Such a value names no row.
    }
  }

  /**
   * Makes an unread event of the key that was just added, unless that is not whole, or one of the
   * record's events since the first has it. Returns whether it did.
   */
  private boolean tell(@Nullable String problem, int first, int partition, RawRecord record) {
    int row = positions[Upserts.OFFSET].size;
    if (!isWhole(problem, row)
        || IntStream.range(first, row).anyMatch(told -> differingKey(told, row) < 0)) {
      keys.keepFirst(row);
      return false;
    }
    values.addNulls();
    for (int position = 0; position < keyColumns.length; position++) {
      Vector inValue = values.column(keyColumns[position]);
      inValue.nulls[row] = false;
      inValue.setFrom(row, keys.column(position), row);
    }
    addPosition(partition, record, false, true);
    return true;
  }

  private boolean isWhole(@Nullable String problem, int row) {
    return problem == null
        && IntStream.range(0, keyColumns.length).noneMatch(key -> keys.column(key).isNull(row));
  }

  /** Returns the first position at which two whole keys differ, or a negative number. */
  private int differingKey(int row, int other) {
    for (int position = 0; position < keyColumns.length; position++) {
      Vector column = keys.column(position);
      if (RowOrder.compareValues(column, row, column, other) != 0) {
        return position;
      }
    }
    return -1;
  }

  /** Adds the record and returns null, or returns why it cannot be read. */
  @Nullable String add(int partition, RawRecord record) {
    int row = positions[Upserts.OFFSET].size;
    begin(record);
    try {
      check(RecordColumns.addKey(record, keys));
      String surplus = keys.surplusField();
      boolean deletes = addValue(record, row);
      for (int position = 0; position < keyColumns.length; position++) {
        check(completeKey(position, row, record.keyLength >= 0));
      }
      if (surplus != null) {
        throw new UnreadableEvent(
            "the record's key also has the field %s, so different keys would share a row: create the source with that field in its PRIMARY KEY"
                .formatted(surplus));
      }
      if (!deletes && record.keyLength < 0) {
        checkKeyIsKept(row);
      } else if (deletes && record.keyLength >= 0 && record.valueLength >= 0) {
        checkDeletesItsKey(row);
      }
      addPosition(partition, record, deletes, false);
      if (keys.addFormerReading(record.bytes, record.keyStart, record.keyLength)) {
        values.addNulls();
        var _ = completeKey(0, row + 1, true);
        addPosition(partition, record, true, false);
      }
      return null;
    } catch (UnreadableEvent e) {
      keys.keepFirst(row);
      values.keepFirst(row);
      return e.reason();
    }
  }

  private void addPosition(int partition, RawRecord record, boolean deletes, boolean unread) {
    addNumber(Upserts.PARTITION, partition);
    addNumber(Upserts.TIME_MILLIS, record.timeMillis);
    addNumber(Upserts.OFFSET, record.offset);
    addNumber(Upserts.TOMBSTONE, deletes ? 1 : 0);
    addNumber(Upserts.UNREAD, unread ? 1 : 0);
    if (deletes || values.leftOut().isEmpty()) {
      positions[Upserts.LEFT_OUT].addNull();
      addNumber(Upserts.WHOLE_SINCE_MILLIS, record.wholeSinceMillis);
    } else {
      ((BytesVector) positions[Upserts.LEFT_OUT]).add(values.leftOut().toByteArray());
      // A new row has no earlier values. It leaves some out if it comes from a change of the key.
      boolean isNew = changes != null && !changes.isUpdate();
      addNumber(Upserts.WHOLE_SINCE_MILLIS, isNew ? Long.MAX_VALUE : record.wholeSinceMillis);
    }
    RecordNote note =
        new RecordNote(
            record.keyHash(),
            addedColumns,
            unread ? OtherFields.ANY : deletes ? OtherFields.NONE : otherFields(record),
            inItsRun(positionOf(record, unread), record));
    ChangePosition position = note.position();
    boolean endsSnapshot = position != null && position.role() == ChangePosition.Role.SNAPSHOT_END;
    addNumber(Upserts.ENDS_SNAPSHOT, endsSnapshot ? 1 : 0);
    ((BytesVector) positions[Upserts.NOTE]).add(note.toBytes(idTypeOf(record)));
  }

  private static @Nullable ChangePosition inItsRun(
      @Nullable ChangePosition position, RawRecord record) {
    ByteBuffer id = position == null ? null : record.inLog().header(RUN_HEADER);
    return (position == null
            || id == null
            || !FlattenedEvents.repeatsOnlyAfterRestart(headersOf(record)))
        ? position
        : position.readAt(position.readMicros(), id.hashCode() | Integer.MIN_VALUE);
  }

  private IdType idTypeOf(RawRecord record) {
    if (changes == null && record.valueHas('"', '_')) {
      return keys.idTypeInEvent(record.bytes, record.valueStart, record.valueLength);
    }
    return keys.idType() == IdType.NONE && changes != null && record.valueLength >= 0
        ? changes.idType()
        : keys.idType();
  }

  private OtherFields otherFields(RawRecord record) {
    OtherFields fields = values.otherFields();
    return changes == null
        ? fields.ofChange(() ->
            flattened.unsentValues(
                record.bytes,
                record.valueStart,
                record.valueStart + record.valueLength,
                contextOf(record),
                headersOf(record)))
        : fields.ofChange(() -> changes.unsentValues(contextOf(record)));
  }

  private @Nullable ChangePosition positionOf(RawRecord record, boolean unread) {
    if (changes == null) {
      return isVerbatim ? null : flattenedPositionOf(record);
    } else if (record.valueLength < 0) {
      return null;
    }
    try {
      if (unread) {
        // It may have been rejected before its value was looked at.
        var _ =
            changes.open(record.bytes, record.valueStart, record.valueStart + record.valueLength);
      }
    } catch (UnreadableEvent _) {
      // Without its position, the key would forget which changes it has had.
    }
    return changes.position();
  }

  private static @Nullable ChangePosition flattenedPositionOf(RawRecord record) {
    FlattenedPosition flattened = new FlattenedPosition();
    var _ = record.inLog().forEachHeader(flattened::addHeader);
    if (record.valueLength >= 0 && (flattened.hasFields() || record.valueHas('_', '_'))) {
      flattened.addValue(record.bytes, record.valueStart, record.valueStart + record.valueLength);
    }
    return flattened.position();
  }

  private void addNumber(int position, long value) {
    ((LongVector) positions[position]).add(value);
  }

  /** Adds the new row, or else adds NULLs and returns true for a delete. */
  private boolean addValue(RawRecord record, int row) throws UnreadableEvent {
    int end = record.valueStart + record.valueLength;
    if (record.valueLength >= 0 && changes == null) {
      check(whyNullIsRejected(record));
      BareRows.Spelled spelled = bare.spelled(record);
      String problem =
          spelled == null
              ? values.add(record.bytes, record.valueStart, end)
              : values.add(spelled.bytes(), spelled.from(), spelled.end());
      if (!JsonDecoder.NULL_EVENT.equals(problem)) {
        check(problem);
        return false;
      }
      if (record.keyLength < 0 && values.isMarkedAsDelete()) {
        keys.keepFirst(row);
        check(values.addKeyOfDelete(keys));
      }
    } else if (record.valueLength >= 0 && changes != null) {
      if (!changes.open(record.bytes, record.valueStart, end)) {
        check(changes.addAfter(values, contextOf(record), record.wasCounted));
        return false;
      } else if (record.keyLength < 0 && changes.hasBefore()) {
        keys.keepFirst(row);
        check(changes.addKeyBefore(keys));
      }
    }
    values.addNulls();
    return true;
  }

  /** A delete that names another old row than its key would leave that one in place. */
  private void checkDeletesItsKey(int row) throws UnreadableEvent {
    if (changes == null ? values.isMarkedAsDelete() : changes.hasBefore()) {
      String problem = changes == null ? values.addKeyOfDelete(keys) : changes.addKeyBefore(keys);
      int position = isWhole(problem, row + 1) ? differingKey(row, row + 1) : -1;
      keys.keepFirst(row + 1);
      check(position < 0 ? null : differsIn(position));
    }
  }

  private String differsIn(int position) {
    return "the record's key and its value differ in \"%s\""
        .formatted(columns.get(keyColumns[position]).name());
  }

  /** Debezium sends a change of the key as one update only if the records have no key. */
  private void checkKeyIsKept(int row) throws UnreadableEvent {
    if (changes == null || !changes.hasBefore()) {
      return;
    }
    keys.keepFirst(row);
    check(changes.addKeyBefore(keys));
    for (int position = 0; position < keyColumns.length; position++) {
      Vector old = keys.column(position);
      int column = keyColumns[position];
      if (!old.isNull(row) && RowOrder.compareValues(old, row, values.column(column), row) != 0) {
        throw new UnreadableEvent(
            "the update changes \"%s\", and the record has no key: set Debezium's message.key.columns"
                .formatted(columns.get(column).name()));
      }
    }
  }

  private static void check(@Nullable String problem) throws UnreadableEvent {
    if (problem != null) {
      throw new UnreadableEvent(problem);
    }
  }

  /** A value that names another key means that the topic is not keyed by this primary key. */
  private @Nullable String completeKey(int position, int row, boolean hasKey) {
    Vector inKey = keys.column(position);
    Vector inValue = values.column(keyColumns[position]);
    String name = columns.get(keyColumns[position]).name();
    if (inKey.isNull(row)) {
      return hasKey || inValue.isNull(row) ? "the record's key has no \"" + name + "\"" : null;
    }
    if (inValue.isNull(row)) {
      inValue.nulls[row] = false;
      inValue.setFrom(row, inKey, row);
    }
    return RowOrder.compareValues(inKey, row, inValue, row) == 0 ? null : differsIn(position);
  }

  @Override
  public int size() {
    return values.size();
  }

  @Override
  public void flush(Consumer<Batch> receiver) {
    try {
      values.flush(rows ->
          receiver.accept(
              new Batch(
                  Stream.of(rows.columns(), positions)
                      .flatMap(Arrays::stream)
                      .toArray(Vector[]::new),
                  rows.size())));
    } finally {
      keys.clear();
      Arrays.stream(positions).forEach(Vector::clear);
    }
  }
}
