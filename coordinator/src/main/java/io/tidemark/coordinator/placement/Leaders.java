package io.tidemark.coordinator.placement;

import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.function.ToIntFunction;

/** Spreads the lead of shards by nodes' weights and shards' costs, moving as few as it can. */
final class Leaders {
  private Leaders() {}

  /**
   * Returns each shard's leader. Given its own result, it changes nothing.
   *
   * @param candidates for each shard, at least one node that may lead it
   */
  static List<NodeId> choose(
      List<NodeId> current,
      List<List<NodeId>> candidates,
      ToIntFunction<NodeId> weights,
      IntUnaryOperator costs) {
    List<NodeId> leaders = new ArrayList<>(current);
    Map<NodeId, Integer> load = new HashMap<>();
    for (int shard = 0; shard < leaders.size(); shard++) {
      load.merge(leaders.get(shard), costs.applyAsInt(shard), Integer::sum);
    }
    boolean moved = true;
    while (moved) {
      moved = false;
      for (int shard = 0; shard < leaders.size(); shard++) {
        int cost = costs.applyAsInt(shard);
        Comparator<NodeId> byLoad =
            Comparator.comparingDouble(
                node -> (load.getOrDefault(node, 0) + cost) / (double) weights.applyAsInt(node));
        NodeId old = leaders.get(shard);
        load.merge(old, -cost, Integer::sum);
        NodeId best = Collections.min(candidates.get(shard), byLoad);
        NodeId chosen =
            candidates.get(shard).contains(old) && byLoad.compare(old, best) <= 0 ? old : best;
        leaders.set(shard, chosen);
        load.merge(chosen, cost, Integer::sum);
        moved |= !chosen.equals(old);
      }
    }
    return leaders;
  }
}
