package io.tidemark.worker.context;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Network;
import io.tidemark.storage.Store;
import io.tidemark.types.NodeMemory;
import java.util.List;

/** What the parts of a worker share during one generation. */
public record WorkerContext(
    Network network,
    Clock clock,
    NodeMemory memory,
    Store store,
    List<Lane> lanes,
    WorkTotals totals,
    GenerationScope scope,
    Runnable statusChanged)
    implements ReplicaContext {
  @Override
  public List<Loop> laneLoops() {
    return lanes.stream().map(Lane::loop).toList();
  }
}
