package io.tidemark.query.write;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.query.QueryContext;
import io.tidemark.query.operator.Expressions;
import io.tidemark.query.planning.PlannedQuery;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.planning.WriteCandidates;
import io.tidemark.types.Batch;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Finds the rows that a table has, at a transaction's epoch, under the keys of some new rows. */
final class EpochKeys {
  private final PreparedQuery taken;
  private final RelationId table;
  private final int width;

  EpochKeys(Relation.Table table) {
    Relation.Virtual newRows =
        new Relation.Virtual(
            new RelationId(table.id().value() + 1),
            RelationHeader.inPublic("new rows"),
            table.columns());
    Rel plan =
        new Rel.Join(
            Rel.JoinKind.INNER,
            new Rel.Scan(newRows.id(), table.types()),
            WriteCandidates.all(table),
            table.primaryKey(),
            table.primaryKey(),
            false,
            null);
    Catalog catalog = new Catalog(0, newRows.id().value() + 1, List.of(table, newRows));
    Rel stored =
        new Rel.Project(plan, Expressions.references(table.columns().size(), table.types()));
    this.table = table.id();
    width = table.columns().size();
    taken = new PlannedQuery(stored, catalog);
  }

  CompletableFuture<?> findTaken(
      Batch rows, QueryContext at, StatementRun run, Consumer<Batch> sink) {
    QueryContext context =
        // The id that stands for the new rows may be a real relation's.
        at.withErrors(at.errors().stream().filter(error -> error.view().equals(table)).toList())
            .withFixedOrder(false)
            .withVirtualRows(_ ->
                CompletableFuture.completedFuture(
                    new Batch(Arrays.copyOf(rows.columns(), width), rows.size())));
    return run.drain(taken, context, sink);
  }
}
