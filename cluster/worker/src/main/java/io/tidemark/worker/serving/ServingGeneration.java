package io.tidemark.worker.serving;

import io.tidemark.protocol.Placement;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.storage.Delta;
import io.tidemark.storage.Store;
import io.tidemark.worker.context.GenerationScope;
import io.tidemark.worker.context.ReplicaContext;
import io.tidemark.worker.replicas.ReplicaManager;
import io.tidemark.worker.replicas.Transfers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A serving node's replicas in one generation. It belongs to the control loop. */
final class ServingGeneration {
  final Context context;
  final Transfers transfers;
  private final List<Delta> early = new ArrayList<>();
  private long earlyRoomBytes;
  private @Nullable ReplicaManager replicas;

  /** Nobody hears what is on this node's disk. */
  record Context(
      Network network, Clock clock, Store store, List<Loop> laneLoops, GenerationScope scope)
      implements ReplicaContext {
    @Override
    public Runnable statusChanged() {
      return () -> {};
    }
  }

  /** The workers do not wait for this node's rollback, so some deltas may have to. */
  ServingGeneration(Context context, Transfers transfers, long earlyRoomBytes) {
    this.context = context;
    this.transfers = transfers;
    this.earlyRoomBytes = earlyRoomBytes;
  }

  /** Does nothing until the rollback is on disk. */
  void withReplicas(Consumer<ReplicaManager> action) {
    ReplicaManager started = replicas;
    if (started != null) {
      context.scope().onControlLoop(() -> action.accept(started));
    }
  }

  void start(Placement placement, Runnable onApplied) {
    replicas = ReplicaManager.serving(context, placement, transfers);
    replicas.whenApplied(onApplied);
    replicas.receive(early);
    early.clear();
  }

  void receive(List<Delta> deltas) {
    if (replicas != null) {
      replicas.receive(deltas);
    } else if (earlyRoomBytes > 0) {
      earlyRoomBytes -= deltas.stream().mapToLong(delta -> delta.changes().length).sum();
      early.addAll(deltas);
    }
  }
}
