package io.tidemark.coordinator.placement;

import io.tidemark.protocol.ShardPlacement;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.ToIntFunction;

/** Spreads the copies of shards evenly over workers and machines, moving as few as it can. */
final class Homes {
  private final SortedMap<NodeId, String> machines;
  private final ToIntFunction<NodeId> weights;
  private final List<List<NodeId>> homes = new ArrayList<>();
  private final Map<NodeId, Integer> load = new HashMap<>();

  private Homes(SortedMap<NodeId, String> machines, ToIntFunction<NodeId> weights) {
    this.machines = machines;
    this.weights = weights;
  }

  /**
   * Returns each shard's homes. Given its own result, it changes nothing.
   *
   * @param machines the workers to use, with the machine of each
   */
  static List<List<NodeId>> spread(
      List<List<NodeId>> current,
      SortedMap<NodeId, String> machines,
      ToIntFunction<NodeId> weights) {
    Homes spread = new Homes(machines, weights);
    spread.keep(current);
    spread.fill();
    spread.level();
    return spread.homes;
  }

  private void keep(List<List<NodeId>> current) {
    for (List<NodeId> nodes : current) {
      List<NodeId> kept = new ArrayList<>();
      homes.add(kept);
      nodes.stream().filter(machines::containsKey).forEach(node -> add(kept, node));
    }
  }

  private void fill() {
    int copies = Math.min(ShardPlacement.COPIES, machines.size());
    for (int shard = 0; shard < homes.size(); shard++) {
      while (homes.get(shard).size() < copies) {
        add(homes.get(shard), best(shard).orElseThrow());
      }
    }
  }

  private void level() {
    boolean moved = true;
    while (moved) {
      moved = false;
      for (int shard = 0; shard < homes.size(); shard++) {
        List<NodeId> nodes = homes.get(shard);
        for (int slot = 0; slot < nodes.size(); slot++) {
          NodeId old = nodes.remove(slot);
          load.merge(old, -1, Integer::sum);
          NodeId better =
              best(shard).filter(node -> cost(nodes).compare(node, old) < 0).orElse(old);
          nodes.add(slot, better);
          load.merge(better, 1, Integer::sum);
          moved |= !better.equals(old);
        }
      }
    }
  }

  /** Ties go by a hash, so that a failed node's load falls on many others and not on two. */
  private Optional<NodeId> best(int shard) {
    List<NodeId> nodes = homes.get(shard);
    return machines.keySet().stream()
        .filter(node -> !nodes.contains(node))
        .min(
            cost(nodes)
                .thenComparingLong(node ->
                    Long.reverseBytes(
                        (node.hashCode() * 31L + shard) * (shard + 1) * 0x9E3779B97F4A7C15L)));
  }

  private Comparator<NodeId> cost(List<NodeId> others) {
    return Comparator.<NodeId>comparingLong(node ->
            others.stream()
                .filter(other -> Objects.equals(machines.get(other), machines.get(node)))
                .count())
        .thenComparingDouble(node -> (load.getOrDefault(node, 0) + 1.0) / weights.applyAsInt(node));
  }

  private void add(List<NodeId> nodes, NodeId node) {
    nodes.add(node);
    load.merge(node, 1, Integer::sum);
  }
}
