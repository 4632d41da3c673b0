package io.tidemark.query.write;

import io.tidemark.dataflow.layout.RowWriter;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.PreparedQuery;
import io.tidemark.query.QueryContext;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.Transaction;
import io.tidemark.query.WriteAdmission;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.wire.Bindings;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.query.worker.OneShard;
import io.tidemark.query.write.TableWrites.Resolved;
import io.tidemark.runtime.Codec;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/** Runs requests that write. All that can fail is checked before anything is changed. */
public final class ShardWrites {
  /** In place of a row count: the statement has too many rows to look at inside an epoch. */
  public static final long NEEDS_SCAN = -1;

  private ShardWrites() {}

  /** Works as {@link ShardRequests#write} does. */
  public static byte[] write(
      byte[] request,
      Catalog catalog,
      ShardWriter shard,
      WriteAdmission admission,
      BiConsumer<RelationId, Batch> listener) {
    List<Resolved> resolved;
    try {
      resolved = changesOf(new WireReader(request), catalog, shard, admission);
    } catch (MeteredReader.TooLong _) {
      return new WireWriter().writeLong(NEEDS_SCAN).toBytes();
    }
    List<TableChange> changes = resolved.stream().map(Resolved::change).toList();
    admission.admit(demandOf(changes));
    for (TableChange change : changes) {
      new Constraints(change.table())
          .checkUnique(change.removed().batches(), change.added().batches(), shard);
    }
    try {
      changes.forEach(change -> apply(change, shard, listener));
    } catch (SqlException e) {
      // The caller would report "no effect" and commit the rest. This rolls the epoch back instead.
      throw new InvariantViolation("a write failed after it had changed rows: " + e.toText());
    }
    return new WireWriter()
        .writeLong(resolved.stream().mapToLong(Resolved::rowCount).sum())
        .toBytes();
  }

  private static List<Resolved> changesOf(
      WireReader in, Catalog catalog, ShardReader shard, WriteAdmission admission) {
    return switch (RequestKind.read(in)) {
      case CHANGE_ROWS -> readChanges(in, catalog, shard);
      case RUN_STATEMENT ->
          List.of(new Resolved(runStatement(in, catalog, new MeteredReader(shard, admission))));
      case APPLY_SCANNED ->
          List.of(
              new Resolved(
                  readEdit(in, catalog, shard)
                      .bringUpToDate(TableChange.readFrom(in, catalog), shard)));
      case GET_KEYS, SCAN_PREFIXES, SCAN_PAGE, SWEEP, READ_RANGE, READ_CHANGED, BACKUP_PAGE ->
          throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a read was sent as a write");
    };
  }

  private static WriteAdmission.Demand demandOf(List<TableChange> changes) {
    long added = changes.stream().mapToLong(change -> change.added().byteCount()).sum();
    long removed = changes.stream().mapToLong(change -> change.removed().byteCount()).sum();
    return new WriteAdmission.Demand(
        changes.stream()
            .mapToLong(change -> change.added().rowCount() + change.removed().rowCount())
            .sum(),
        added + removed,
        // An UPDATE that makes a number a byte longer does not count.
        added > 2 * removed
            || changes.stream()
                .anyMatch(change -> change.added().rowCount() > change.removed().rowCount()),
        listener ->
            changes.forEach(
                change -> change.forEachBatch(rows -> listener.accept(change.table().id(), rows))));
  }

  private static void apply(
      TableChange change, ShardWriter shard, BiConsumer<RelationId, Batch> listener) {
    RowWriter writer = StoredLayout.of(change.table()).newWriter();
    change.forEachBatch(rows -> {
      writer.write(rows, shard);
      listener.accept(change.table().id(), rows);
    });
  }

  /** Returns the request that runs an UPDATE or DELETE on the latest state. */
  static byte[] statementRequest(Statement.Write write, QueryContext context) {
    return beginWith(RequestKind.RUN_STATEMENT, write, context).toBytes();
  }

  /** Works as {@link Transaction#scan} does. */
  public static CompletableFuture<byte[]> scannedRequest(
      Statement.Write write,
      Catalog catalog,
      QueryContext context,
      Executor executor,
      LongConsumer memory) {
    return StatementRun.start(
        executor,
        run -> {
          Relation.Table table = TableChange.tableIn(catalog, write.table());
          RowEdit edit = new RowEdit(write, table, context);
          TableChange change = new TableChange(table, new WriteBudget(memory));
          PreparedQuery matching =
              new PlannedQuery(edit.matching(), catalog, QueryMemory.OF_PROCESS);
          return run.drain(matching, context, rows -> edit.apply(rows, change))
              .thenApply(_ -> {
                WireWriter out = beginWith(RequestKind.APPLY_SCANNED, write, context);
                change.writeTo(out);
                return out.toBytes();
              });
        });
  }

  private static WireWriter beginWith(
      RequestKind kind, Statement.Write write, QueryContext context) {
    return kind.begin()
        .writeBytes(Codec.encode(write))
        .writeBytes(Bindings.encode(RowEdit.parametersOf(write), context));
  }

  private static TableChange runStatement(WireReader in, Catalog catalog, ShardReader shard) {
    RowEdit edit = readEdit(in, catalog, shard);
    TableChange change = new TableChange(edit.table(), new WriteBudget());
    edit.applyTo(shard, change);
    return change;
  }

  private static RowEdit readEdit(WireReader in, Catalog catalog, ShardReader shard) {
    Statement.Write write = Codec.decode(in.readBytes(), Statement.Write.class);
    Bindings bindings = Bindings.decode(RowEdit.parametersOf(write), in.readBytes());
    Relation.Table table = TableChange.tableIn(catalog, write.table());
    return new RowEdit(write, table, bindings.contextOn(new OneShard(shard)));
  }

  private static List<Resolved> readChanges(WireReader in, Catalog catalog, ShardReader shard) {
    List<Resolved> changes = new ArrayList<>();
    while (in.hasMore()) {
      changes.add(TableWrites.readFrom(in, catalog).resolve(shard));
    }
    return changes;
  }
}
