package io.tidemark.worker.context;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.storage.Shard;
import io.tidemark.storage.Store;
import io.tidemark.types.NodeId;
import io.tidemark.types.NodeMemory;
import java.util.List;

/** What the parts of a worker share during one generation. */
public record WorkerContext(
    Network network,
    Clock clock,
    NodeMemory memory,
    Store store,
    List<Lane> lanes,
    GenerationScope scope,
    Runnable statusChanged) {
  public NodeId self() {
    return network.self();
  }

  /** Returns a replica that this node is known to have. */
  public Shard shard(int shard) {
    return requireNonNull(store.shard(shard));
  }
}
