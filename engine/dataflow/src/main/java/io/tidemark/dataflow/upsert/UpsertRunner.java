package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.runner.ActiveRoutes;
import io.tidemark.dataflow.runner.NodeRunner;
import io.tidemark.dataflow.runner.ValueChanges;
import io.tidemark.dataflow.scratch.Lag;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps the last record of each key of an upsert source, as {@link StoredUpserts}. A key lies in
 * one partition, and there the last offset wins. A key that needs more than that, by {@link
 * KeyPartitions} or {@link ChangeRepairs}, is left to {@link PartialUpdates}.
 */
public final class UpsertRunner implements NodeRunner {
  private static final int NONE = -1;

  private final OperatorNode.Upserting node;
  private final Relation.Source source;
  private final PartialUpdates partialUpdates;
  private final RowReader reader;
  private final OmittedRows omitted;

  private final CountedRows input;
  private final RowFormat format;
  private final KeyTable distinctKeys = new KeyTable();
  private final BytesVector before = new BytesVector();
  private final BytesVector tombstones = new BytesVector();
  private int[] numbers = {};

  /** By key: its greatest time, and its last row in the batch. */
  private long[] times = {};

  private int[] latest = {};

  public UpsertRunner(
      OperatorNode.Upserting node,
      Relation source,
      RowReader reader,
      Consumer<Batch> rejections,
      TurnBudget budget,
      Lag lag) {
    this.node = node;
    this.source = (Relation.Source) source;
    this.reader = reader;
    input = new CountedRows(node.input().types(), node.input().key());
    format = formatOf(node, source);
    partialUpdates = new PartialUpdates(this.source, format, rejections);
    omitted = new OmittedRows(node, this.source, partialUpdates, reader, budget, lag);
  }

  /** Returns the format of rows and tombstones, which end with their partition and time. */
  static RowFormat formatOf(OperatorNode.Upserting node, Relation source) {
    return RowFormat.of(
        source,
        node.input().types().subList(0, source.columns().size() + Upserts.OFFSET),
        node.input().placement().shardColumns());
  }

  @Override
  public void run(Turn turn, List<Records> inputs, ActiveRoutes activeRoutes) {
    SnapshotEnds ends = new SnapshotEnds(node.table(), turn.state());
    if (inputs.getFirst().size() > 0) {
      apply(turn, inputs.getFirst(), ends, activeRoutes);
    }
    omitted.sweep(inputs.getLast(), ends, turn, activeRoutes);
  }

  private void apply(Turn turn, Records records, SnapshotEnds ends, ActiveRoutes activeRoutes) {
    Batch batch = input.decode(records.keys, records.values);
    numbers = Scratch.atLeast(numbers, batch.size());
    distinctKeys.clear();
    distinctKeys.intern(format.encodeKeys(batch.columns(), null, batch.size()), numbers);
    BytesVector keys = distinctKeys.keys();
    before.clear();
    tombstones.clear();
    turn.state().get(node.table(), keys, before);
    turn.state().get(node.tombstones(), keys, tombstones);
    int width = source.columns().size();
    UpsertEvents events = new UpsertEvents(batch, width, numbers);
    StoredUpserts stored = new StoredUpserts(format, width, keys, before, tombstones);
    ends.noteTimes(events);

    ChangeRepairs repairs =
        new ChangeRepairs(events, stored, KeyPartitions.spreadKeys(source, events, stored));
    Map<Integer, PartialUpdates.Outcome> outcomes = new HashMap<>();
    repairs
        .rowsOfIntricateKeys()
        .forEach((key, rows) -> outcomes.put(key, partialUpdates.apply(events, rows, stored, key)));

    BytesVector rests = encodeLastRecords(events, stored);
    BytesVector after = new BytesVector();
    BytesVector beside = new BytesVector();
    BytesVector trailing = new BytesVector();
    for (int key = 0; key < keys.size; key++) {
      if (ends.mayFollow(times[key])) {
        trailing.addFrom(keys, key);
      }
      PartialUpdates.Outcome outcome = outcomes.isEmpty() ? null : outcomes.get(key);
      boolean isDeleted = outcome == null ? events.deletes(latest[key]) : outcome.isDeleted();
      BytesVector own = isDeleted ? beside : after;
      if (outcome == null) {
        repairs.addWithNote(own, rests, key, latest[key]);
      } else if (outcome.record() == null) {
        own.addFrom(stored.records, key);
      } else {
        own.add(outcome.record());
      }
      if (isDeleted) {
        after.addNull();
      } else if (outcome == null || outcome.doubts().isEmpty()) {
        beside.addNull();
      } else {
        beside.add(outcome.doubts().toBytes());
      }
    }
    storeTombstones(turn.state(), keys, beside);
    new ValueChanges(keys, before, after).apply(turn.state(), node.table(), reader, activeRoutes);
    omitted.check(trailing, ends, turn.state(), activeRoutes);
  }

  /** Each gets its key's greatest time, since the source's key_order may yet be changed. */
  private BytesVector encodeLastRecords(UpsertEvents events, StoredUpserts stored) {
    times = Scratch.atLeast(times, stored.size());
    latest = Scratch.atLeast(latest, stored.size());
    Arrays.fill(latest, 0, stored.size(), NONE);
    for (int key = 0; key < stored.size(); key++) {
      times[key] = stored.has(key) ? stored.millis(key) : Long.MIN_VALUE;
    }
    for (int row = 0; row < events.size(); row++) {
      int key = events.key(row);
      times[key] = Math.max(times[key], events.millis(row));
      if (latest[key] == NONE || events.offset(row) > events.offset(latest[key])) {
        latest[key] = row;
      }
    }
    for (int key = 0; key < stored.size(); key++) {
      events.setMillis(latest[key], times[key]);
    }
    return format.encodeRests(events.batch.columns(), latest, stored.size());
  }

  private void storeTombstones(ShardWriter state, BytesVector keys, BytesVector deleted) {
    BytesVector changedKeys = new BytesVector();
    BytesVector changes = new BytesVector();
    for (int key = 0; key < keys.size; key++) {
      if (!(deleted.isNull(key) && tombstones.isNull(key))
          && !Slices.equal(deleted, tombstones, key)) {
        changedKeys.addFrom(keys, key);
        changes.addFrom(deleted, key);
      }
    }
    if (changes.size > 0) {
      state.put(node.tombstones(), changedKeys, changes);
    }
  }
}
