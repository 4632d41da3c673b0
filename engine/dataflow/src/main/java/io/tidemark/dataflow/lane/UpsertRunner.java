package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.plan.Placeholders;
import io.tidemark.plan.Rejections;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Upserts;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the last record of each key of an upsert source. A key belongs to the partition that holds
 * its greatest record time, or among equals to the highest, and there the last offset wins. The
 * result does not depend on how the partitions' records interleave, provided that the partition and
 * that time are remembered: they are stored behind each row, and for a deleted key in a table of
 * tombstones.
 */
final class UpsertRunner implements NodeRunner {
  /** Stands for a key's stored record where a row of the batch is expected. */
  private static final int STORED = -1;

  private final OperatorNode.Upserting node;
  private final Relation source;
  private final RowReader reader;
  private final Consumer<Batch> rejections;
  private final CountedRows events;
  private final RowFormat format;
  private final int width;
  private final KeyTable distinctKeys = new KeyTable();
  private final BytesVector before = new BytesVector();
  private final BytesVector tombstones = new BytesVector();
  private int[] numbers = {};

  /** By key: its greatest time, the partition that holds it, and the batch's last row there. */
  private long[] times = {};

  private long[] owners = {};
  private int[] latest = {};

  UpsertRunner(
      OperatorNode.Upserting node, Relation source, RowReader reader, Consumer<Batch> rejections) {
    this.source = source;
    this.rejections = rejections;
    this.node = node;
    this.reader = reader;
    List<SqlType> types = node.input().types();
    List<Integer> key = node.input().placement().shardColumns();
    width = types.size() - Upserts.RECORD_TYPES.size();
    events = new CountedRows(types, node.input().key());
    format = RowFormat.of(source, types.subList(0, width + Upserts.OFFSET), key);
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    Batch batch = events.decode(inputs.getFirst().keys, inputs.getFirst().values);
    numbers = Scratch.atLeast(numbers, batch.size());
    distinctKeys.clear();
    distinctKeys.intern(format.encodeKeys(batch.columns(), null, batch.size()), numbers);
    BytesVector keys = distinctKeys.keys();
    before.clear();
    tombstones.clear();
    turn.state().get(node.table(), keys, before);
    turn.state().get(node.tombstones(), keys, tombstones);
    BytesVector after = winners(batch, keys);
    BytesVector deleted = new BytesVector();
    for (int key = 0; key < keys.size; key++) {
      boolean isDeleted =
          latest[key] == STORED
              ? before.isNull(key)
              : field(batch.columns(), Upserts.TOMBSTONE, latest[key]) != 0;
      if (isDeleted) {
        deleted.addFrom(after, key);
        after.setNull(key);
      } else {
        deleted.addNull();
      }
    }
    storeTombstones(turn.state(), keys, deleted);
    new ValueChanges(keys, before, after).apply(turn.state(), node.table(), reader, activeRoutes);
  }

  /** Returns each key's last record, new or stored. */
  private BytesVector winners(Batch batch, BytesVector keys) {
    BytesVector known = new BytesVector();
    for (int key = 0; key < keys.size; key++) {
      known.addFrom(before.isNull(key) ? tombstones : before, key);
    }
    Vector[] stored = format.decode(keys, known, null, keys.size);
    findOwners(batch, stored, known);

    Vector[] columns = batch.columns();
    latest = Scratch.atLeast(latest, keys.size);
    Arrays.fill(latest, 0, keys.size, STORED);
    for (int row = 0; row < batch.size(); row++) {
      int key = numbers[row];
      if (field(columns, Upserts.PARTITION, row) == owners[key]
          && (latest[key] == STORED
              || field(columns, Upserts.OFFSET, row)
                  > field(columns, Upserts.OFFSET, latest[key]))) {
        latest[key] = row;
        ((LongVector) columns[width + Upserts.TIME_MILLIS]).values[row] = times[key];
      }
    }

    for (int column = 0; node.placeholders() && column < width; column++) {
      fillPlaceholders(batch, column, stored[column], keys.size);
    }
    for (int key = 0; node.placeholders() && key < keys.size; key++) {
      if (latest[key] != STORED) {
        rejectIfIncomplete(batch, latest[key]);
      }
    }

    int[] rows = Arrays.stream(latest, 0, keys.size).map(row -> row == STORED ? 0 : row).toArray();
    BytesVector winners = format.encodeRests(columns, rows, keys.size);
    for (int key = 0; key < keys.size; key++) {
      if (latest[key] == STORED) {
        winners.setFrom(key, known, key);
      }
    }
    return winners;
  }

