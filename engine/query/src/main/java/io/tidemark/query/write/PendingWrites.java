package io.tidemark.query.write;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Returning;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.query.QueryContext;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.planning.RelationsRead;
import io.tidemark.query.wire.RequestKind;
import io.tidemark.query.wire.WireWriter;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A transaction's changes, table by table. */
public final class PendingWrites implements Transaction {
  private final WriteBudget budget;
  private final Upload upload;
  private final SortedMap<RelationId, PendingTable> tables = new TreeMap<>();

  private final TablesRead reads;

  /** The tables that it has read and that must not change, as when its DDL gives them up. */
  private final SortedMap<RelationId, WritePreconditions.Term> unchanged = new TreeMap<>();

  public PendingWrites(LongConsumer memory, Upload upload, TablesRead reads) {
    this.reads = reads;
    this.upload = upload;
    budget = new WriteBudget(bytes -> memory.accept(bytes + upload.unsentBytes()));
  }

  /** Works as {@link Transaction#autocommit} does. */
  public static CompletableFuture<byte[]> requestFor(
      Statement.Write write,
      Catalog catalog,
      QueryContext context,
      Executor executor,
      LongConsumer memory,
      Upload upload) {
    return StatementRun.start(
        executor,
        run -> {
          PendingWrites writes = new PendingWrites(memory, upload, new TablesRead());
          if (write instanceof Statement.Insert insert) {
            if (!Transaction.mergesAtGateway(insert)) {
              writes.begin(insert.table(), catalog, TableWrites.Mode.ONE_STATEMENT);
            } else if (!requireNonNull(insert.onConflict()).alwaysWrites()) {
              // The rows that fail its WHERE are not sent, so the shard cannot check them.
              writes.relyOnAllRows(catalog.get(insert.table()), context.epoch());
            }
            return writes
                .insertQuery(insert, catalog, context, run, null)
                .thenCompose(_ -> writes.prepare())
                .thenApply(_ -> writes.request());
          }
          if (write instanceof Statement.Truncate truncate) {
            writes.truncate(truncate, catalog);
            return CompletableFuture.completedFuture(writes.request());
          }
          return CompletableFuture.completedFuture(EditRequests.direct(write, catalog, context));
        });
  }

  @Override
  public CompletableFuture<Long> execute(
      Statement.Write write, Catalog catalog, QueryContext context, Executor executor) {
    return StatementRun.start(executor, run -> execute(write, catalog, context, run, null));
  }

  @Override
  public CompletableFuture<ReturnedRows> execute(
      Statement.Write write,
      Returning returning,
      Catalog catalog,
      QueryContext context,
      Executor executor) {
    return StatementRun.start(
        executor,
        run -> {
          ReturnedRows returned = new ReturnedRows(returning, context, budget);
          return execute(write, catalog, context, run, returned).thenApply(_ -> returned);
        });
  }

  private CompletableFuture<Long> execute(
      Statement.Write write,
      Catalog catalog,
      QueryContext context,
      StatementRun run,
      @Nullable ReturnedRows returned) {
    if (write instanceof Statement.Truncate truncate) {
      truncate(truncate, catalog);
      return CompletableFuture.completedFuture(0L);
    }
    if (write instanceof Statement.Insert insert && insert.onConflict() != null) {
      return insertQuery(insert, catalog, context, run, returned);
    }
    PendingTable table = pending(TableChange.tableIn(catalog, write.table()));
    return atEpoch(
        table,
        context,
        run,
        () ->
            write instanceof Statement.Insert insert
                ? insertQuery(insert, catalog, context, run, returned)
                : table.edit(write, catalog, context, run, returned));
  }

  /** Runs a statement over the table's earlier writes, and checks the keys that it adds. */
  private static CompletableFuture<Long> atEpoch(
      PendingTable table,
      QueryContext context,
      StatementRun run,
      Supplier<CompletableFuture<Long>> statement) {
    return table
        .catchUp(context, run)
        .thenCompose(_ -> statement.get())
        .thenCompose(count -> table.checkKeys(context, run).thenApply(_ -> count));
  }

  private void truncate(Statement.Truncate truncate, Catalog catalog) {
    truncate.tables().forEach(id -> begin(id, catalog, TableWrites.Mode.TRUNCATING));
  }

  /** Forgets a table's earlier writes. */
  private void begin(RelationId id, Catalog catalog, TableWrites.Mode mode) {
    PendingTable earlier =
        tables.put(
            id, new PendingTable(TableChange.tableIn(catalog, id), budget, upload, reads, mode));
    if (earlier != null) {
      earlier.budget().giveBackAll();
    }
  }

  @Override
  public void insert(Relation.Table table, Batch rows) {
    pending(table).insert(rows);
  }

