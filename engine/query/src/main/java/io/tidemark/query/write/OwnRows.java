package io.tidemark.query.write;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Rels;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.QueryMemory;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.planning.WriteCandidates;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import io.tidemark.types.codec.KeyCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Shows one query a transaction's writes. In its plan, each written table becomes the stored rows
 * without the removed ones, and then the added ones.
 */
final class OwnRows {
  private final List<Relation> relations;
  private final Map<RelationId, Rel> tables = new HashMap<>();
  private final Map<RelationId, Batch> rows = new HashMap<>();
  private int nextId;

  OwnRows(Catalog catalog) {
    relations = new ArrayList<>(catalog.userRelations());
    nextId = catalog.nextId();
  }

  /** In a table without a key, a join would not tell a removed 1.0 from a 1.00 that stays. */
  static boolean canHide(Relation.Table table, RowLog removed) {
    return removed.rowCount() == 0
        || !table.primaryKey().isEmpty()
        || table.types().stream().allMatch(KeyCodec::isLossless);
  }

  /** Takes writes that have no proposals left. */
  void add(TableWrites writes) {
    TableChange change = writes.change();
    Relation.Table table = change.table();
    Rel added = scanOf(table, change.added());
    tables.put(
        table.id(),
        writes.mode() == TableWrites.Mode.TRUNCATING
            ? added
            : new Rel.Union(List.of(storedRowsLeftBy(change), added)));
  }

  Supplier<Cursor> prepare(Rel plan, QueryContext at) {
    PreparedQuery query =
        new PlannedQuery(
            rewritten(plan), new Catalog(0, nextId, relations), QueryMemory.OF_PROCESS);
    QueryContext context =
        new QueryContext(
            at.parameters(),
            at.shards(),
            at.epoch(),
            at.timeMicros(),
            at.errors(),
            table -> CompletableFuture.completedFuture(requireNonNull(rows.get(table.id()))));
    return () -> query.open(context);
  }

  private Rel storedRowsLeftBy(TableChange change) {
    Relation.Table table = change.table();
    Rel stored = WriteCandidates.all(table);
    if (change.removed().rowCount() == 0) {
      return stored;
    }
    List<Integer> key =
        table.primaryKey().isEmpty()
            ? IntStream.range(0, table.columns().size()).boxed().toList()
            : table.primaryKey();
    Rel removed = scanOf(table, change.removed());
    return new Rel.Join(Rel.JoinKind.ANTI, stored, removed, key, key, true, null);
  }

  private Rel scanOf(Relation.Table table, RowLog log) {
    RelationId id = new RelationId(nextId++);
    relations.add(new Relation.Virtual(id, "own rows " + id.value(), table.columns()));
    rows.put(id, log.whole());
    return new Rel.Scan(id, table.types());
  }

  private Rel rewritten(Rel plan) {
    return plan instanceof Rel.Scan scan
        ? tables.getOrDefault(scan.relation(), scan)
        : Rels.withInputs(plan, plan.inputs().stream().map(this::rewritten).toList());
  }
}
