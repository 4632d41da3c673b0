package io.tidemark.query;

import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.ViewError;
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
 * @param virtualRows gives a system table's rows, and is asked only for those that are read
 * @param fixedOrder whether stored rows must come in an order that does not depend on where their
 *     shards are, so that every run at this epoch gives the same result
 */
public record QueryContext(
    Vector[] parameters,
    ShardAccess shards,
    long epoch,
    long timeMicros,
    List<ViewError> errors,
    Function<Relation.Virtual, CompletableFuture<Batch>> virtualRows,
    boolean fixedOrder) {
  public QueryContext(
      Vector[] parameters,
      ShardAccess shards,
      long epoch,
      long timeMicros,
      List<ViewError> errors,
      Function<Relation.Virtual, CompletableFuture<Batch>> virtualRows) {
    this(parameters, shards, epoch, timeMicros, errors, virtualRows, false);
  }

  public QueryContext through(ShardAccess access) {
    return new QueryContext(parameters, access, epoch, timeMicros, errors, virtualRows, fixedOrder);
  }

  public QueryContext inFixedOrder() {
    return new QueryContext(parameters, shards, epoch, timeMicros, errors, virtualRows, true);
  }
}
