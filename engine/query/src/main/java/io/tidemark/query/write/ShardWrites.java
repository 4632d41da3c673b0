package io.tidemark.query.write;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.RowWriter;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.WriteResult;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.types.Batch;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs requests that write. All that can fail is checked before anything is changed. */
public final class ShardWrites {
  /** Writes that come after the others of their epoch have taken so long wait for the next. */
  private static final long LATEST_START_NANOS = Duration.ofMillis(600).toNanos();

  /** An UPDATE that stores no more than this may go on in a full disk's reserve. */
  static final int SMALL_UPDATE_BYTES = 16 << 10;

  /** The writes of several epochs go by the same report of the free space. */
  private static final int FREE_BYTES_PER_STORED_BYTE = 8;

  private final WriteTarget target;
  private final WriteAdmission admission;
  private final StagingArea area;
  private final StagedWrites staged;

  private ShardWrites(WriteTarget target, WriteAdmission admission) {
    this.target = target;
    this.admission = admission;
    area = new StagingArea(target.shard());
    staged = new StagedWrites(target, admission, area);
  }

  /** Works as {@link ShardRequests#write} does. */
  public static WriteResult write(
      byte[] request, @Nullable RelationId build, WriteTarget target, WriteAdmission admission) {
    ShardWrites writes = new ShardWrites(target, admission);
    try {
      WriteResult result =
          writes.run(new WireReader(request), request.length, build, Reservation.NO_HOLDER);
      writes.area.save();
      return result;
    } catch (SqlException e) {
      // A staged write that has failed may have left pieces to delete.
      writes.area.save();
      throw e;
    }
  }

  /** Works as {@link ShardRequests#resumeWrites} does. */
  public static void resume(WriteTarget target, WriteAdmission admission) {
    ShardWrites writes = new ShardWrites(target, admission);
    writes.staged.resume();
    writes.area.save();
  }

  /** Works as {@link ShardRequests#mayStoreRows} does. */
  static boolean mayStoreRows(WireReader in) {
    return switch (RequestKind.read(in)) {
      case AS_HOLDER -> {
        var _ = in.readLong();
        yield mayStoreRows(in);
      }
      case ON_TERMS -> {
        var _ = WritePreconditions.readFrom(in);
        yield mayStoreRows(in);
      }
      case CHANGE_ROWS, RUN_STATEMENT, STAGE -> true;
      default -> false;
    };
  }

  private WriteResult run(WireReader in, int bytes, @Nullable RelationId build, long holder) {
    return switch (RequestKind.read(in)) {
      case AS_HOLDER -> run(in, bytes, build, in.readLong());
      case ON_TERMS -> commit(WritePreconditions.readFrom(in), in, build, holder);
      case EXTEND_RESERVATION -> Reservation.extend(target, holder, in);
      case PIN_WAITS -> WaitingPins.note(target);
      case STAGE -> staged.stage(in, bytes);
      case AWAIT_STAGED -> staged.await(in);
      case DISCARD_STAGED -> staged.discard(in);
      default -> throw noWrite();
    };
  }

  /** All requests that change rows pass through here. */
  private WriteResult commit(
      WritePreconditions terms, WireReader in, @Nullable RelationId build, long holder) {
    RequestKind kind = RequestKind.read(in);
    List<Reservation> reservations =
        terms.all().stream().map(term -> new Reservation(target, term.table())).toList();
    if (!terms.check(target, area)
        || reservations.stream().anyMatch(each -> each.keepsOut(holder))) {
      if (kind == RequestKind.COMMIT_STAGED) {
        staged.touch(in.readLong());
      }
      return WriteResult.LOCKED;
    }
    if (admission.elapsedNanos() > LATEST_START_NANOS) {
      return WriteResult.BUSY;
    }
    Resolver resolver =
        new Resolver(target, admission, terms, id -> TableChange.tableIn(target.catalog(), id));
    WriteResult result =
        switch (kind) {
          case CHANGE_ROWS -> {
            List<TableWrites> tables = new ArrayList<>();
            while (in.hasMore()) {
              tables.add(TableWrites.readFrom(in, resolver.tables()));
            }
            yield apply(
                () -> tables.stream().map(resolver::whole).toList(),
                () -> staged.applyUnchecked(tables, terms, build),
                terms,
                build);
          }
          case RUN_STATEMENT ->
              apply(
                  () -> List.of(resolver.statement(in)),
                  () -> WriteResult.NEEDS_SCAN,
                  terms,
                  build);
          case RESERVE -> {
            reservations.forEach(reservation -> reservation.take(holder));
            yield WriteResult.done(0);
          }
          case DELETE_KEYS -> staged.deleteKeys(DeletedKeys.readAll(in), terms);
          case COMMIT_STAGED -> staged.commit(in, terms, build);
          default -> throw noWrite();
        };
    if (build != null && !result.equals(WriteResult.BUSY)) {
      terms.closeTables(target, build);
    }
    if (holder != Reservation.NO_HOLDER && kind != RequestKind.RESERVE && result.hasBegun()) {
      reservations.forEach(reservation -> reservation.giveBack(holder));
    }
    return result;
  }

