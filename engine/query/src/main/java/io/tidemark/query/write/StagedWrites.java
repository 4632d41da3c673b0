package io.tidemark.query.write;

import io.tidemark.plan.state.PriorVersion;
import io.tidemark.plan.state.TableLock;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.WriteResult;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.query.write.StagedWrite.Phase;
import io.tidemark.query.write.StagingArea.Entry;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes large transactions from their first piece to their outcome, a bounded part in each epoch.
 * From the first changed row to the last, their tables take no other writes, queries read their
 * {@link PriorVersion}, and the views over them cannot be read. So nobody sees a part of one.
 */
final class StagedWrites {
  /** A gateway that has died sends no word. This is longer than a transaction may be idle. */
  private static final long PATIENCE_MICROS = TimeUnit.MICROSECONDS.convert(Duration.ofMinutes(30));

  private static final int MAX_WRITES = 256;

  /** An entry may have to be read from the disk before it can be deleted. */
  private static final int DELETED_STEPS_PER_EPOCH = 64;

  private static final int STEPS_PER_PIECE = 8;

  private final WriteTarget target;
  private final WriteAdmission admission;
  private final StagingArea area;

  StagedWrites(WriteTarget target, WriteAdmission admission, StagingArea area) {
    this.target = target;
    this.admission = admission;
    this.area = area;
    // The time may have been reset.
    area.writes()
        .forEach(write -> write.touchedMicros = Math.min(write.touchedMicros, target.timeMicros()));
  }

  /** Keeps some pieces, for the write with a number or for a new one. */
  WriteResult stage(WireReader in, int bytes) {
    admission.requireDisk();
    if (!admission.admits(new WriteAdmission.Demand(0, bytes, 0, true))) {
      return WriteResult.BUSY;
    }
    long number = in.readLong();
    StagedWrite write = number == 0 ? open() : staging(number);
    if (number != 0) {
      write.requireDisk(admission);
    }
    for (int index = in.readInt(); in.hasMore(); index++) {
      addPiece(write, index, in.readInt(), in.readBytes());
    }
    write.touchedMicros = target.timeMicros();
    var _ = admission.spend(0, bytes);
    return WriteResult.done(write.number);
  }

  WriteResult commit(WireReader in, WritePreconditions terms, @Nullable RelationId build) {
    StagedWrite write = staging(in.readLong());
    write.tables = in.readInts();
    write.touchedMicros = target.timeMicros();
    if (givesWay(build)) {
      return WriteResult.LOCKED;
    }
    return admission.admits(new WriteAdmission.Demand(Upload.PIECE_ROWS, 0, 0, false))
        ? begin(write, terms, build)
        : WriteResult.BUSY;
  }

  /** Keeps a write from being given up while its commit waits for a lock. */
  void touch(long number) {
    staging(number).touchedMicros = target.timeMicros();
  }

  /** Begins to apply changes that have been checked, but may not fit this epoch. */
  WriteResult applyChecked(
      List<Resolved> changes, WritePreconditions terms, @Nullable RelationId build) {
    if (givesWay(build)) {
      return WriteResult.LOCKED;
    }
    StagedWrite write = open();
    write.tables = changes.stream().mapToInt(each -> each.change().table().id().value()).toArray();
    StagedRun run = new StagedRun(write, target, area);
    changes.forEach(run::addSteps);
    return begin(write, terms, build);
  }

  /** Begins a request that truncates or merges more rows than one epoch can. */
  WriteResult applyUnchecked(
      List<TableWrites> tables, WritePreconditions terms, @Nullable RelationId build) {
    if (givesWay(build)) {
      return WriteResult.LOCKED;
    }
    admission.requireDisk();
    if (!admission.admits(new WriteAdmission.Demand(Upload.PIECE_ROWS, 0, 0, false))) {
      return WriteResult.BUSY;
    }
    List<List<byte[]>> pieces = tables.stream().map(TableWrites::pieces).toList();
    StagedWrite write = open();
    write.tables = tables.stream().mapToInt(each -> each.change().table().id().value()).toArray();
    for (int slot = 0; slot < tables.size(); slot++) {
      for (byte[] piece : pieces.get(slot)) {
        addPiece(write, write.pieces, slot, piece);
      }
    }
    return begin(write, terms, build);
  }

  /** Begins to remove rows for good. Nothing can fail once they are known to be unchanged. */
  WriteResult deleteKeys(List<DeletedKeys> tables, WritePreconditions terms) {
    for (DeletedKeys deleted : tables) {
      long[] keys = WrittenKeys.vacating(deleted.keys()).vacated();
      if (new WriteHistory(target, deleted.table())
          .mayBeChanged(keys, terms.of(deleted.table()).sinceEpoch())) {
        throw Constraints.conflict();
      }
    }
    if (givesWay(null)) {
      return WriteResult.LOCKED;
    }
    long rowCount = tables.stream().mapToLong(deleted -> deleted.keys().size).sum();
    if (!admission.admits(new WriteAdmission.Demand(rowCount, 0, 0, false))) {
      return WriteResult.BUSY;
    }
    boolean isAlone = area.writes().stream().noneMatch(StagedWrite::holdsLocks);
    DeletedKeys.requireRoom(tables, target, RemovalCost.Room.of(admission, isAlone));
    StagedWrite write = open();
    write.tables = tables.stream().mapToInt(deleted -> deleted.table().value()).toArray();
    write.rowCount = rowCount;
    for (int slot = 0; slot < tables.size(); slot++) {
      DeletedKeys deleted = tables.get(slot);
      new WriteHistory(target, deleted.table())
          .recordPart(
              TableChange.tableIn(target.catalog(), deleted.table()),
              WrittenKeys.vacating(deleted.keys()));
      addPiece(write, slot, slot, deleted.writeTo(RequestKind.DELETE_KEYS.begin()).toBytes());
    }
    return begin(write, terms, null);
  }

