package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Node;
import io.tidemark.dataflow.layout.CountedRows;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.plan.Upserts;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;

/**
 * Keeps the last record of each key of an upsert source. Offsets order the records of a partition.
 * A key that moves, as when partitions are added, goes by record time, which is therefore stored
 * behind each row.
 */
final class UpsertRunner implements NodeRunner {
  private final Node.Upserting node;
  private final RowReader reader;
  private final CountedRows events;
  private final RowFormat format;
  private final int width;
  private final KeyTable distinctKeys = new KeyTable();
  private final BytesVector before = new BytesVector();
  private int[] numbers = {};
  private int[] latest = {};

  UpsertRunner(Node.Upserting node, RowReader reader) {
    this.node = node;
    this.reader = reader;
    List<SqlType> types = node.input().types();
    List<Integer> key = node.input().placement().shardColumns();
    width = types.size() - Upserts.RECORD_TYPES.size();
    events = new CountedRows(types, node.input().key());
    format = new RowFormat(types.subList(0, width + Upserts.OFFSET), key);
  }

  @Override
  public void run(Turn turn, List<Records> inputs, Audience audience) {
    Batch batch = events.decode(inputs.getFirst().keys, inputs.getFirst().values);
    BytesVector keys = findLatest(batch);
    before.clear();
    turn.state().get(node.table(), keys, before);
    BytesVector after = format.encodeRests(batch.columns(), latest, keys.size);
    Vector[] stored = format.decode(keys, before, null, keys.size);
    for (int key = 0; key < keys.size; key++) {
      if (!before.isNull(key) && isOlder(batch.columns(), latest[key], stored, key)) {
        after.setFrom(key, before, key);
      } else if (field(batch.columns(), Upserts.TOMBSTONE, latest[key]) != 0) {
        after.setNull(key);
      }
    }
    new Replacements(keys, before, after).apply(turn.state(), node.table(), reader, audience);
  }

  /** Returns the distinct keys, and notes each one's last record. */
  private BytesVector findLatest(Batch batch) {
    Vector[] columns = batch.columns();
    numbers = Scratch.atLeast(numbers, batch.size());
    latest = Scratch.atLeast(latest, batch.size());
    distinctKeys.clear();
    distinctKeys.intern(format.encodeKeys(columns, null, batch.size()), numbers);
    Arrays.fill(latest, 0, distinctKeys.size(), -1);
    for (int row = 0; row < batch.size(); row++) {
      int rival = latest[numbers[row]];
      if (rival < 0 || follows(columns, row, rival)) {
        latest[numbers[row]] = row;
      }
    }
    return distinctKeys.keys();
  }

  private boolean follows(Vector[] columns, int row, int other) {
    int order =
        field(columns, Upserts.PARTITION, row) == field(columns, Upserts.PARTITION, other)
            ? Upserts.OFFSET
            : Upserts.TIME_MILLIS;
    return field(columns, order, row) > field(columns, order, other);
  }

  private boolean isOlder(Vector[] event, int eventRow, Vector[] stored, int storedRow) {
    return field(stored, Upserts.PARTITION, storedRow) != field(event, Upserts.PARTITION, eventRow)
        && field(stored, Upserts.TIME_MILLIS, storedRow)
            > field(event, Upserts.TIME_MILLIS, eventRow);
  }

  private long field(Vector[] columns, int position, int row) {
    return ((LongVector) columns[width + position]).values[row];
  }
}
