package io.tidemark.query.write;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.WriteTarget;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireReader;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/**
 * The rows that a DELETE removes, by their primary keys alone. Any other large write stores its
 * rows before it frees them, for which a full disk has no room.
 *
 * @param keys sorted, and no more than fit one piece of an upload
 */
record DeletedKeys(RelationId table, BytesVector keys) {
  /** Works as {@link Transaction#deleteByKeys} does. */
  static CompletableFuture<byte[]> find(
      Statement.Delete delete, Catalog catalog, QueryContext context, Executor executor) {
    return StatementRun.start(
        executor,
        run -> {
          Relation.Table table = TableChange.tableIn(catalog, delete.table());
          RowEdit edit = new RowEdit(delete, table, context, EvaluationSlices.unhurried());
          PreparedQuery matching = new PlannedQuery(edit.matching(), catalog);
          StoredLayout layout = StoredLayouts.of(table);
          BytesVector found = new BytesVector();
          return run.drain(
                  matching,
                  context,
                  rows -> {
                    if (!gather(layout.keysOf(rows), found)) {
                      throw new SqlException(
                          SqlState.INSUFFICIENT_RESOURCES, "this DELETE has too many keys");
                    }
                  })
              .thenApply(_ ->
                  of(table.id(), found)
                      .writeTo(
                          WritePreconditions.of(table, context.epoch())
                              .begin(RequestKind.DELETE_KEYS))
                      .toBytes());
        });
  }

  static DeletedKeys readFrom(WireReader in) {
    DeletedKeys deleted = new DeletedKeys(new RelationId(in.readInt()), new BytesVector());
    in.readVector(deleted.keys);
    return deleted;
  }

  static List<DeletedKeys> readAll(WireReader in) {
    List<DeletedKeys> tables = new ArrayList<>();
    while (in.hasMore()) {
      tables.add(readFrom(in));
    }
    return tables;
  }

  WireWriter writeTo(WireWriter out) {
    return out.writeLong(table.value()).writeVector(keys, 0);
  }

  /** Throws unless the disks have room for the {@link RemovalCost}. */
  static void requireRoom(List<DeletedKeys> tables, WriteTarget target, RemovalCost.Room room) {
    if (!RemovalCost.fits(tables, target, room)) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "a worker's disk is nearly full, and has no room for what indexes and views store to remove these rows; delete up to %d KiB of them at once, or try again in a few seconds"
              .formatted(room.shortBytes() >> 10));
    }
  }

  /** Adds keys to those that have been found, and returns whether all still fit. */
  static boolean gather(BytesVector keys, BytesVector found) {
    IntStream.range(0, keys.size).forEach(row -> found.addFrom(keys, row));
    return found.size <= Upload.PIECE_ROWS && found.used <= Upload.PIECE_BYTES;
  }

  /** Takes keys in any order. */
  static DeletedKeys of(RelationId table, BytesVector keys) {
    BytesVector sorted = new BytesVector();
    IntStream.range(0, keys.size)
        .mapToObj(keys::bytes)
        .sorted(Arrays::compareUnsigned)
        .forEach(sorted::add);
    return new DeletedKeys(table, sorted);
  }
}
