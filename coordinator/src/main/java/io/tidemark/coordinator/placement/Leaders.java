package io.tidemark.coordinator.placement;

import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Spreads the lead of shards evenly, moving as few as it can. */
final class Leaders {
  private Leaders() {}

  /**
   * Returns each shard's leader. Given its own result, it changes nothing.
   *
   * @param candidates for each shard, at least one node that may lead it
   */
  static List<NodeId> choose(List<NodeId> current, List<List<NodeId>> candidates) {
    List<NodeId> leaders = new ArrayList<>(current);
    Map<NodeId, Integer> load = new HashMap<>();
    leaders.forEach(node -> load.merge(node, 1, Integer::sum));
    Comparator<NodeId> byLoad = Comparator.comparingInt(node -> load.getOrDefault(node, 0));
    boolean moved = true;
    while (moved) {
      moved = false;
      for (int shard = 0; shard < leaders.size(); shard++) {
        NodeId old = leaders.get(shard);
        load.merge(old, -1, Integer::sum);
        NodeId best = Collections.min(candidates.get(shard), byLoad);
        NodeId chosen =
            candidates.get(shard).contains(old) && byLoad.compare(old, best) <= 0 ? old : best;
        leaders.set(shard, chosen);
        load.merge(chosen, 1, Integer::sum);
        moved |= !chosen.equals(old);
      }
    }
    return leaders;
  }
}
