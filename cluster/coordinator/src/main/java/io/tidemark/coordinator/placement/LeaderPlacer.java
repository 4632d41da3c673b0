package io.tidemark.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/** Spreads the lead of shards by nodes' weights, moving as few as it can. */
final class LeaderPlacer {
  private final List<NodeId> leaders;
  private final List<List<NodeId>> candidates;
  private final ToIntFunction<NodeId> weights;
  private final Map<NodeId, Integer> load = new HashMap<>();
  private final SortedMap<NodeId, SortedSet<Integer>> led = new TreeMap<>();

  private LeaderPlacer(
      List<NodeId> current, List<List<NodeId>> candidates, ToIntFunction<NodeId> weights) {
    this.leaders = new ArrayList<>(current);
    this.candidates = candidates;
    Map<NodeId, Integer> known = new HashMap<>();
    this.weights = node -> known.computeIfAbsent(node, weights::applyAsInt);
    for (int shard = 0; shard < leaders.size(); shard++) {
      assign(shard, leaders.get(shard));
    }
  }

  /**
   * Returns each shard's leader. Given its own result, it changes nothing.
   *
   * @param candidates for each shard, at least one node that may lead it
   */
  static List<NodeId> choose(
      List<NodeId> current, List<List<NodeId>> candidates, ToIntFunction<NodeId> weights) {
    LeaderPlacer choice = new LeaderPlacer(current, candidates, weights);
    boolean moved = true;
    while (moved) {
      moved = choice.moveSingly() || choice.moveInChains();
    }
    return choice.leaders;
  }

  private boolean moveSingly() {
    boolean moved = false;
    for (int shard = 0; shard < leaders.size(); shard++) {
      NodeId old = leaders.get(shard);
      NodeId best =
          Collections.min(
              candidates.get(shard),
              Comparator.comparingDouble(node -> level(node, node.equals(old) ? 0 : 1)));
      if (!best.equals(old)
          && (!candidates.get(shard).contains(old) || level(best, 1) < level(old, 0))) {
        move(shard, best);
        moved = true;
      }
    }
    return moved;
  }

  /**
   * A node shares shards with few others. So each can be level with its neighbours on a slope whose
   * ends are far apart.
   */
  private boolean moveInChains() {
    boolean moved = false;
    Set<NodeId> stuck = new HashSet<>();
    for (NodeId node :
        led.keySet().stream()
            .sorted(Comparator.comparingDouble(each -> -level(each, 0)))
            .toList()) {
      moved |= !stuck.contains(node) && relieve(node, stuck);
    }
    return moved;
  }

  /** Passes a lead along the shortest chain to an emptier node, or marks all in reach as stuck. */
  private boolean relieve(NodeId start, Set<NodeId> stuck) {
    Map<NodeId, Integer> reachedBy = new HashMap<>(Map.of(start, -1));
    Deque<NodeId> queue = new ArrayDeque<>(List.of(start));
    while (!queue.isEmpty()) {
      for (int shard : led.getOrDefault(queue.remove(), Collections.emptySortedSet())) {
        for (NodeId next : candidates.get(shard)) {
          if (!stuck.contains(next) && reachedBy.putIfAbsent(next, shard) == null) {
            if (level(next, 1) < level(start, 0)) {
              for (NodeId to = next; !to.equals(start); ) {
                to = move(requireNonNull(reachedBy.get(to)), to);
              }
              return true;
            }
            queue.add(next);
          }
        }
      }
    }
    stuck.addAll(reachedBy.keySet());
    return false;
  }

  private double level(NodeId node, int added) {
    return (load.getOrDefault(node, 0) + added) / (double) weights.applyAsInt(node);
  }

  /** Returns the shard's former leader. */
  private NodeId move(int shard, NodeId to) {
    NodeId from = leaders.set(shard, to);
    load.merge(from, -1, Integer::sum);
    requireNonNull(led.get(from)).remove(shard);
    assign(shard, to);
    return from;
  }

  private void assign(int shard, NodeId node) {
    load.merge(node, 1, Integer::sum);
    led.computeIfAbsent(node, _ -> new TreeSet<>()).add(shard);
  }
}
