package io.tidemark.dataflow.upsert;

import io.tidemark.dataflow.bytes.CountedRows;
import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.RowFormat;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Slices;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.Flaw;
import io.tidemark.dataflow.layout.RowReader;
import io.tidemark.dataflow.layout.StoredNotes;
import io.tidemark.dataflow.runner.ActiveRoutes;
import io.tidemark.dataflow.runner.NodeRunner;
import io.tidemark.dataflow.runner.ValueChanges;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.IdType;
import io.tidemark.plan.source.RecordNote;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last record of each key of an upsert source. A key belongs to the partition that holds
 * the greatest {@link KeyClaim}, and there the last offset wins. The result does not depend on how
 * the partitions' records interleave, provided that the partition and that time are remembered:
 * they are stored behind each row, and for a deleted key in a table of tombstones. The record's
 * {@link RecordNote} follows. For a key with a row, that table holds its {@link UnknownColumns}, if
 * it has any.
 */
public final class UpsertRunner implements NodeRunner {
  /** Stands for a key's stored record where a row of the batch is expected. */
  private static final int STORED = -1;

  private final OperatorNode.Upserting node;
  private final PartialUpdates partialUpdates;
  private final RowReader reader;

  private final CountedRows events;
  private final RowFormat format;
  private final int width;
  private final KeyTable distinctKeys = new KeyTable();
  private final BytesVector before = new BytesVector();
  private final BytesVector tombstones = new BytesVector();
  private final BytesVector encodedNote = new BytesVector();
  private int[] numbers = {};

  /** By key: its greatest time, the partition that holds it, and the batch's last row there. */
  private long[] times = {};

  private long[] owners = {};
  private int[] latest = {};

  public UpsertRunner(
      OperatorNode.Upserting node, Relation source, RowReader reader, Consumer<Batch> rejections) {
    partialUpdates = new PartialUpdates(source, rejections);
    this.node = node;
    this.reader = reader;
    List<SqlType> types = node.input().types();
    width = types.size() - Upserts.RECORD_TYPES.size();
    events = new CountedRows(types, node.input().key());
    format = formatOf(node, source);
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
    Batch batch = events.decode(inputs.getFirst().keys, inputs.getFirst().values);
    numbers = Scratch.atLeast(numbers, batch.size());
    distinctKeys.clear();
    distinctKeys.intern(format.encodeKeys(batch.columns(), null, batch.size()), numbers);
    BytesVector keys = distinctKeys.keys();
    before.clear();
    tombstones.clear();
    turn.state().get(node.table(), keys, before);
    turn.state().get(node.tombstones(), keys, tombstones);
    BytesVector known = new BytesVector();
    for (int key = 0; key < keys.size; key++) {
      known.addFrom(before.isNull(key) ? tombstones : before, key);
    }
    Vector[] stored = format.decodeToEnds(keys, known, null, keys.size);
    FalseTimes falseTimes = new FalseTimes(batch, width, turn.timeMicros() / 1000);
    falseTimes.forget(stored, numbers);
    BytesVector notes = new BytesVector();
    for (int key = 0; key < keys.size; key++) {
      StoredNotes.addNote(notes, known, key, format.endOf(key));
    }
    Map<Integer, RepeatedChanges> changes = new HashMap<>();
    IdType[] idTypes =
        MixedIds.typesOf(notes, (BytesVector) batch.column(width + Upserts.NOTE), numbers);
    BitSet unordered = followChanges(batch, stored, known, notes, changes);
    unordered.or(falseTimes.contestedKeys(stored, known, numbers));
    Map<Integer, List<Integer>> partial = keysWithPartialUpdates(batch, known, idTypes, unordered);
    changes.keySet().removeAll(partial.keySet());
    Map<Integer, PartialUpdates.Outcome> outcomes = new HashMap<>();
    partial.forEach((key, rows) ->
        outcomes.put(
            key,
            partialUpdates.apply(
                batch,
                falseTimes,
                rows,
                stored,
                key,
                notes,
                Flaw.after(known, key, format.endOf(key)),
                before,
                tombstones)));
    BytesVector merged = new BytesVector();
    // The format lends out one vector for all its encodings, so these are copied first.
    for (int key = 0; !outcomes.isEmpty() && key < keys.size; key++) {
      PartialUpdates.Outcome outcome = outcomes.get(key);
      Vector[] record = outcome == null ? null : outcome.record();
      if (outcome == null || record == null) {
        merged.addFrom(known, key);
      } else {
        BytesVector rest = encode(record, outcome.note());
        merged.addFrom(outcome.flaw() == null ? rest : outcome.flaw().appendedTo(rest), 0);
      }
    }
    BytesVector after = winners(batch, stored, known, changes, idTypes);
    BytesVector beside = new BytesVector();
    for (int key = 0; key < keys.size; key++) {
      PartialUpdates.Outcome outcome = outcomes.isEmpty() ? null : outcomes.get(key);
      boolean isDeleted;
      if (outcome == null) {
        isDeleted =
            latest[key] == STORED
                ? before.isNull(key)
                : field(batch.columns(), Upserts.TOMBSTONE, latest[key]) != 0;
      } else {
        isDeleted = outcome.isDeleted();
        after.nulls[key] = false;
        after.setFrom(key, merged, key);
      }
      if (isDeleted) {
        beside.addFrom(after, key);
        after.setNull(key);
      } else if (outcome == null || outcome.doubts().isEmpty()) {
        beside.addNull();
      } else {
        beside.add(outcome.doubts().toBytes());
      }
    }
    storeTombstones(turn.state(), keys, beside);
    new ValueChanges(keys, before, after).apply(turn.state(), node.table(), reader, activeRoutes);
  }

