package io.tidemark.coordinator.placement;

import io.tidemark.protocol.ShardPlacement;
import io.tidemark.types.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the replicas of shards over zones, machines and workers, in that order of width, and
 * moves as few as it can. Shards that have the same assigned workers form a replica set and move in
 * runs, so there stay few sets, and few combinations of failures that take all replicas of a shard.
 */
final class ReplicaPlacer {
  /** About how many sets a worker is in, and so over how many others its failure is spread. */
  private static final int SETS_PER_WORKER = 6;

  /** Sharing a machine is worse than sharing a zone with both other replicas. */
  private static final int SAME_MACHINE = ShardPlacement.REPLICAS;

  private final List<Host> hosts = new ArrayList<>();
  private final Map<List<Host>, ReplicaSet> sets = new LinkedHashMap<>();
  private final int replicas;
  private final double fairLoad;
  private final int longestRun;
  private int moves;

  /** Where a worker stands. */
  record Site(String zone, String machine) {}

  private static final class Host {
    final NodeId node;
    final int number;
    final int zone;
    final int machine;
    final SequencedSet<ReplicaSet> sets = new LinkedHashSet<>();
    int load;

    Host(NodeId node, int number, int zone, int machine) {
      this.node = node;
      this.number = number;
      this.zone = zone;
      this.machine = machine;
    }

    int level(int added) {
      return load + added;
    }
  }

  private static final class ReplicaSet {
    final List<Host> hosts;
    final Deque<Integer> shards = new ArrayDeque<>();

    ReplicaSet(List<Host> hosts) {
      this.hosts = hosts;
    }

    List<Host> without(Host host) {
      return hosts.stream().filter(other -> other != host).toList();
    }
  }

  private ReplicaPlacer(List<List<NodeId>> current, SortedMap<NodeId, Site> sites) {
    Map<String, Integer> zones = new HashMap<>();
    Map<String, Integer> machines = new HashMap<>();
    Map<NodeId, Host> byNode = new HashMap<>();
    sites.forEach((node, site) -> {
      int zone = zones.computeIfAbsent(site.zone, _ -> hosts.size());
      int machine = machines.computeIfAbsent(site.machine, _ -> hosts.size());
      hosts.add(new Host(node, hosts.size(), zone, machine));
      byNode.put(node, hosts.getLast());
    });
    replicas = Math.min(ShardPlacement.REPLICAS, hosts.size());
    fairLoad = (double) replicas * current.size() / hosts.size();
    longestRun = Math.ceilDiv(replicas * current.size(), hosts.size() * SETS_PER_WORKER);
    for (int shard = 0; shard < current.size(); shard++) {
      add(
          shard,
          current.get(shard).stream()
              .filter(byNode::containsKey)
              .limit(replicas)
              .map(byNode::get)
              .toList());
    }
  }

  /**
   * Returns each shard's assigned workers. Given its own result, it changes nothing.
   *
   * @param sites the workers to use, at least one
   */
  static List<List<NodeId>> spread(List<List<NodeId>> current, SortedMap<NodeId, Site> sites) {
    ReplicaPlacer assigned = new ReplicaPlacer(current, sites);
    assigned.fill();
    for (int before = -1; before != assigned.moves; ) {
      before = assigned.moves;
      assigned.separate();
      assigned.level();
    }
    List<List<NodeId>> result = new ArrayList<>(Collections.nCopies(current.size(), List.of()));
    for (ReplicaSet set : assigned.sets.values()) {
      List<NodeId> nodes = set.hosts.stream().map(host -> host.node).toList();
      set.shards.forEach(shard -> result.set(shard, nodes));
    }
    return result;
  }

  /** Gives every shard all its replicas. */
  private void fill() {
    for (ReplicaSet set : List.copyOf(sets.values())) {
      while (set.hosts.size() < replicas && !set.shards.isEmpty()) {
        List<Host> chosen = new ArrayList<>(set.hosts);
        int run = longestRun;
        while (chosen.size() < replicas) {
          chosen.add(best(chosen));
          run = Math.min(run, room(chosen.getLast()));
        }
        move(set, chosen, run);
      }
    }
  }

