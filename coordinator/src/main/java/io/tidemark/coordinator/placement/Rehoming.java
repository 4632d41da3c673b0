package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Decides when copies move to other workers, and which workers may take them. */
final class Rehoming {
  /** How long the copies of a failed node wait for it before they are rebuilt elsewhere. */
  private static final Duration REBUILD_AFTER = Duration.ofSeconds(20);

  /** The same while commits wait for those copies. */
  private static final Duration URGENT_REBUILD_AFTER = Duration.ofSeconds(3);

  /** Workers that are started together join over a few seconds, and should share one plan. */
  private static final Duration GATHER = Duration.ofSeconds(2);

  private final Clock clock;
  private final Workers workers;
  private final Leavers leavers;
  private final Balance balance;
  private final Map<NodeId, Long> downSinceNanos = new HashMap<>();
  private SortedMap<NodeId, Homes.Site> sites = new TreeMap<>();
  private final Set<NodeId> known = new HashSet<>();
  private long joinedNanos;

  /** Homes that are right for the sites. */
  private List<List<NodeId>> settled = List.of();

  Rehoming(Clock clock, Workers workers, Leavers leavers, Balance balance) {
    this.clock = clock;
    this.workers = workers;
    this.leavers = leavers;
    this.balance = balance;
    this.joinedNanos = clock.nanos();
  }

  /** Returns the homes that each shard should have now. */
  List<List<NodeId>> homes(Placement placement, CopyIndex copies) {
    boolean blocked =
        copies.unsettled().stream()
            .anyMatch(
                shard -> placement.shards().get(shard).inSync().size() < placement.minCopies());
    long patienceNanos = (blocked ? URGENT_REBUILD_AFTER : REBUILD_AFTER).toNanos();
    downSinceNanos.keySet().removeIf(workers::isUp);
    boolean awaited = false;
    for (NodeId node : copies.homeNodes()) {
      awaited |=
          !workers.isUp(node)
              && !leavers.isDeparting(node)
              && clock.nanos() - downSinceNanos.computeIfAbsent(node, _ -> clock.nanos())
                  < patienceNanos;
    }
    List<NodeId> usable = usable(placement);
    observe(usable);
    boolean nowhereElse =
        usable.size() < ShardPlacement.COPIES
            && copies.homeNodes().containsAll(usable)
            && copies.homeNodes().size() <= ShardPlacement.COPIES;
    boolean gathering = !blocked && clock.nanos() - joinedNanos < GATHER.toNanos();
    return awaited || nowhereElse || gathering || usable.isEmpty()
        ? copies.homes()
        : spread(copies.homes(), usable);
  }

  /** Returns whether these homes have been planned with the node in mind. */
  boolean accountsFor(NodeId node, CopyIndex copies) {
    return sites.containsKey(node) && settled.equals(copies.homes());
  }

  List<List<NodeId>> spread(List<List<NodeId>> current, List<NodeId> usable) {
    observe(usable);
    if (!current.equals(settled)) {
      settled = Homes.spread(current, sites);
    }
    return settled;
  }

  /** Leaves out the workers that are to go, unless failures have left too few others. */
  private List<NodeId> usable(Placement placement) {
    List<NodeId> up = workers.up();
    List<NodeId> staying = up.stream().filter(node -> !leavers.isDeparting(node)).toList();
    return staying.size() >= placement.shards().getFirst().homes().size()
        ? staying
        : up.stream()
            .filter(node -> !leavers.isRemoved(node) || placement.addresses().containsKey(node))
            .toList();
  }

  private void observe(List<NodeId> usable) {
    SortedMap<NodeId, Homes.Site> now = new TreeMap<>();
    for (NodeId node : usable) {
      WorkerStatus status = workers.status(node);
      now.put(node, new Homes.Site(status.zone(), status.machine(), balance.copyWeight(node)));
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