  private BytesVector encode(Vector[] record, byte @Nullable [] note) {
    BytesVector rest = format.encodeRests(record, null, 1);
    BytesVector joined = new BytesVector();
    addWithNote(joined, rest, 0, note);
    return joined;
  }

  private void addWithNote(BytesVector to, BytesVector rests, int row, byte @Nullable [] note) {
    if (note == null) {
      to.addFrom(rests, row);
      return;
    }
    encodedNote.clear();
    encodedNote.add(note);
    StoredNotes.addJoined(to, rests, row, encodedNote, 0);
  }

  /** Returns the batch's rows of those keys for which the last record may not tell everything. */
  private Map<Integer, List<Integer>> keysWithPartialUpdates(
      Batch batch, BytesVector known, IdType[] idTypes, BitSet unordered) {
    Map<Integer, List<Integer>> rows = new TreeMap<>();
    unordered.stream().forEach(key -> rows.put(key, new ArrayList<>()));
    for (int row = 0; row < batch.size(); row++) {
      int key = numbers[row];
      if (!batch.column(width + Upserts.LEFT_OUT).isNull(row)
          || field(batch.columns(), Upserts.UNREAD, row) != 0
          || idTypes[key] == IdType.MIXED
          || (!tombstones.isNull(key)
              && (!before.isNull(key) || Flaw.after(known, key, format.endOf(key)) != null))) {
        rows.putIfAbsent(key, new ArrayList<>());
      }
    }
    for (int row = 0; !rows.isEmpty() && row < batch.size(); row++) {
      List<Integer> own = rows.get(numbers[row]);
      if (own != null) {
        own.add(row);
      }
    }
    return rows;
  }

  /**
   * Follows the changes of each key that has positions, and puts it in {@code changes}. Returns the
   * keys whose records do not plainly come in the order of their changes.
   */
  private BitSet followChanges(
      Batch batch,
      Vector[] stored,
      BytesVector known,
      BytesVector storedNotes,
      Map<Integer, RepeatedChanges> changes) {
    Vector[] columns = batch.columns();
    BytesVector notes = (BytesVector) columns[width + Upserts.NOTE];
    BitSet positioned = new BitSet();
    BitSet unordered = new BitSet();
    int[] previous = new int[storedNotes.size];
    Arrays.fill(previous, STORED);
    for (int row = 0; row < batch.size(); row++) {
      int key = numbers[row];
      int last = previous[key];
      previous[key] = row;
      if (RecordNote.hasPosition(notes, row) || RecordNote.hasPosition(storedNotes, key)) {
        positioned.set(key);
      }
      boolean follows =
          (known.isNull(key) || !claimOf(columns, row).tiesWith(claimOf(stored, key)))
              && (last == STORED
                  || (field(columns, Upserts.PARTITION, row)
                          == field(columns, Upserts.PARTITION, last)
                      && field(columns, Upserts.OFFSET, row)
                          > field(columns, Upserts.OFFSET, last)));
      if (follows && positioned.get(key) && !unordered.get(key)) {
        follows =
            changes
                .computeIfAbsent(
                    key,
                    _ ->
                        new RepeatedChanges(
                            RecordNote.of(storedNotes, key), last != STORED || !known.isNull(key)))
                .advance(RecordNote.of(notes, row));
      }
      if (!follows) {
        unordered.set(key);
      }
    }
    unordered.and(positioned);
    return unordered;
  }

  /** Leaves the position out, since a tie that one may break goes to {@link PartialUpdates}. */
  private KeyClaim claimOf(Vector[] records, int row) {
    return new KeyClaim(
        field(records, Upserts.PARTITION, row), field(records, Upserts.TIME_MILLIS, row), null);
  }

  /** Returns each key's last record, new or stored. */
  private BytesVector winners(
      Batch batch,
      Vector[] stored,
      BytesVector known,
      Map<Integer, RepeatedChanges> changes,
      IdType[] idTypes) {
    int keyCount = known.size;
    findOwners(batch, stored, known);

    Vector[] columns = batch.columns();
    latest = Scratch.atLeast(latest, keyCount);
    Arrays.fill(latest, 0, keyCount, STORED);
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

    int[] rows = Arrays.stream(latest, 0, keyCount).map(row -> row == STORED ? 0 : row).toArray();
    BytesVector rests = format.encodeRests(columns, rows, keyCount);
    BytesVector notes = (BytesVector) columns[width + Upserts.NOTE];
    BytesVector winners = new BytesVector();
    for (int key = 0; key < keyCount; key++) {
      RepeatedChanges followed = changes.isEmpty() ? null : changes.get(key);
      if (latest[key] == STORED) {
        winners.addFrom(known, key);
      } else if (followed != null || idTypes[key] != RecordNote.idTypeOf(notes, latest[key])) {
        RecordNote note =
            followed != null ? followed.noteToStore() : RecordNote.of(notes, latest[key]);
        addWithNote(winners, rests, key, note == null ? null : note.toBytes(idTypes[key]));
      } else {
        StoredNotes.addJoined(winners, rests, key, notes, latest[key]);
      }
    }
    return winners;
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
    KeyClaim claim = claimOf(records, row);
    if (claim.supersedes(new KeyClaim(owners[key], times[key], null))) {
      times[key] = Math.max(times[key], claim.millis());
      owners[key] = claim.partition();
    }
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

  private long field(Vector[] columns, int position, int row) {
    return ((LongVector) columns[width + position]).values[row];
  }
}