  WriteResult await(WireReader in) {
    StagedWrite write = area.find(in.readLong());
    if (write == null) {
      throw new SqlException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN, "the outcome of this large write is forgotten");
    }
    if (write.holdsLocks()) {
      write.touchedMicros = Math.max(write.touchedMicros, awaitedMicros());
      noteLocks(write, 0, null);
    }
    return outcomeOf(write);
  }

  private long awaitedMicros() {
    return target.timeMicros() - target.listener().unawaitedMicros();
  }

  /** Tells the commit of a change in the number of a write's locks, and when it was awaited. */
  private void noteLocks(StagedWrite write, int change, @Nullable PriorVersion prior) {
    for (RelationId table : write.tableIds()) {
      target
          .listener()
          .note(
              new TableLock(table, change).withPrior(prior).withAwaitedMicros(write.touchedMicros));
    }
  }

  WriteResult discard(WireReader in) {
    StagedWrite write = area.find(in.readLong());
    if (write != null && write.phase == Phase.STAGING) {
      write.phase = Phase.OVER;
      write.awaited = false;
    }
    return WriteResult.done(0);
  }

  /** Does this epoch's part of the writes that are under way. */
  void resume() {
    List<StagedWrite> running = area.writes().stream().filter(StagedWrite::holdsLocks).toList();
    // The locks that an earlier release took have no time yet.
    running.forEach(write -> noteLocks(write, 0, null));
    if (!running.isEmpty()) {
      // They take turns, so that a short one does not wait for the end of a long one.
      StagedWrite write = running.getFirst();
      area.writes().remove(write);
      area.writes().add(write);
      advance(write);
    }
    int deletions = DELETED_STEPS_PER_EPOCH;
    for (StagedWrite write : List.copyOf(area.writes())) {
      if (!write.holdsLocks() && target.timeMicros() - write.touchedMicros > PATIENCE_MICROS) {
        write.phase = Phase.OVER;
        write.awaited = false;
      }
      deletions = write.phase == Phase.OVER ? sweep(write, deletions) : deletions;
    }
  }

  /** A transaction with DDL goes ahead, since it is given up if its writes are late. */
  private boolean givesWay(@Nullable RelationId build) {
    return build == null && WaitingPins.exist(target);
  }

  private StagedWrite open() {
    if (area.writes().size() >= MAX_WRITES) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES, "too many large writes are under way; try again later");
    }
    StagedWrite write = area.open(target.timeMicros());
    write.firstFreeDiskShare = admission.freeDiskShare();
    return write;
  }

  private StagedWrite staging(long number) {
    StagedWrite write = area.find(number);
    if (write == null || write.phase != Phase.STAGING) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "this large transaction was given up after 30 minutes without rows, and had no effect");
    }
    return write;
  }

  private void addPiece(StagedWrite write, int index, int slot, byte[] request) {
    area.put(
        write, Entry.PIECE, index, new WireWriter().writeLong(slot).writeBytes(request).toBytes());
    write.pieces = Math.max(write.pieces, index + 1);
  }

  private WriteResult begin(
      StagedWrite write, WritePreconditions terms, @Nullable RelationId build) {
    write.terms = terms;
    write.phase = Phase.APPLYING;
    write.build = build;
    write.touchedMicros = awaitedMicros();
    boolean followsOthers = followsOthers(write);
    StagedRun run = new StagedRun(write, target, area);
    run.refuseIfBlocked();
    if (followsOthers ? run.applyAllOrNothing(admission) : run.advance(admission)) {
      end(write);
    } else {
      noteLocks(
          write,
          1,
          new PriorVersion(followsOthers ? target.epoch() : target.previousEpoch(), List.of()));
    }
    return outcomeOf(write);
  }

  /**
   * Returns whether another write has changed one of its tables in this epoch, which is then the
   * first to have their prior version.
   */
  private boolean followsOthers(StagedWrite write) {
    return write.tableIds().stream()
        .anyMatch(table -> new WriteHistory(target, table).hasChangedSince(target.previousEpoch()));
  }

  private void advance(StagedWrite write) {
    if (!followsOthers(write) && new StagedRun(write, target, area).advance(admission)) {
      noteLocks(write, -1, null);
      end(write);
    }
  }

  private void end(StagedWrite write) {
    write.phase = Phase.OVER;
    write.touchedMicros = target.timeMicros();
    write.tableIds().stream()
        .filter(table -> target.catalog().find(table).isPresent())
        .forEach(table -> new WriteHistory(target, table).settle());
    if (write.failure == null && write.build != null) {
      target.listener().completed(write.build);
    }
    var _ = sweep(write, 1);
  }

  private WriteResult outcomeOf(StagedWrite write) {
    if (write.phase != Phase.OVER) {
      return new WriteResult(WriteResult.Kind.RUNNING, write.number);
    }
    write.awaited = false;
    var _ = sweep(write, 0);
    if (write.failure != null) {
      throw write.failure;
    }
    return WriteResult.done(write.rowCount);
  }

  /**
   * Deletes up to so many stored steps, or pieces in their place, and returns how many are left.
   */
  private int sweep(StagedWrite write, int deletions) {
    int left = deletions;
    while (left > 0 && write.steps > 0) {
      left -= area.delete(write, Entry.STEP, --write.steps) ? 1 : 0;
    }
    while (left > 0 && write.pieces > write.nextPiece) {
      left -= area.delete(write, Entry.PIECE, --write.pieces) ? STEPS_PER_PIECE : 0;
    }
    if (write.steps == 0 && write.pieces == write.nextPiece && !write.awaited) {
      area.writes().remove(write);
    }
    return left;
  }
}
