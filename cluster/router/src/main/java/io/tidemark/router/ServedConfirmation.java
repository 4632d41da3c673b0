package io.tidemark.router;

import io.tidemark.protocol.ServingReplicas;
import io.tidemark.types.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;

/** Has a serving node's queries wait until its own replicas hold the epoch that was confirmed. */
record ServedConfirmation(ServingReplicas replicas, Executor executor, Cluster.Confirmation queries)
    implements Cluster.Confirmation {
  @Override
  public void confirmed(Snapshot snapshot) {
    CompletableFuture<Void> reached =
        replicas.reach(((EpochSnapshot) snapshot).committed().stamp());
    if (reached.state() == Future.State.SUCCESS) {
      queries.confirmed(snapshot);
      return;
    }
    Snapshot.Hold hold = snapshot.hold();
    var _ =
        reached.whenComplete((_, failure) ->
            executor.execute(() -> {
              try (hold) {
                if (failure == null) {
                  queries.confirmed(snapshot);
                } else {
                  queries.failed((SqlException) failure);
                }
              }
            }));
    queries.awaitsRows();
  }

  @Override
  public void failed(SqlException cause) {
    queries.failed(cause);
  }
}
