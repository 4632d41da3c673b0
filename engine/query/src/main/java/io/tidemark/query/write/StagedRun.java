package io.tidemark.query.write;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.RowDecoder;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.TableLock;
import io.tidemark.plan.state.WriteDoubt;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.query.write.StagedWrite.Phase;
import io.tidemark.query.write.StagingArea.Entry;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.StorageFailure;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.codec.RowCodec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One epoch's part of applying a staged write, or of taking it back. */
record StagedRun(StagedWrite write, WriteTarget target, StagingArea area) {
  /** The most that a table's views may make of one step. */
  private static final int STEP_ROOM_BYTES = 1 << 20;

  private static final int FIRST_TRUNCATED_ROWS = 16;

  /** With this much free, the disk can take a deletion for every row that it holds. */
  static final double ROOMY_DISK_SHARE = 0.5;

  /** With less, such a truncation waits. Its deletions take space until no pin sees their rows. */
  private static final double SHORT_DISK_SHARE = 0.1;

  private static final int MOST_FINAL_TRUNCATIONS = 64;

  /** Makes steps that remove a piece's worth of rows. Returns the last key, or null at the end. */
  private interface Removal {
    byte @Nullable [] cut(Relation.Table table, Consumer<byte[]> steps);
  }

  /** Goes on while the epoch has room, and returns whether the write is over. */
  boolean advance(WriteAdmission admission) {
    return advance(admission, true);
  }

  /** Has a first turn that leaves the tables as it found them, unless the write ends in it. */
  boolean applyAllOrNothing(WriteAdmission admission) {
    boolean isOver = advance(admission, false);
    while (!isOver && write.nextStep > 0) {
      var _ = undoStep(admission);
    }
    return isOver;
  }

  private boolean undoStep(WriteAdmission admission) {
    return apply(area.get(write, Entry.STEP, --write.nextStep), true, admission);
  }

  private boolean advance(WriteAdmission admission, boolean mayRemoveForGood) {
    RelationId build = write.build;
    if (build != null && target.catalog().buildOf(build).filter(Build::awaitsWrites).isEmpty()) {
      fail(
          new SqlException(
              SqlState.CANNOT_CONNECT_NOW,
              "the transaction was given up before its writes ended, and had no effect; try again"));
    }
    // No lock makes a query wait for DDL, so this waits until it is awaited again or given up.
    if (build != null
        && write.phase == Phase.APPLYING
        && WriteDoubt.hasBegun(write.touchedMicros, target.timeMicros())) {
      write
          .tableIds()
          .forEach(
              table -> target.listener().note(new TableLock(table, 0).withStalledBuild(build)));
      return false;
    }

    SqlException blocked = whyBlocked();
    // Rows that were removed for good cannot come back, so such a write can only wait.
    if (blocked != null && !removesForGood()) {
      fail(blocked);
    }
    for (boolean room = blocked == null; ; ) {
      boolean undoing = write.phase == Phase.UNDOING;
      if (undoing
          ? write.nextStep == 0
          : write.nextStep == write.steps && write.nextPiece == write.pieces) {
        return true;
      }
      if (!room) {
        return false;
      }
      if (undoing) {
        room = undoStep(admission);
      } else if (write.nextStep < write.steps) {
        room = apply(area.get(write, Entry.STEP, write.nextStep++), false, admission);
      } else {
        room = (mayRemoveForGood || !removesForGood()) && takeNextPiece(admission);
      }
    }
  }

  /** Returns whether there is room for more. */
  private boolean takeNextPiece(WriteAdmission admission) {
    DeletedKeys deleted = deletedKeys();
    if (deleted != null) {
      return removeForGood(
          (table, steps) -> {
            // Its own writes count twice until the next checkpoint, and others may have taken
            // space.
            if (admission.freeDiskBytes() == 0) {
              DeletedKeys.requireRoom(List.of(deleted), target, RemovalCost.Room.RESERVE);
            }
            return removeNextOf(deleted.keys(), table, steps);
          },
          admission);
    }
    if (onlyTruncates()) {
      return admission.freeDiskShare() >= SHORT_DISK_SHARE
          && removeForGood(this::removeNextRows, admission);
    }
    checkNextPiece(admission);
    return admission.spend(0, 0);
  }

  private boolean removesForGood() {
    return write.nextPiece < write.pieces && (deletedKeys() != null || onlyTruncates());
  }

