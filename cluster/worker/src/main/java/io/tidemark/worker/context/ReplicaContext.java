package io.tidemark.worker.context;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.storage.Shard;
import io.tidemark.storage.Store;
import io.tidemark.types.NodeId;
import java.util.List;

/** What keeping replicas up to date takes during one generation, on a worker or a serving node. */
public interface ReplicaContext {
  Network network();

  Clock clock();

  Store store();

  /** Returns the loops that apply deltas. */
  List<Loop> laneLoops();

  GenerationScope scope();

  Runnable statusChanged();

  default NodeId self() {
    return network().self();
  }

  /** Returns a replica that this node is known to have. */
  default Shard shard(int shard) {
    return requireNonNull(store().shard(shard));
  }
}
