package io.tidemark.query.write;

import io.tidemark.dataflow.layout.RowWriter;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.wire.Bindings;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.query.worker.OneShard;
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
import java.util.function.BiConsumer;

/** Runs requests that write. All that can fail is checked before anything is changed. */
public final class ShardWrites {
  private ShardWrites() {}

  /** Works as {@link ShardRequests#write} does. */
  public static byte[] write(
      byte[] request, Catalog catalog, ShardWriter shard, BiConsumer<RelationId, Batch> listener) {
    WireReader in = new WireReader(request);
    List<TableChange> changes =
        switch (RequestKind.read(in)) {
          case CHANGE_ROWS -> readChanges(in, catalog, shard);
          case RUN_STATEMENT -> List.of(runStatement(in, catalog, shard));
          case GET_KEYS, SCAN_PREFIXES, SCAN_PAGE, SWEEP, READ_RANGE, READ_CHANGED, BACKUP_PAGE ->
              throw new SqlException(SqlState.PROTOCOL_VIOLATION, "a read was sent as a write");
        };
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
        .writeLong(changes.stream().mapToLong(TableChange::rowCount).sum())
        .toBytes();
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
    return RequestKind.RUN_STATEMENT
        .begin()
        .writeBytes(Codec.encode(write))
        .writeBytes(Bindings.encode(RowEdit.parametersOf(write), context))
        .toBytes();
  }

  private static TableChange runStatement(WireReader in, Catalog catalog, ShardReader shard) {
    Statement.Write write = Codec.decode(in.readBytes(), Statement.Write.class);
    Bindings bindings = Bindings.decode(RowEdit.parametersOf(write), in.readBytes());
    Relation.Table table = TableChange.tableIn(catalog, write.table());
    TableChange change = new TableChange(table, new WriteBudget());
    new RowEdit(write, table, bindings.contextOn(new OneShard(shard))).applyTo(shard, change);
    return change;
  }

  private static List<TableChange> readChanges(WireReader in, Catalog catalog, ShardReader shard) {
    List<TableChange> changes = new ArrayList<>();
    while (in.hasMore()) {
      TableChange change = TableChange.readFrom(in, catalog);
      new Constraints(change.table()).checkUnchanged(change.removed(), shard);
      changes.add(change);
    }
    return changes;
  }
}
