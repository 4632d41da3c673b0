package io.tidemark.query.write;

import io.tidemark.dataflow.heap.HeapShard;
import io.tidemark.dataflow.layout.RowWriter;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.operator.RowBuffer;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.planning.Candidates;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.wire.Bindings;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.query.worker.OneShard;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import io.tidemark.types.codec.RowCodec;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table as a transaction sees it: the rows of its epoch, less those that it has removed, plus
 * its own.
 */
final class PendingTable {
  private final Relation.Table table;
  private final WriteBudget budget;
  private final Constraints constraints;
  private final RowCodec rowCodec;
  private final RowWriter writer;
  private final RowLog removed;
  private final Set<ByteBuffer> removedRows = new HashSet<>();
  private final Set<ByteBuffer> freedKeys = new HashSet<>();
  private final HeapShard own = new HeapShard();

  /** Added rows whose keys nobody has checked. If no statement follows, only the commit does. */
  private final RowLog unchecked;

  private @Nullable EpochKeys epochKeys;

  PendingTable(Relation.Table table, WriteBudget budget) {
    this.table = table;
    this.budget = budget;
    this.constraints = new Constraints(table);
    this.rowCodec = RowCodec.of(table.types());
    this.writer = StoredLayout.of(table).newWriter();
    this.removed = new RowLog(table, budget);
    this.unchecked = new RowLog(table, budget);
  }

  void insert(Batch rows) {
    Constraints.checkNotNull(table, rows);
    unchecked.add(rows);
  }

  /**
   * Runs an UPDATE or DELETE, once {@link #checkKeys} has run, and completes with its row count.
   */
  CompletableFuture<Long> edit(
      Statement.Write write, Catalog catalog, QueryContext context, StatementRun run) {
    RowEdit edit = new RowEdit(write, table, context);
    // The old forms of the transaction's own rows are not sent, so they are not counted.
    TableChange ofOwn =
        new TableChange(table, new RowLog(table, new WriteBudget()), new RowLog(table, budget));
    edit.applyTo(own, ofOwn);
    TableChange ofEpoch = new TableChange(table, budget);
    // The condition must not see rows that are gone, because it might fail on them.
    Rel plan = removedRows.isEmpty() ? edit.matching() : edit.candidates();
    return run.drain(
            new PlannedQuery(plan, catalog, QueryMemory.OF_PROCESS),
            context,
            rows -> edit.apply(withoutRemoved(rows), ofEpoch))
        .thenApply(_ -> record(ofOwn, ofEpoch));
  }

  /** Checks the keys of the rows added so far, and makes them visible to later statements. */
  CompletableFuture<?> checkKeys(QueryContext context, StatementRun run) {
    RowLog fresh = new RowLog(table, budget);
    fresh.takeFrom(unchecked);
    CompletableFuture<?> checked = CompletableFuture.completedFuture(fresh);
    for (Supplier<Batch> rows : fresh.deferred()) {
      checked = checked.thenCompose(_ -> adopt(rows.get(), context, run));
    }
    return checked;
  }

  boolean isEmpty() {
    return removed.rowCount() == 0 && unchecked.rowCount() == 0 && own.rowCount() == 0;
  }

  void writeTo(WireWriter out, RelationId target) {
    RowLog added = new RowLog(table, new WriteBudget());
    QueryContext noValues = new Bindings(new Vector[0], 0, 0).contextOn(new OneShard(own));
    LocalQuery.run(table, Candidates.all(table), noValues, own, added::add);
    added.addAll(unchecked);
    new TableChange(table.renumbered(_ -> target), removed, added).writeTo(out);
  }

  private long record(TableChange ofOwn, TableChange ofEpoch) {
    long count = ofOwn.rowCount() + ofEpoch.rowCount();
    ofOwn.removed().batches().forEach(this::removeOwn);
    ofEpoch.removed().batches().forEach(this::hide);
    removed.takeFrom(ofEpoch.removed());
    unchecked.takeFrom(ofOwn.added());
    unchecked.takeFrom(ofEpoch.added());
    return count;
  }

  private void removeOwn(Batch rows) {
    writer.write(TableChange.retraction(rows), own);
    budget.index(-rows.size());
    budget.giveBack(rows.size(), rowCodec.encodeBatch(rows).length);
  }

  private void hide(Batch rows) {
    budget.index(rows.size());
    BytesVector encoded = encode(rows);
    BytesVector keys = constraints.keysOf(rows);
    for (int row = 0; row < rows.size(); row++) {
      removedRows.add(ByteBuffer.wrap(encoded.bytes(row)));
      freedKeys.add(ByteBuffer.wrap(keys.bytes(row)));
    }
  }

  /** Equal rows always match the same statements, so all copies of a removed row are gone. */
  private Batch withoutRemoved(Batch rows) {
    BytesVector encoded = encode(rows);
    int[] kept =
        IntStream.range(0, rows.size())
            .filter(row -> !removedRows.contains(ByteBuffer.wrap(encoded.bytes(row))))
            .toArray();
    RowBuffer visible = new RowBuffer(Shape.whole(table.types()));
    visible.gather(rows, kept, kept.length);
    return visible.batch();
  }

  private CompletableFuture<?> adopt(Batch rows, QueryContext context, StatementRun run) {
    constraints.checkUnique(Stream.empty(), Stream.of(rows), own);
    budget.index(rows.size());
    writer.write(rows, own);
    if (table.primaryKey().isEmpty()) {
      return CompletableFuture.completedFuture(rows);
    }
    if (epochKeys == null) {
      epochKeys = new EpochKeys(table);
    }
    return epochKeys.findTaken(rows, context, run, this::requireFreed);
  }

  private void requireFreed(Batch rows) {
    BytesVector keys = constraints.keysOf(rows);
    for (int row = 0; row < rows.size(); row++) {
      if (!freedKeys.contains(ByteBuffer.wrap(keys.bytes(row)))) {
        throw constraints.duplicateKey(rows, row);
      }
    }
  }

  private BytesVector encode(Batch rows) {
    BytesVector encoded = new BytesVector();
    rowCodec.encode(rows, encoded);
    return encoded;
  }
}
