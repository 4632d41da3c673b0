package io.tidemark.connectors.kafka;

import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.json.JsonDecoder;
import io.tidemark.plan.Upserts;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes of each record an event as {@link Upserts} describes. */
final class UpsertDecoder implements RecordDecoder {
  private final List<Column> columns;
  private final int[] keyColumns;
  private final JsonDecoder keys;
  private final JsonDecoder values;
  private final LongVector[] positions = new LongVector[Upserts.RECORD_TYPES.size()];

  UpsertDecoder(List<Column> columns, List<Integer> primaryKey) {
    this.columns = columns;
    keyColumns = primaryKey.stream().mapToInt(Integer::intValue).toArray();
    BitSet all = new BitSet();
    all.set(0, columns.size());
    keys = new JsonDecoder(primaryKey.stream().map(columns::get).toList(), all);
    values = new JsonDecoder(columns, all);
    Arrays.setAll(positions, _ -> new LongVector());
  }

  @Override
  public void add(int partition, RecordCursor record, SourceReader.Sink sink) {
    String reason = add(partition, record);
    if (reason != null) {
      sink.rejected(partition, record.offset, reason, record.copyOfValue());
    }
  }

  /** Adds the record and returns null, or returns why it cannot be read. */
  @Nullable String add(int partition, RecordCursor record) {
    int row = positions[Upserts.OFFSET].size;
    String problem = addKey(record);
    problem = problem != null ? "the record's key: " + problem : addValue(record);
    for (int i = 0; problem == null && i < keyColumns.length; i++) {
      problem = completeKey(i, row, record.keyLength >= 0);
    }
    if (problem != null) {
      keys.keepFirst(row);
      values.keepFirst(row);
      return problem;
    }
    positions[Upserts.PARTITION].add(partition);
    positions[Upserts.TIME_MILLIS].add(record.timeMillis);
    positions[Upserts.OFFSET].add(record.offset);
    positions[Upserts.TOMBSTONE].add(record.valueLength < 0 ? 1 : 0);
    return null;
  }

  private @Nullable String addKey(RecordCursor record) {
    if (record.keyLength < 0) {
      keys.addNulls();
      return null;
    }
    int end = record.keyStart + record.keyLength;
    return keyColumns.length == 1
        ? keys.addObjectOrValue(record.bytes, record.keyStart, end)
        : keys.add(record.bytes, record.keyStart, end);
  }

  private @Nullable String addValue(RecordCursor record) {
    if (record.valueLength < 0) {
      values.addNulls();
      return null;
    }
    return values.add(record.bytes, record.valueStart, record.valueStart + record.valueLength);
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
    return RowOrder.compareValues(inKey, row, inValue, row) == 0
        ? null
        : "the record's key and its value differ in \"" + name + "\"";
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
      keys.flush(_ -> {});
      Arrays.stream(positions).forEach(Vector::clear);
    }
  }
}
