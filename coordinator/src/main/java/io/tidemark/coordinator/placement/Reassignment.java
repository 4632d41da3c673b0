package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Decides when copies move to other workers, and which workers may take them. */
final class Reassignment {
  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final LeavingNodes leavers;
  private final ReliableWorkers trust;
  private final Map<NodeId, Long> downSinceNanos = new HashMap<>();
  private SortedMap<NodeId, ReplicaPlacer.Site> sites = new TreeMap<>();
  private final Set<NodeId> known = new HashSet<>();
  private long joinedNanos;

  /** Homes that are right for the sites. */
  private List<List<NodeId>> settled = List.of();

  Reassignment(Clock clock, WorkerHeartbeats workers, LeavingNodes leavers, ReliableWorkers trust) {
    this.clock = clock;
    this.workers = workers;
    this.leavers = leavers;
    this.trust = trust;
    this.joinedNanos = clock.nanos();
  }

  /** Returns the homes that each shard should have now. */
  List<List<NodeId>> homes(Placement placement, ReplicaIndex copies) {
    // A worker that is loading its copies will be up sooner than they could be rebuilt.
    downSinceNanos.keySet().removeIf(node -> workers.isUp(node) || workers.isLoading(node));
    Set<NodeId> awaited = new HashSet<>();
    for (NodeId node : copies.homeNodes()) {
      if (!workers.isUp(node)
          && !leavers.isDeparting(node)
          && downNanos(node) < PlacementLimits.REBUILD_AFTER.toNanos()) {
        awaited.add(node);
      }
    }
    List<NodeId> usable = usable(placement);
    observe(usable);
    boolean nowhereElse =
        usable.size() < ShardPlacement.COPIES
            && copies.homeNodes().containsAll(usable)
            && copies.homeNodes().size() <= ShardPlacement.COPIES;
    if (nowhereElse || usable.isEmpty()) {
      return copies.homes();
    }
    boolean gathering = clock.nanos() - joinedNanos < PlacementLimits.GATHER.toNanos();
    return awaited.isEmpty() && !gathering
        ? spread(copies.homes(), usable)
        : unblock(placement, copies, usable);
  }

  /** Rebuilds only the shards for which commits wait. The others can wait for their nodes. */
  private List<List<NodeId>> unblock(
      Placement placement, ReplicaIndex copies, List<NodeId> usable) {
    Predicate<NodeId> isExpected =
        node -> workers.isUp(node) || downNanos(node) < PlacementLimits.GATHER.toNanos();
    int[] blocked =
        copies.unsettled().stream()
            .filter(number -> {
              ShardPlacement shard = placement.shards().get(number);
              return shard.holders().stream().filter(isExpected).count() < placement.minCopies();
            })
            .toArray();
    if (blocked.length == 0) {
      return copies.homes();
    }
    List<List<NodeId>> spread = spread(copies.homes(), usable);
    List<List<NodeId>> homes = new ArrayList<>(copies.homes());
    IntStream.of(blocked).forEach(shard -> homes.set(shard, spread.get(shard)));
    return homes;
  }

  private long downNanos(NodeId node) {
    return clock.nanos() - downSinceNanos.computeIfAbsent(node, _ -> clock.nanos());
  }

  /** Returns whether these homes have been planned with the node in mind. */
  boolean accountsFor(NodeId node, ReplicaIndex copies) {
    return sites.containsKey(node) && settled.equals(copies.homes());
  }

  List<List<NodeId>> spread(List<List<NodeId>> current, List<NodeId> usable) {
    observe(usable);
    if (!current.equals(settled)) {
      settled = ReplicaPlacer.spread(current, sites);
    }
    return settled;
  }

  /**
   * Leaves out the workers that are to go or keep holding commits back, unless failures have left
   * too few others.
   */
  private List<NodeId> usable(Placement placement) {
    List<NodeId> up = workers.up();
    List<NodeId> staying =
        up.stream()
            .filter(node ->
                !leavers.isDeparting(node)
                    && trust.probation(node).compareTo(PlacementLimits.REBUILD_AFTER) < 0)
            .toList();
    return staying.size() >= placement.shards().getFirst().homes().size()
        ? staying
        : up.stream()
            .filter(node -> !leavers.isRemoved(node) || placement.addresses().containsKey(node))
            .toList();
  }

  private void observe(List<NodeId> usable) {
    SortedMap<NodeId, ReplicaPlacer.Site> now = new TreeMap<>();
    for (NodeId node : usable) {
      WorkerStatus status = workers.status(node);
      now.put(node, new ReplicaPlacer.Site(status.zone(), status.machine()));
      if (known.add(node)) {
        joinedNanos = clock.nanos();
      }
    }
    if (!now.equals(sites)) {
      sites = now;
      settled = List.of();
    }
  }
}