  /** Fails a write that has changed no row yet, if a view could not take its changes. */
  void refuseIfBlocked() {
    SqlException blocked = whyBlocked();
    if (blocked != null) {
      fail(blocked);
    }
  }

  private @Nullable SqlException whyBlocked() {
    return write.tableIds().stream()
        .map(target.listener()::whyBlocked)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Cuts a change that has been checked into steps. */
  void addSteps(Resolved resolved) {
    Relation.Table table = resolved.change().table();
    new WriteHistory(target, table.id()).recordPart(table, resolved.keys());
    write.rowCount += resolved.rowCount();
    resolved.change().forEachBatch(rows -> cut(table, rows, this::store));
  }

  private void store(byte[] step) {
    area.put(write, Entry.STEP, write.steps++, step);
  }

  private void cut(Relation.Table table, Batch rows, Consumer<byte[]> steps) {
    RowCost cost = target.listener().costOf(table.id());
    byte[] encoded =
        rows.size() > cost.rowsIn(STEP_ROOM_BYTES)
            ? null
            : RowCodec.of(table.types()).encodeBatch(rows);
    int maxBytes = Math.min(Upload.PIECE_BYTES, cost.bytesIn(STEP_ROOM_BYTES));
    if (encoded == null || (encoded.length > maxBytes && rows.size() > 1)) {
      cut(table, RowLog.slice(table.types(), rows, 0, rows.size() / 2), steps);
      cut(table, RowLog.slice(table.types(), rows, rows.size() / 2, rows.size()), steps);
    } else if (rows.size() > 0) {
      steps.accept(new WireWriter().writeLong(table.id().value()).writeBytes(encoded).toBytes());
    }
  }

  /** Applies a step or its opposite, and returns whether there is room for more. */
  private boolean apply(byte[] step, boolean backward, WriteAdmission admission) {
    WireReader in = new WireReader(step);
    RelationId id = new RelationId(in.readInt());
    if (!(target.catalog().find(id).orElse(null) instanceof Relation.Table table)) {
      fail(TableChange.dropped());
      return true;
    }
    Batch rows = RowCodec.of(table.types()).decodeBatch(in.readBytes(), RowLog.addedValues(table));
    ShardWrites.apply(table, writer -> writer.accept(backward ? opposite(rows) : rows), target);
    return admission.spend(rows.size(), step.length);
  }

  /** Returns whether nothing is left that could fail, so that no row has to be kept for an undo. */
  private boolean onlyTruncates() {
    return write.build == null
        && write.steps == 0
        && write.firstFreeDiskShare >= ROOMY_DISK_SHARE
        && write.pieces - write.nextPiece <= MOST_FINAL_TRUNCATIONS
        && IntStream.range(write.nextPiece, write.pieces)
            .allMatch(index -> {
              WireReader piece = new WireReader(area.get(write, Entry.PIECE, index));
              var _ = piece.readInt();
              return TableWrites.truncates(piece.readBytes());
            });
  }

  /** Returns the next table's keys, if the write deletes by keys, or null. */
  private @Nullable DeletedKeys deletedKeys() {
    if (write.steps > 0) {
      return null;
    }
    WireReader piece = new WireReader(area.get(write, Entry.PIECE, write.nextPiece));
    var _ = piece.readInt();
    WireReader request = new WireReader(piece.readBytes());
    return RequestKind.read(request) == RequestKind.DELETE_KEYS
        ? DeletedKeys.readFrom(request)
        : null;
  }

  /** Removes the next rows without storing them, and returns whether there is room for more. */
  private boolean removeForGood(Removal next, WriteAdmission admission) {
    int slot = new WireReader(area.get(write, Entry.PIECE, write.nextPiece)).readInt();
    RelationId id = new RelationId(write.tables[slot]);
    Deque<byte[]> steps = new ArrayDeque<>();
    byte[] last = null;
    if (id.value() != StagedWrite.PASSED_OVER
        && target.catalog().find(id).orElse(null) instanceof Relation.Table table) {
      try {
        last = next.cut(table, steps::add);
      } catch (HeapGuard.Exhausted | SqlException _) {
        // Memory or disk is short. The rows that are gone cannot come back, so it tries again.
        return false;
      }
    }
    boolean room = true;
    while (room && !steps.isEmpty()) {
      room = apply(steps.remove(), false, admission);
    }
    if (steps.isEmpty()) {
      write.truncatedUpTo = last;
      if (last == null) {
        var _ = area.delete(write, Entry.PIECE, write.nextPiece++);
      }
    }
    return room;
  }

  private void checkNextPiece(WriteAdmission admission) {
    WireReader piece = new WireReader(area.get(write, Entry.PIECE, write.nextPiece));
    RelationId id = new RelationId(write.tables[piece.readInt()]);
    try {
      write.requireDisk(admission);
      if (id.value() == StagedWrite.PASSED_OVER
          || check(new WireReader(piece.readBytes()), id, admission)) {
        var _ = area.delete(write, Entry.PIECE, write.nextPiece++);
      }
    } catch (StorageFailure e) {
      throw e;
    } catch (RuntimeException e) {
      // It would be thrown again after any rollback, and stop every commit.
      fail(ShardWrites.forClient(e));
    }
  }

  /** Adds a piece's steps, and returns whether those were its last. */
  private boolean check(WireReader request, RelationId id, WriteAdmission admission) {
    Relation.Table table = TableChange.tableIn(target.catalog(), id);
    TableWrites writes = TableWrites.readPiece(request, table);
    if (writes.mode() == TableWrites.Mode.TRUNCATING) {
      write.truncatedUpTo = removeNextRows(table, this::store);
      return write.truncatedUpTo == null;
    }
    Resolver resolver = new Resolver(target, admission, write.terms, _ -> table);
    Resolver.Part part =
        EpochWork.inRuns(admission, rows -> resolver.partOf(writes, write.mergedRows, rows));
    boolean isLast = part.mergedRows() == writes.proposedRows();
    write.mergedRows = isLast ? 0 : part.mergedRows();
    part.resolved().change().checkUnique(target.shard());
    addSteps(part.resolved());
    return isLast;
  }

  /** Is the {@link Removal} of some sorted keys. Those that an earlier epoch got to have no row. */
  private byte @Nullable [] removeNextOf(
      BytesVector all, Relation.Table table, Consumer<byte[]> steps) {
    StoredLayout layout = StoredLayouts.of(table);
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    byte[] after = write.truncatedUpTo;
    int next = 0;
    for (;
        next < all.size && keys.size < RowSource.BATCH_ROWS && values.used < Upload.PIECE_BYTES;
        next++) {
      byte[] key = all.bytes(next);
      if (after == null || Arrays.compareUnsigned(key, after) > 0) {
        byte[] value = new Entries(target.shard(), layout.table()).get(key);
        if (value != null) {
          keys.add(key);
          values.add(value);
        }
      }
    }
    if (keys.size > 0) {
      RowDecoder decoder = layout.newDecoder(Shape.whole(table.types()).needed());
      cut(table, opposite(decoder.decode(keys, values)), steps);
    }
    return next == all.size ? null : all.bytes(next - 1);
  }

  /** Is the {@link Removal} of all rows. */
  private byte @Nullable [] removeNextRows(Relation.Table table, Consumer<byte[]> steps) {
    StoredLayout layout = StoredLayouts.of(table);
    RowDecoder decoder = layout.newDecoder(Shape.whole(table.types()).needed());
    byte[] after = write.truncatedUpTo;
    long bytes = 0;
    int limit = FIRST_TRUNCATED_ROWS;
    for (int rows = 0; rows < Upload.PIECE_ROWS && bytes < Upload.PIECE_BYTES; ) {
      BytesVector keys = new BytesVector();
      BytesVector values = new BytesVector();
      boolean more =
          target.shard().scanPage(layout.table(), KeyRange.ALL, after, limit, keys, values);
      int count = keys.size;
      if (count > 0) {
        cut(table, opposite(decoder.decode(keys, values)), steps);
        new WriteHistory(target, table.id()).recordPart(table, WrittenKeys.vacating(keys));
      }
      if (!more) {
        return null;
      }
      after = keys.bytes(count - 1);
      rows += count;
      bytes += keys.used + values.used;
      limit = Math.clamp(Upload.PIECE_BYTES * (long) rows / (bytes + 1), 1, RowSource.BATCH_ROWS);
    }
    return after;
  }

  private void fail(SqlException error) {
    if (write.phase == Phase.APPLYING) {
      write.phase = Phase.UNDOING;
      write.failure = error;
    }
  }

  private static Batch opposite(Batch rows) {
    long[] weights = new long[rows.size()];
    Arrays.setAll(weights, row -> -rows.weight(row));
    return new Batch(rows.columns(), rows.size(), weights);
  }
}