  private static SqlException noWrite() {
    return new SqlException(SqlState.PROTOCOL_VIOLATION, "a read was sent as a write");
  }

  private WriteResult apply(
      Supplier<List<Resolved>> resolver,
      Supplier<WriteResult> ifTooLong,
      WritePreconditions terms,
      @Nullable RelationId build) {
    List<Resolved> resolved;
    try {
      resolved = EpochWork.firstTry(admission, resolver);
      resolved.forEach(each -> each.change().checkUnique(target.shard()));
    } catch (MeteredReader.TooLong _) {
      return ifTooLong.get();
    } catch (HeapGuard.Exhausted e) {
      throw forClient(e);
    }
    List<TableChange> changes = resolved.stream().map(Resolved::change).toList();
    for (TableChange change : changes) {
      if (change.changedRows() > 0) {
        target.requireUnblocked(change.table().id());
      }
    }
    if (changes.stream().mapToLong(change -> change.added().byteCount()).sum()
        > SMALL_UPDATE_BYTES) {
      // Old versions stay until they are merged away, so even an UPDATE takes space.
      admission.requireDisk();
    }
    WriteAdmission.Demand demand = demandOf(changes);
    requireRoomToRemove(changes, demand);
    if (!admission.admits(demand)) {
      return WriteResult.BUSY;
    }
    if (!admission.fitsAtOnce(demand)) {
      return staged.applyChecked(resolved, terms, build);
    }
    for (Resolved each : resolved) {
      Relation.Table table = each.change().table();
      apply(table, each.change()::forEachBatch, target);
      new WriteHistory(target, table.id()).record(table, each.keys());
    }
    var _ = admission.spend(demand.rows(), demand.bytes());
    if (build != null) {
      target.listener().completed(build);
    }
    return WriteResult.done(resolved.stream().mapToLong(Resolved::rowCount).sum());
  }

  /**
   * Removed rows may be stored once more for an undo, and by each index and view, before any space
   * is freed. A deletion that is refused here is sent again as {@link DeletedKeys}.
   */
  private void requireRoomToRemove(List<TableChange> changes, WriteAdmission.Demand demand) {
    long roomBytes =
        Math.max(SMALL_UPDATE_BYTES, admission.freeDiskBytes() / FREE_BYTES_PER_STORED_BYTE);
    if (demand.bytes() + demand.viewBytes() <= roomBytes
        || admission.freeDiskShare() >= StagedRun.ROOMY_DISK_SHARE) {
      return;
    }
    long copiedBytes = 0;
    for (TableChange change : changes) {
      long removed = change.removed().byteCount();
      copiedBytes +=
          removed == 0 ? 0 : removed * target.catalog().withDependents(change.table().id()).size();
    }
    if (copiedBytes > roomBytes) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "a worker's disk is nearly full, and has no room to change so many rows; change fewer at once");
    }
  }

  private WriteAdmission.Demand demandOf(List<TableChange> changes) {
    long added = changes.stream().mapToLong(change -> change.added().byteCount()).sum();
    long removed = changes.stream().mapToLong(change -> change.removed().byteCount()).sum();
    return new WriteAdmission.Demand(
        changes.stream().mapToLong(TableChange::changedRows).sum(),
        added + removed,
        changes.stream()
            .mapToLong(change ->
                target
                    .listener()
                    .costOf(change.table().id())
                    .of(change.changedRows(), change.byteCount()))
            .sum(),
        // An UPDATE that makes a number a byte longer does not count.
        added > 2 * removed
            || changes.stream()
                .anyMatch(change -> change.added().rowCount() > change.removed().rowCount()));
  }

  /** Stores batches of changes that have been checked, and tells the table's views. */
  static void apply(Relation.Table table, Consumer<Consumer<Batch>> batches, WriteTarget target) {
    RowWriter writer = StoredLayouts.of(table).newWriter();
    try {
      batches.accept(rows -> {
        writer.write(rows, target.shard());
        target.listener().changed(table.id(), rows);
      });
    } catch (SqlException e) {
      // The caller would report "no effect" and commit the rest. This rolls the epoch back instead.
      throw new InvariantViolation("a write failed after it had changed rows: " + e.toText());
    }
  }

  /** Returns the error for a failure that came before any row was changed. */
  static SqlException forClient(RuntimeException failure) {
    return switch (failure) {
      case SqlException error -> error;
      case HeapGuard.Exhausted _ ->
          new SqlException(
              SqlState.INSUFFICIENT_RESOURCES, "the write had no effect: " + failure.getMessage());
      default ->
          new SqlException(
              SqlState.PROTOCOL_VIOLATION, "the write's rows cannot be read: " + failure);
    };
  }
}