  /** Moves replicas that share a machine or a zone without need. */
  private void separate() {
    for (ReplicaSet set : List.copyOf(sets.values())) {
      for (Host from : set.hosts.stream().sorted(busiestFirst()).toList()) {
        List<Host> others = set.without(from);
        while (!set.shards.isEmpty() && closeness(from, others) > 0) {
          Host to = best(others);
          if (closeness(to, others) == closeness(from, others)) {
            break;
          }
          move(set, with(others, to), Math.min(longestRun, room(to)));
        }
      }
    }
  }

  /** Always takes from the fullest worker, so that no replica moves twice. */
  private void level() {
    List<Host> givers = new ArrayList<>(hosts);
    while (!givers.isEmpty()) {
      Host fullest = Collections.min(givers, busiestFirst());
      if (!relieve(fullest)) {
        givers.remove(fullest);
      }
    }
  }

  private boolean relieve(Host from) {
    ReplicaSet source = null;
    Host target = null;
    for (ReplicaSet set : from.sets) {
      Host to = best(set.without(from));
      if (to.level(1) < from.level(0)
          && to != from
          && (target == null || isBetter(set, to, source, target))) {
        source = set;
        target = to;
      }
    }
    if (source == null || target == null) {
      return false;
    }
    int run =
        Math.min(
            longestRun, Math.min(room(target), Math.max(1, from.load - (int) Math.ceil(fairLoad))));
    move(source, with(source.without(from), target), run);
    return true;
  }

  /** Of two moves to equally empty workers, the one from the smaller set may do away with it. */
  private static boolean isBetter(
      ReplicaSet set, Host to, @Nullable ReplicaSet other, Host otherTo) {
    int order = Integer.compare(to.level(1), otherTo.level(1));
    return order < 0 || (order == 0 && other != null && set.shards.size() < other.shards.size());
  }

  /** Returns the emptiest of the workers that are farthest from these. */
  private Host best(List<Host> others) {
    Host best = hosts.getFirst();
    int bestCloseness = Integer.MAX_VALUE;
    int bestLevel = 0;
    // Ties go by where the search starts, so that a worker's sets have different partners.
    int start =
        Math.floorMod(
            Long.hashCode((moves + 1) * 0x9E3779B97F4A7C15L + others.size()), hosts.size());
    for (int i = 0; i < hosts.size(); i++) {
      Host host = hosts.get(start + i < hosts.size() ? start + i : start + i - hosts.size());
      int level = host.level(1);
      if (bestCloseness > 0 || level < bestLevel) {
        int closeness = closeness(host, others);
        if (closeness < bestCloseness || (closeness == bestCloseness && level < bestLevel)) {
          best = host;
          bestCloseness = closeness;
          bestLevel = level;
        }
      }
    }
    return best;
  }

  private static int closeness(Host host, List<Host> others) {
    int closeness = 0;
    for (int i = 0; i < others.size(); i++) {
      Host other = others.get(i);
      if (other == host) {
        return Integer.MAX_VALUE;
      }
      closeness +=
          (other.machine == host.machine ? SAME_MACHINE : 0) + (other.zone == host.zone ? 1 : 0);
    }
    return closeness;
  }

  private int room(Host host) {
    return Math.max(1, (int) fairLoad - host.load);
  }

  private static Comparator<Host> busiestFirst() {
    return (a, b) -> Integer.compare(b.level(0), a.level(0));
  }

  private static List<Host> with(List<Host> hosts, Host added) {
    return Stream.concat(hosts.stream(), Stream.of(added)).toList();
  }

  private void move(ReplicaSet from, List<Host> to, int shards) {
    moves++;
    for (int i = 0; i < shards && !from.shards.isEmpty(); i++) {
      from.hosts.forEach(host -> host.load--);
      add(from.shards.removeLast(), to);
    }
    if (from.shards.isEmpty()) {
      sets.remove(from.hosts);
      from.hosts.forEach(host -> host.sets.remove(from));
    }
  }

  private void add(int shard, List<Host> assigned) {
    ReplicaSet set =
        sets.computeIfAbsent(
            assigned.stream().sorted(Comparator.comparingInt(host -> host.number)).toList(),
            ReplicaSet::new);
    set.shards.add(shard);
    for (Host host : set.hosts) {
      host.load++;
      host.sets.add(set);
    }
  }
}
