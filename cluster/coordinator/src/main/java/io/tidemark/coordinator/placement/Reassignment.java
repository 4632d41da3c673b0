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
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides when replicas move to other workers, and which workers may take them. */
final class Reassignment {
  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final LeavingNodes leavers;
  private final ReliableWorkers trust;
  private final Map<NodeId, Long> downSinceNanos = new HashMap<>();
  private SortedMap<NodeId, ReplicaPlacer.Site> sites = new TreeMap<>();
  private final Set<NodeId> known = new HashSet<>();
  private final Map<NodeId, Outdated> outdated = new HashMap<>();

  /** The absent workers that said they would stop, and so are likely to be back soon. */
  private final Set<NodeId> stopped = new HashSet<>();

  private Set<NodeId> cutOff = Set.of();
  private long joinedNanos;

  /** Assignments that are right for the sites. */
  private List<List<NodeId>> settled = List.of();

  /** Since when a worker has reported this version of the placement, although there is a newer. */
  private record Outdated(long incarnation, long version, long sinceNanos) {}

  Reassignment(Clock clock, WorkerHeartbeats workers, LeavingNodes leavers, ReliableWorkers trust) {
    this.clock = clock;
    this.workers = workers;
    this.leavers = leavers;
    this.trust = trust;
    this.joinedNanos = clock.nanos();
  }

  /** Returns the assigned workers that each shard should have now. */
  List<List<NodeId>> assigned(Placement placement, ReplicaIndex replicas) {
    noteOutdated(placement);
    noteCutOff(replicas);
    // A worker that is loading its replicas will be up sooner than they could be rebuilt.
    downSinceNanos.keySet().removeIf(node -> isPresent(node) || workers.isLoading(node));
    stopped.removeIf(this::isPresent);
    replicas.assignedNodes().stream().filter(leavers::isStopping).forEach(stopped::add);
    Set<NodeId> awaited = new HashSet<>();
    for (NodeId node : replicas.assignedNodes()) {
      if (!isPresent(node)
          && !leavers.isDeparting(node)
          && downNanos(node) < PlacementLimits.REBUILD_AFTER.toNanos()) {
        awaited.add(node);
      }
    }
    List<NodeId> usable = usable(placement);
    // One that is left out keeps its replicas for a while, as one that is down does.
    List<NodeId> relied = usable.stream().filter(node -> !trust.isLeftOut(node)).toList();
    if (canHoldAll(relied, placement)) {
      usable.stream()
          .filter(node -> trust.isLeftOut(node) && replicas.assignedNodes().contains(node))
          .forEach(awaited::add);
      usable = relied;
    }
    observe(usable);
    boolean nowhereElse =
        usable.size() < ShardPlacement.REPLICAS
            && replicas.assignedNodes().containsAll(usable)
            && replicas.assignedNodes().size() <= ShardPlacement.REPLICAS;
    if (nowhereElse || usable.isEmpty()) {
      return replicas.assigned();
    }
    boolean gathering = clock.nanos() - joinedNanos < PlacementLimits.GATHER.toNanos();
    return awaited.isEmpty() && !gathering
        ? spread(replicas.assigned(), usable)
        : unblock(placement, replicas, usable);
  }

  /**
   * Adds a stand-in for each replica whose worker has failed, so that a second failure finds three
   * again. The worker keeps its place, and the stand-in is dropped if it returns in time.
   */
  private List<List<NodeId>> withStandIns(
      Placement placement, ReplicaIndex replicas, List<NodeId> usable) {
    long absenceNanos = placement.grid().timings().absence().toNanos();
    Set<NodeId> failed =
        replicas.assignedNodes().stream()
            .filter(node -> !workers.isUp(node) && !workers.isLoading(node))
            .filter(node -> !stopped.contains(node) && downNanos(node) >= absenceNanos)
            .collect(Collectors.toSet());
    if (failed.isEmpty()) {
      return replicas.assigned();
    }
    List<List<NodeId>> all = new ArrayList<>(replicas.assigned());
    List<List<NodeId>> spread = null;
    for (int shard : replicas.unsettled().stream().toArray()) {
      List<NodeId> assigned = all.get(shard);
      long lacking =
          Math.min(ShardPlacement.REPLICAS, usable.size())
              - assigned.stream().filter(node -> !failed.contains(node)).count();
      if (lacking > 0) {
        spread = spread == null ? spread(replicas.assigned(), usable) : spread;
        all.set(
            shard,
            Stream.concat(assigned.stream(), spread.get(shard).stream())
                .distinct()
                .limit(assigned.size() + lacking)
                .toList());
      }
    }
    return all;
  }