  /**
   * Gives a key's last record the value that its placeholder stands for: that of the last record
   * before it that has one, or else the stored one. After a delete there is none.
   */
  private void fillPlaceholders(Batch batch, int column, Vector stored, int keyCount) {
    Vector[] columns = batch.columns();
    Vector values = columns[column];
    if (Arrays.stream(latest, 0, keyCount)
        .noneMatch(row -> row != STORED && Placeholders.standsAt(values, row))) {
      return;
    }
    int[] donors = new int[keyCount];
    Arrays.fill(donors, STORED);
    for (int row = 0; row < batch.size(); row++) {
      int key = numbers[row];
      if (field(columns, Upserts.PARTITION, row) == owners[key]
          && !Placeholders.standsAt(values, row)
          && (donors[key] == STORED
              || field(columns, Upserts.OFFSET, row)
                  > field(columns, Upserts.OFFSET, donors[key]))) {
        donors[key] = row;
      }
    }
    for (int key = 0; key < keyCount; key++) {
      if (latest[key] == STORED || !Placeholders.standsAt(values, latest[key])) {
        continue;
      }
      if (donors[key] == STORED && !before.isNull(key)) {
        values.setFrom(latest[key], stored, key);
      } else if (donors[key] != STORED && field(columns, Upserts.TOMBSTONE, donors[key]) == 0) {
        values.setFrom(latest[key], values, donors[key]);
      }
    }
  }

  /** Rejects an update whose placeholder found no value. Its key then has no row. */
  private void rejectIfIncomplete(Batch batch, int row) {
    Vector[] columns = batch.columns();
    for (int column = 0; column < width; column++) {
      if (Placeholders.standsAt(columns[column], row)
          && field(columns, Upserts.TOMBSTONE, row) == 0) {
        ((LongVector) columns[width + Upserts.TOMBSTONE]).values[row] = 1;
        rejections.accept(
            Rejections.row(
                source.name(),
                (int) field(columns, Upserts.PARTITION, row),
                field(columns, Upserts.OFFSET, row),
                Placeholders.whyIncomplete(source.columns().get(column).name()),
                ErrorLog.shortened(ErrorLog.describe(source.types(), batch, row))));
      }
    }
  }

  private void findOwners(Batch batch, Vector[] stored, BytesVector known) {
    times = Scratch.atLeast(times, known.size);
    owners = Scratch.atLeast(owners, known.size);
    Arrays.fill(times, 0, known.size, Long.MIN_VALUE);
    Arrays.fill(owners, 0, known.size, -1);
    for (int key = 0; key < known.size; key++) {
      if (!known.isNull(key)) {
        claim(key, stored, key);
      }
    }
    for (int row = 0; row < batch.size(); row++) {
      claim(numbers[row], batch.columns(), row);
    }
  }

  private void claim(int key, Vector[] records, int row) {
    long time = field(records, Upserts.TIME_MILLIS, row);
    long partition = field(records, Upserts.PARTITION, row);
    if (time > times[key] || (time == times[key] && partition > owners[key])) {
      times[key] = time;
      owners[key] = partition;
    }
  }

  private void storeTombstones(ShardWriter state, BytesVector keys, BytesVector deleted) {
    BytesVector changedKeys = new BytesVector();
    BytesVector changes = new BytesVector();
    for (int key = 0; key < keys.size; key++) {
      if (latest[key] != STORED && !(deleted.isNull(key) && tombstones.isNull(key))) {
        changedKeys.addFrom(keys, key);
        changes.addFrom(deleted, key);
      }
    }
    if (changes.size > 0) {
      state.put(node.tombstones(), changedKeys, changes);
    }
  }

  private long field(Vector[] columns, int position, int row) {
    return ((LongVector) columns[width + position]).values[row];
  }
}
