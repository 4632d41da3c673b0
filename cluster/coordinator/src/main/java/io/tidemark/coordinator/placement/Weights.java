package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement.Member;
import io.tidemark.types.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The one rule that moves work. A worker's weight sets its share of leads and partitions. It
 * remembers at which weight each worker is as busy as the median. While ingest is behind, one that
 * is clearly busier falls towards that weight. Any other gains a step at each review, as far as it
 * would not then stand out. That eases in a process whose code is still cold, relieves a slow or
 * hot one, and gives the work back afterwards.
 */
final class Weights {
  /** How much of the past a review keeps, as the lanes' measure of how busy they are does. */
  private static final double FADING = 0.6;

  private final Map<NodeId, Integer> weights = new HashMap<>();
  private final Map<NodeId, Speed> speeds = new HashMap<>();

  /**
   * What is remembered of a worker.
   *
   * @param felt the weight that its lanes show by now
   * @param fair the weight at which it would be as busy as the median
   * @param floor how busy a newcomer's lanes are without any weight, since they apply the others'
   *     deltas. It is forgotten at a full weight.
   */
  private record Speed(double felt, double fair, double floor) {}

  Weights(List<Member> members) {
    members.forEach(member -> weights.put(member.node(), member.weight()));
  }

  int of(NodeId node) {
    return weights.getOrDefault(node, PlacementLimits.WEIGHT_STEP);
  }

  /** Has all other workers start again from the first step. */
  void keepOnly(Collection<NodeId> workers) {
    weights.keySet().retainAll(workers);
    speeds.keySet().retainAll(workers);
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
    busy.forEach((node, own) -> weights.put(node, next(node, own, median, behind)));
    // Only the ratios count, and a full weight should mean a full share.
    int highest = weights.values().stream().max(Integer::compare).orElseThrow();
    weights.replaceAll((_, weight) -> weight * Member.FULL_WEIGHT / highest);
  }

  private int next(NodeId node, double busy, double median, boolean behind) {
    int weight = of(node);
    Speed last = speeds.get(node);
    double felt = last == null ? weight : fade(last.felt, weight);
    double floor =
        weight == Member.FULL_WEIGHT
            ? 0
            : Math.min(
                busy, last != null ? last.floor : weight == PlacementLimits.WEIGHT_STEP ? busy : 0);
    double ratio =
        Math.max(0, median - floor) / Math.max(busy - floor, median / Member.FULL_WEIGHT);
    double fair = Math.min(2 * Member.FULL_WEIGHT, median == 0 ? felt : felt * ratio);
    fair = last == null ? fair : fade(last.fair, fair);
    speeds.put(node, new Speed(felt, fair, floor));
    double limit = Math.max(PlacementLimits.ROOMY, PlacementLimits.UNEQUAL * median);
    if (busy > limit) {
      double kept = Math.clamp(fair, (1 - PlacementLimits.DEEPEST_CUT) * weight, weight);
      return behind ? Math.max(PlacementLimits.WEIGHT_STEP, (int) kept) : weight;
    }
    int raised = Math.min(Member.FULL_WEIGHT, weight + PlacementLimits.WEIGHT_STEP);
    return raised * median <= fair * limit ? raised : weight;
  }

  private static double fade(double old, double now) {
    return FADING * old + (1 - FADING) * now;
  }

  /** Of two in the middle it takes the lower, so that one of two workers can stand out. */
  private static double median(Collection<Double> values) {
    return values.stream().sorted().skip((values.size() - 1) / 2).findFirst().orElseThrow();
  }
}
