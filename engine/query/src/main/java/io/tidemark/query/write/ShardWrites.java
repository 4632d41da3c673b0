package io.tidemark.query.write;

import io.tidemark.dataflow.layout.RowWriter;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.WriteResult;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.operator.Bindings;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.worker.OneShard;
import io.tidemark.query.write.TableWrites.Resolved;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.storage.ShardReader;
import io.tidemark.types.Batch;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs requests that write. All that can fail is checked before anything is changed. */
public final class ShardWrites {
  /** A statement that makes more of the rows that it finds runs outside the epoch. */
  private static final int MAX_EDITED_BYTES = 4 << 20;

  private final WriteTarget target;
  private final WriteAdmission admission;
  private final StagingArea area;
  private final StagedWrites staged;

  /** Ends a request, which has changed nothing so far. */
  private static final class Locked extends RuntimeException {
    private static final long serialVersionUID = 1;

    Locked() {
      super(null, null, false, false);
    }
  }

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
      WriteResult result = writes.run(request, build);
      writes.area.save();
      return result;
    } catch (Locked _) {
      return WriteResult.LOCKED;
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

  private WriteResult run(byte[] request, @Nullable RelationId build) {
    WireReader in = new WireReader(request);
    ShardReader shard = target.shard();
    return switch (RequestKind.read(in)) {
      case CHANGE_ROWS ->
          apply(
              () -> readTables(request).stream().map(this::resolve).toList(),
              () -> staged.applyUnchecked(readTables(request), build),
              build);
      case RUN_STATEMENT ->
          apply(() -> List.of(runStatement(in)), () -> WriteResult.NEEDS_SCAN, build);
      case APPLY_SCANNED ->
          apply(
              () -> List.of(readScanned(in, this::unlocked, shard)),
              () -> WriteResult.NEEDS_SCAN,
              build);
      case STAGE -> staged.stage(in, request.length);
      case COMMIT_STAGED -> staged.commit(in, build);
      case AWAIT_STAGED -> staged.await(in);
      case DISCARD_STAGED -> staged.discard(in);
      default -> throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a read was sent as a write");
    };
  }

  private WriteResult apply(
      Supplier<List<Resolved>> resolver,
      Supplier<WriteResult> ifTooLong,
      @Nullable RelationId build) {
    List<Resolved> resolved;
    try {
      resolved = resolver.get();
    } catch (MeteredReader.TooLong _) {
      return ifTooLong.get();
    } catch (HeapGuard.Exhausted e) {
      throw forClient(e);
    }
    List<TableChange> changes = resolved.stream().map(Resolved::change).toList();
    WriteAdmission.Demand demand = demandOf(changes);
    if (!admission.admits(demand)) {
      return WriteResult.BUSY;
    }
    changes.forEach(change -> change.checkUnique(target.shard()));
    if (!admission.fitsAtOnce(demand)) {
      return staged.applyChecked(resolved, build);
    }
    changes.forEach(change -> apply(change.table(), change::forEachBatch, target));
    var _ = admission.spend(demand.rows(), demand.bytes());
    if (build != null) {
      target.listener().completed(build);
    }
    return WriteResult.done(resolved.stream().mapToLong(Resolved::rowCount).sum());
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
    RowWriter writer = StoredLayout.of(table).newWriter();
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

  private Relation.Table unlocked(RelationId id) {
    if (area.isLocked(id)) {
      throw new Locked();
    }
    return TableChange.tableIn(target.catalog(), id);
  }

  private List<TableWrites> readTables(byte[] request) {
    WireReader in = new WireReader(request);
    var _ = RequestKind.read(in);
    List<TableWrites> tables = new ArrayList<>();
    while (in.hasMore()) {
      tables.add(TableWrites.readFrom(in, this::unlocked));
    }
    return tables;
  }

  private Resolved resolve(TableWrites writes) {
    return writes.resolve(
        writes.mode() == TableWrites.Mode.TRUNCATING
            ? new MeteredReader(target.shard(), admission)
            : target.shard());
  }

  private Resolved runStatement(WireReader in) {
    ShardReader shard = new MeteredReader(target.shard(), admission);
    RowEdit edit = readEdit(in, this::unlocked, shard);
    WriteBudget budget =
        new WriteBudget(bytes -> {
          if (bytes > MAX_EDITED_BYTES) {
            throw new MeteredReader.TooLong();
          }
        });
    TableChange change = new TableChange(edit.table(), budget);
    edit.applyTo(shard, change);
    return new Resolved(change);
  }

  /** Reads the rows that a long statement has found, and brings them up to date. */
  static Resolved readScanned(
      WireReader in, Function<RelationId, Relation.Table> tables, ShardReader shard) {
    return new Resolved(
        readEdit(in, tables, shard).bringUpToDate(TableChange.readFrom(in, tables), shard));
  }

  private static RowEdit readEdit(
      WireReader in, Function<RelationId, Relation.Table> tables, ShardReader shard) {
    Statement.Write write = Codec.decode(in.readBytes(), Statement.Write.class);
    Bindings bindings = Bindings.decode(RowEdit.parametersOf(write), in.readBytes());
    return new RowEdit(write, tables.apply(write.table()), bindings.contextOn(new OneShard(shard)));
  }
}
