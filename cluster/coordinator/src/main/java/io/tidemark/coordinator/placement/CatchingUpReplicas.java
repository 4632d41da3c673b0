package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Holds commits back for a moment for replicas that keep up, but always trail a little. A replica
 * is admitted only with the very last committed epoch, and no commit waits for it until then. One
 * that is far away or has a slow disk would therefore stay out for as long as epochs follow each
 * other.
 */
public final class CatchingUpReplicas {
  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final ReliableWorkers trust;

  /** The nodes that were waited for in vain. */
  private final Probation<NodeId> probation;

  private long reviewedEpoch;

  /** The replicas that at the last review were out of sync, but had the epoch of the one before. */
  private Map<NodeId, BitSet> trailing = Map.of();

  private final SortedMap<NodeId, BitSet> awaited = new TreeMap<>();
  private long deadlineNanos;

  CatchingUpReplicas(Clock clock, WorkerHeartbeats workers, ReliableWorkers trust) {
    this.clock = clock;
    this.workers = workers;
    this.trust = trust;
    probation = new Probation<>(clock, PlacementLimits.FIRST_PROBATION);
  }

  /** Begins to wait for the replicas that trail at this review as they did at the last. */
  void review(Placement placement, ReplicaIndex replicas, long committedEpoch) {
    if (!awaited.isEmpty()) {
      return;
    }
    Map<NodeId, BitSet> found = outOfSync(placement, replicas);
    found.keySet().removeIf(node -> !trust.isTrusted(node) || probation.applies(node));
    found.forEach((node, shards) -> {
      shards.and(workers.holding(node, placement, reviewedEpoch));
      BitSet again = (BitSet) shards.clone();
      again.and(trailing.getOrDefault(node, new BitSet()));
      if (!again.isEmpty()) {
        awaited.put(node, again);
      }
    });
    trailing = awaited.isEmpty() ? found : Map.of();
    reviewedEpoch = committedEpoch;
    // A replica that trails by more would be left out again at once.
    deadlineNanos = clock.nanos() + placement.grid().timings().silence().toNanos();
  }

  /** Returns whether commits wait. */
  public boolean areAwaited() {
    return !awaited.isEmpty() && clock.nanos() - deadlineNanos < 0;
  }

  /** Ends a wait that has served or run out, and then returns true: it is the moment to admit. */
  public boolean endWaitIfOver(Placement placement, long committedEpoch) {
    if (awaited.isEmpty()) {
      return false;
    }
    awaited
        .keySet()
        .removeIf(node -> {
          BitSet lacking = awaited.getOrDefault(node, new BitSet());
          lacking.andNot(workers.holding(node, placement, committedEpoch));
          return lacking.isEmpty() || !trust.isTrusted(node);
        });
    if (!areAwaited()) {
      awaited.keySet().forEach(probation::impose);
      awaited.clear();
    }
    return awaited.isEmpty();
  }

  private static Map<NodeId, BitSet> outOfSync(Placement placement, ReplicaIndex replicas) {
    Map<NodeId, BitSet> found = new TreeMap<>();
    replicas.unsettled().stream()
        .forEach(shard -> {
          for (NodeId node : placement.shards().get(shard).assigned()) {
            if (!placement.shards().get(shard).inSync().contains(node)) {
              found.computeIfAbsent(node, _ -> new BitSet()).set(shard);
            }
          }
        });
    return found;
  }
}
