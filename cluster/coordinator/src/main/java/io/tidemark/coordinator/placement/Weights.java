package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement.Member;
import io.tidemark.types.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The one rule that moves work. A worker's weight sets its share of leads and partitions. While
 * ingest is behind, a worker that is clearly busier than the median loses weight. Any other gains a
 * step at each review for as long as it has room. That eases in a process whose code is still cold,
 * relieves a slow or hot one, and gives the work back afterwards.
 */
final class Weights {

  private final Map<NodeId, Integer> weights = new HashMap<>();

  Weights(List<Member> members) {
    members.forEach(member -> weights.put(member.node(), member.weight()));
  }

  int of(NodeId node) {
    return weights.getOrDefault(node, PlacementLimits.WEIGHT_STEP);
  }

  /** Has all other workers start again from the first step. */
  void keepOnly(Collection<NodeId> workers) {
    weights.keySet().retainAll(workers);
  }

  /** Gives workers a full share at once, because there are no others to ease them in. */
  void startEqual(Collection<NodeId> workers) {
    workers.forEach(worker -> weights.put(worker, Member.FULL_WEIGHT));
  }

  /**
   * Applies the rule once.
   *
   * @param busy for each worker that may lead, the share of their time that its lanes work
   */
  void review(Map<NodeId, Double> busy, boolean behind) {
    keepOnly(busy.keySet());
    if (busy.isEmpty()) {
      return;
    }
    double median = median(busy.values());
    busy.forEach((node, own) -> weights.put(node, next(of(node), own, median, behind)));
    // Only the ratios count, and a full weight should mean a full share.
    int highest = weights.values().stream().max(Integer::compare).orElseThrow();
    weights.replaceAll((_, weight) -> weight * Member.FULL_WEIGHT / highest);
  }

  private static int next(int weight, double busy, double median, boolean behind) {
    boolean standsOut = busy > Math.max(PlacementLimits.ROOMY, PlacementLimits.UNEQUAL * median);
    if (standsOut && behind) {
      double kept = Math.max(1 - PlacementLimits.DEEPEST_CUT, Math.sqrt(median / busy));
      return Math.max(PlacementLimits.WEIGHT_STEP, (int) (weight * kept));
    }
    boolean hasRoom = behind ? busy <= median : !standsOut;
    return hasRoom ? Math.min(Member.FULL_WEIGHT, weight + PlacementLimits.WEIGHT_STEP) : weight;
  }

  /** Of two in the middle it takes the lower, so that one of two workers can stand out. */
  static double median(Collection<Double> values) {
    return values.stream().sorted().skip((values.size() - 1) / 2).findFirst().orElseThrow();
  }
}
