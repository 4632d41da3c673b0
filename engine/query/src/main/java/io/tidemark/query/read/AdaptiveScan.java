package io.tidemark.query.read;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Expr;
import io.tidemark.query.QueryContext;
import io.tidemark.query.ReadCache;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Futures;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.operator.Shape;
import io.tidemark.types.Batch;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a relation from all its shards, in the way that suits the rows that it finds. If a {@link
 * Sweep} finds few, all queries share them and work on them here. Otherwise the work goes to the
 * shards.
 */
public final class AdaptiveScan implements RowSource {
  /**
   * The two ways to the same rows.
   *
   * @param conditions those that filter the stored rows directly
   * @param here plans the operators above a source of stored rows
   * @param atShards plans the operators above a {@link ShardScan}
   */
  public record Plan(
      StoredLayout layout,
      KeySpan span,
      List<Expr> conditions,
      Function<Function<Shape, Factory>, Factory> here,
      Factory atShards) {}

  private final OperatorContext execution;
  private final Plan plan;
  private final SpanValues span;
  private final RowSource here;
  private @Nullable RowSource atShards;
  private @Nullable CompletableFuture<?> sweep;
  private @Nullable RowSource chosen;
  private SweptRows swept = SweptRows.TOO_MANY;

  public AdaptiveScan(OperatorContext execution, Plan plan) {
    this.execution = execution;
    this.plan = plan;
    span = new SpanValues(execution, plan.span);
    here = plan.here.apply(shape -> _ -> new Rows(shape)).create(execution);
    execution.atEachEnd(() -> {
      sweep = null;
      keep(SweptRows.TOO_MANY);
    });
  }

  private void keep(SweptRows rows) {
    if (!rows.equals(SweptRows.TOO_MANY)) {
      rows.addReader(execution.memory());
    }
    if (!swept.equals(SweptRows.TOO_MANY)) {
      swept.removeReader();
    }
    swept = rows;
  }

  @Override
  public void open() {
    chosen = null;
    ReadCache cache = execution.context().shards().cache();
    sweep = cache == null ? CompletableFuture.completedFuture(SweptRows.TOO_MANY) : share(cache);
  }

  @Override
  public Step next() {
    if (chosen == null) {
      if (!requireNonNull(sweep).isDone()) {
        // One query's cancel must not reach the others.
        return new Step.Wait(sweep.copy());
      }
      keep((SweptRows) Futures.resultOf(sweep));
      RowSource suitable = here;
      if (swept.equals(SweptRows.TOO_MANY)) {
        atShards = atShards == null ? plan.atShards.create(execution) : atShards;
        suitable = atShards;
      }
      suitable.open();
      chosen = suitable;
    }
    return chosen.next();
  }

  private CompletableFuture<?> share(ReadCache cache) {
    QueryContext context = execution.context();
    StoredLayout layout = plan.layout;
    Sweep wanted = new Sweep(layout.table(), plan.span.skipped(), span.range());
    // The rows are shared once decoded, and versions of a relation read one table differently.
    Object key = List.of(wanted, layout.relation().id(), layout.relation().columns().size());
    long since =
        context.shards().unchangedSince(layout.table(), layout.isSingleton(), context.epoch());
    if (cache.get(key, since) instanceof CompletableFuture<?> known
        && !known.isCompletedExceptionally()) {
      return known;
    }
    CompletableFuture<SweptRows> started =
        wanted.start(context.shards(), Shards.of(layout, context.shards()));
    if (!started.isDone()) {
      cache.put(key, since, started, 0);
    }
    var _ = started.thenAccept(rows -> cache.put(key, since, started, rows.sizeBytes()));
    return started;
  }

  /** Yields the rows that the sweep has found. */
  private final class Rows implements RowSource {
    private final Shape shape;
    private final FilteredDecoder decoder;
    private int chunk;

    Rows(Shape shape) {
      this.shape = shape;
      decoder = new FilteredDecoder(execution, plan.layout, shape.needed(), plan.conditions);
    }

    @Override
    public void open() {
      chunk = 0;
    }

    @Override
    public Step next() {
      while (chunk < swept.chunkCount()) {
        if (execution.shouldYield()) {
          return OperatorContext.YIELD;
        }
        // A view's formulas can be interrupted, and the chunk is then still to come.
        Batch rows = swept.decode(chunk, shape, decoder);
        chunk++;
        execution.spend(rows.size());
        if (rows.size() > 0) {
          return new Step.Rows(rows);
        }
      }
      return Step.DONE;
    }
  }
}