  @Override
  public void follow(Catalog committed, Catalog defined) {
    tables.keySet().removeIf(id -> defined.find(id).isEmpty());
    tables.values().forEach(table -> table.nameAsIn(committed));
    reads
        .all()
        .forEach((id, reading) -> {
          Relation table = committed.find(id).orElse(null);
          // After a rename, the rows that others write would be missing from a copy in its place.
          if (table != null
              && defined
                  .find(id)
                  .filter(kept ->
                      !reading.mayBeCopied() || kept.qualifiedName().equals(table.qualifiedName()))
                  .isEmpty()) {
            relyOnAllRows(table, reading.epoch());
          }
        });
  }

  private void relyOnAllRows(Relation table, long sinceEpoch) {
    unchanged.put(
        table.id(), new WritePreconditions.Term(table.id(), table.name(), sinceEpoch, false, true));
  }

  @Override
  public void retarget(Map<RelationId, RelationId> ids) {
    SortedMap<RelationId, PendingTable> before = new TreeMap<>(tables);
    tables.clear();
    before
        .values()
        .forEach(table -> tables.put(ids.getOrDefault(table.boundId(), table.boundId()), table));
  }

  @Override
  public boolean isEmpty() {
    return unchanged.isEmpty() && tables.values().stream().allMatch(PendingTable::isEmpty);
  }

  @Override
  public CompletableFuture<?> room() {
    return upload.room();
  }

  @Override
  public CompletableFuture<?> prepare() {
    // The budget also counts 16 bytes for each row.
    if (!upload.isEmpty() || (upload.isPossible() && budget.usedBytes() > 2 * Upload.PIECE_BYTES)) {
      tables.values().forEach(PendingTable::sendAhead);
    }
    return upload.finish();
  }

  @Override
  public void close() {
    upload.abandon();
  }

  @Override
  public byte @Nullable [] requestByKeys() {
    WireWriter out = terms().begin(RequestKind.DELETE_KEYS);
    BytesVector all = new BytesVector();
    for (Map.Entry<RelationId, PendingTable> table : tables.entrySet()) {
      BytesVector keys = table.getValue().deletedKeys();
      if (keys == null || !DeletedKeys.gather(keys, all)) {
        return null;
      }
      DeletedKeys.of(table.getKey(), keys).writeTo(out);
    }
    return out.toBytes();
  }

  private WritePreconditions terms() {
    SortedMap<RelationId, WritePreconditions.Term> byTable = new TreeMap<>(unchanged);
    tables.forEach((id, table) -> byTable.put(id, table.term(id, unchanged.containsKey(id))));
    return new WritePreconditions(List.copyOf(byTable.values()));
  }

  @Override
  public byte[] request() {
    WritePreconditions terms = terms();
    if (!upload.isEmpty()) {
      Map<Integer, RelationId> bySlot = new TreeMap<>();
      tables.forEach((id, table) -> bySlot.put(table.slot().orElseThrow(), id));
      return upload.commit(bySlot, terms);
    }
    WireWriter out = terms.begin(RequestKind.CHANGE_ROWS);
    tables.forEach((id, table) -> table.writeTo(out, id));
    return out.toBytes();
  }

  private CompletableFuture<Long> insertQuery(
      Statement.Insert insert,
      Catalog catalog,
      QueryContext context,
      StatementRun run,
      @Nullable ReturnedRows returned) {
    for (RelationId read : RelationsRead.all(insert.rows(), catalog)) {
      PendingTable written = tables.get(read);
      if (written != null && !written.isEmpty()) {
        throw SqlException.unsupported(
            "reading \"%s\" after writing it in the same transaction"
                .formatted(catalog.get(read).name()));
      }
    }
    reads.note(Rels.scanned(insert.rows()), catalog, context.epoch());
    Relation.Table target = TableChange.tableIn(catalog, insert.table());
    PendingTable table = pending(target);
    PreparedQuery query = new PlannedQuery(insert.rows(), catalog);
    if (insert.onConflict() != null) {
      Proposals proposals = new Proposals(insert.onConflict(), table.budget());
      return run.drain(query, context, rows -> proposals.add(target, rows))
          .thenCompose(_ ->
              returned == null && table.tryToDefer(proposals)
                  ? deferred(table, proposals.rows().rowCount())
                  : atEpoch(
                      table,
                      context,
                      run,
                      () -> table.merge(List.of(proposals), true, context, run, returned)));
    }
    AtomicLong count = new AtomicLong();
    return run.drain(
            query,
            context,
            (rows, first) -> {
              // Rows may share a long value, and take far more once they are encoded.
              int end = RowLog.endOfPart(rows, first);
              Batch part = RowLog.slice(target.types(), rows, first, end);
              table.insert(part);
              if (returned != null) {
                returned.add(part);
              }
              count.addAndGet(end - first);
              return end;
            },
            upload::room)
        .thenApply(_ -> count.get());
  }

  private CompletableFuture<Long> deferred(PendingTable table, long rowCount) {
    table.sendAheadIfLarge();
    return upload.room().thenApply(_ -> rowCount);
  }

  private PendingTable pending(Relation.Table table) {
    return tables.computeIfAbsent(
        table.id(), _ -> new PendingTable(table, budget, upload, reads, TableWrites.Mode.PLAIN));
  }
}