  /** Moves only the shards for which commits wait. The others can wait for their nodes. */
  private List<List<NodeId>> unblock(
      Placement placement, ReplicaIndex replicas, List<NodeId> usable) {
    Predicate<NodeId> isExpected =
        node ->
            isPresent(node)
                ? usable.contains(node) || !trust.isLeftOut(node)
                : downNanos(node) < PlacementLimits.GATHER.toNanos();
    // A shard whose replicas were all put on one machine is settled, and blocked all the same.
    IntStream suspects =
        replicas.lacksReplicas() || replicas.inSyncNodes().stream().anyMatch(trust::isLeftOut)
            ? IntStream.range(0, placement.shards().size())
            : replicas.unsettled().stream();
    int[] blocked =
        suspects
            .filter(number -> {
              ShardPlacement shard = placement.shards().get(number);
              return !placement
                  .redundancy()
                  .isMetBy(shard.holders().stream().filter(isExpected).toList());
            })
            .toArray();
    if (blocked.length == 0) {
      return withStandIns(placement, replicas, usable);
    }
    List<List<NodeId>> spread = spread(replicas.assigned(), usable);
    List<List<NodeId>> assigned = new ArrayList<>(replicas.assigned());
    IntStream.of(blocked).forEach(shard -> assigned.set(shard, spread.get(shard)));
    return assigned;
  }

  private void noteOutdated(Placement placement) {
    // A worker that takes no connections seems down between two heartbeats, which changes nothing.
    outdated.keySet().retainAll(workers.known());
    for (NodeId node : workers.up()) {
      WorkerStatus status = workers.status(node);
      Outdated last = outdated.get(node);
      if (status.placementVersion() >= placement.version()) {
        outdated.remove(node);
      } else if (last == null
          || last.incarnation() != status.incarnation()
          || last.version() != status.placementVersion()) {
        outdated.put(
            node, new Outdated(status.incarnation(), status.placementVersion(), clock.nanos()));
      }
    }
  }

  /** One silent peer may be at fault itself, and so may any that has nothing in sync. */
  private void noteCutOff(ReplicaIndex replicas) {
    Predicate<NodeId> couldSend = peer -> workers.isUp(peer) && replicas.inSync().containsKey(peer);
    cutOff =
        workers.up().stream()
            .filter(
                node -> workers.status(node).silentPeers().stream().filter(couldSend).count() > 1)
            .collect(Collectors.toSet());
  }

  /**
   * A worker that is heard, but that no placement or no replica reaches, is as useless as one that
   * is down.
   */
  private boolean isPresent(NodeId node) {
    Outdated stuck = outdated.get(node);
    return workers.isUp(node)
        && !cutOff.contains(node)
        && !trust.isOutOfReach(node)
        && (stuck == null || clock.nanos() - stuck.sinceNanos() < PlacementLimits.DEAF.toNanos());
  }

  private long downNanos(NodeId node) {
    return clock.nanos() - downSinceNanos.computeIfAbsent(node, _ -> clock.nanos());
  }

  /** Returns whether this assignment has been planned with the node in mind. */
  boolean accountsFor(NodeId node, ReplicaIndex replicas) {
    return sites.containsKey(node) && settled.equals(replicas.assigned());
  }

  List<List<NodeId>> spread(List<List<NodeId>> current, List<NodeId> usable) {
    observe(usable);
    if (!current.equals(settled)) {
      settled = ReplicaPlacer.spread(current, sites);
    }
    return settled;
  }

  /**
   * Leaves out the workers that keep holding commits back, unless failures have left too few
   * others, and those that are to go, unless commits cannot do without them.
   */
  private List<NodeId> usable(Placement placement) {
    List<NodeId> up = workers.up().stream().filter(this::isPresent).toList();
    List<NodeId> staying = up.stream().filter(node -> !leavers.isDeparting(node)).toList();
    List<NodeId> sound =
        staying.stream()
            .filter(node -> trust.probation(node).compareTo(PlacementLimits.REBUILD_AFTER) < 0)
            .filter(node -> trust.leftOutFor(node).compareTo(PlacementLimits.REBUILD_AFTER) < 0)
            .toList();
    if (canHoldAll(sound, placement)) {
      return sound;
    }
    return placement.redundancy().isMetBy(staying)
        ? staying
        : up.stream()
            .filter(node -> !leavers.isRemoved(node) || placement.addresses().containsKey(node))
            .toList();
  }

  private static boolean canHoldAll(List<NodeId> nodes, Placement placement) {
    return nodes.size() >= placement.shards().getFirst().permanent().size()
        && placement.redundancy().isMetBy(nodes);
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
