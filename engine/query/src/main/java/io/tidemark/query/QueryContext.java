package io.tidemark.query;

import io.soabase.recordbuilder.core.RecordBuilder;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.types.Batch;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What one execution of a statement sees. Nothing in it may change until the execution ends.
 *
 * @param parameters one vector of one row for each parameter, of the type that the plan gives it
 * @param epoch what {@code current_epoch()} returns
 * @param timeMicros what {@code now()} returns
 * @param errors the failures of views at this epoch
 * @param isPinned whether a pin has chosen the epoch, so that no retry can get past those
 * @param virtualRows gives a system table's rows, and is asked only for those that are read
 * @param fixedOrder whether stored rows must come in an order that does not depend on where their
 *     shards are, so that every run at this epoch gives the same result
 */
@RecordBuilder
public record QueryContext(
    Vector[] parameters,
    ShardAccess shards,
    long epoch,
    long timeMicros,
    List<RelationStatus> errors,
    boolean isPinned,
    Function<Relation.Virtual, CompletableFuture<Batch>> virtualRows,
    boolean fixedOrder)
    implements QueryContextBuilder.With {
  public QueryContext(
      Vector[] parameters,
      ShardAccess shards,
      long epoch,
      long timeMicros,
      List<RelationStatus> errors,
      Function<Relation.Virtual, CompletableFuture<Batch>> virtualRows) {
    this(parameters, shards, epoch, timeMicros, errors, false, virtualRows, false);
  }

  public QueryContext through(ShardAccess access) {
    return withShards(access);
  }

  public QueryContext inFixedOrder() {
    return withFixedOrder(true);
  }
}
