package io.tidemark.query.planning;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Futures;
import io.tidemark.query.operator.LookupThenScan;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.query.read.TableSize;
import io.tidemark.query.spill.Workspace;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Plans a query that joins what it scans once more, by the sizes that its relations have when it
 * runs. Those are rough, so the result must not depend on the order of rows. Safe from any thread.
 */
final class CountedPlans {
  /** With no more rows than this in any relation, any plan is quick. */
  private static final long FEW_ROWS = 8192;

  /** Smaller relations all count as this large, so that their growth makes no new plans. */
  private static final long LEAST_ROWS = 256;

  private final Rel plan;
  private final Catalog catalog;
  private final List<StoredLayout> relations;
  private final RowSource.Factory guessed;
  private final @Nullable LongSupplier nanos;
  private volatile @Nullable Planned latest;

  private record Planned(List<Long> sizes, CompletableFuture<RowSource.Factory> operators) {}

  /** Takes the operators that were planned from guesses, and the clock of their {@link Trace}. */
  CountedPlans(Rel plan, Catalog whole, RowSource.Factory guessed, @Nullable LongSupplier nanos) {
    this.nanos = nanos;
    this.plan = plan;
    this.guessed = guessed;
    catalog = RelationsRead.catalogWithIndexes(plan, whole);
    Layouts layouts = new Layouts(catalog);
    relations = Rels.scanned(plan).stream().flatMap(id -> layouts.of(id).stream()).toList();
  }

  RowSource create(OperatorContext execution) {
    return new Run(execution);
  }

  private CompletableFuture<RowSource.Factory> choose(OperatorContext execution) {
    QueryContext context = execution.context();
    Workspace workspace = execution.memory().workspace();
    // Another plan may read an index that has failed.
    if (workspace == null
        || context.errors().stream().anyMatch(error -> catalog.find(error.view()).isPresent())) {
      return CompletableFuture.completedFuture(guessed);
    }
    List<CompletableFuture<Long>> counts =
        relations.stream().map(layout -> TableSize.of(layout, context)).toList();
    return CompletableFuture.allOf(counts.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ -> planned(counts.stream().map(CountedPlans::rounded).toList(), workspace));
  }

  private static long rounded(CompletableFuture<Long> count) {
    return Long.highestOneBit(Math.max(LEAST_ROWS, count.resultNow()));
  }

  private CompletableFuture<RowSource.Factory> planned(List<Long> sizes, Workspace workspace) {
    if (sizes.stream().allMatch(size -> size < FEW_ROWS)) {
      return CompletableFuture.completedFuture(guessed);
    }
    Planned known = latest;
    if (known == null || !known.sizes.equals(sizes)) {
      known =
          new Planned(sizes, CompletableFuture.supplyAsync(() -> plan(sizes), workspace.threads()));
      latest = known;
    }
    return known.operators;
  }

  private RowSource.Factory plan(List<Long> sizes) {
    Map<RelationId, Long> counts = new HashMap<>();
    for (int i = 0; i < sizes.size(); i++) {
      counts.put(relations.get(i).relation().id(), sizes.get(i));
    }
    return new Planner(catalog, new Trace(nanos), counts, joinsBeforeFirstRow(plan))
        .plan(plan, Shape.whole(plan.types()).needed());
  }

  /**
   * Returns whether the joins that could look either side up are over before a plan yields a row. A
   * side that is scanned instead may have a failed row without a partner, and a run can only begin
   * again while it has yielded nothing.
   */
  private static boolean joinsBeforeFirstRow(Rel rel) {
    return switch (rel) {
      case Rel.Aggregate _ -> true;
      case Rel.Sort sort when !sort.order().isEmpty() -> true;
      case Rel.Unary unary -> joinsBeforeFirstRow(unary.input());
      case Rel.Join join when join.leftKeys().isEmpty() || join.kind() == Rel.JoinKind.LEFT ->
          join.inputs().stream().allMatch(CountedPlans::joinsBeforeFirstRow);
      default -> !ShardJoins.hasJoin(rel);
    };
  }

  private final class Run implements RowSource {
    private final OperatorContext execution;
    private RowSource.Factory factory = guessed;
    private RowSource operators;
    private @Nullable CompletableFuture<RowSource.Factory> choice;
    private boolean hasRows;

    Run(OperatorContext execution) {
      this.execution = execution;
      operators = guessed.create(execution);
    }

    @Override
    public void open() {
      choice = choose(execution);
      hasRows = false;
    }

    @Override
    public Step next() {
      if (choice != null) {
        if (!choice.isDone()) {
          return new Step.Wait(choice);
        }
        RowSource.Factory chosen = Futures.resultOf(choice);
        operators = chosen.equals(factory) ? operators : chosen.create(execution);
        factory = chosen;
        operators.open();
        choice = null;
      }
      try {
        Step step = operators.next();
        hasRows |= step instanceof Step.Rows;
        return step;
      } catch (SqlException e) {
        if (hasRows || factory.equals(guessed) || !LookupThenScan.isOfRow(e)) {
          throw e;
        }
        // The query must not begin to fail as its relations grow, for a row that it never needed.
        execution.restart();
        choice = CompletableFuture.completedFuture(guessed);
        return OperatorContext.YIELD;
      }
    }
  }
}
