package io.tidemark.coordinator.placement;

import static java.util.stream.Collectors.toMap;

import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;

/** How busy the workers' lanes have been in the last few seconds of the present generation. */
final class Loads {
  private static final double MEMORY_NANOS = 3e9;

  private Map<NodeId, Double> busy = Map.of();
  private Map<NodeId, Integer> weights = Map.of();
  private double weightedLoad;
  private int totalWeight;
  private long sampledNanos = Long.MAX_VALUE;

  /** Takes a sample. A generation that is younger than at the last one starts afresh. */
  void observe(Map<NodeId, Double> sample, ToIntFunction<NodeId> weightOf, long generationNanos) {
    double kept =
        generationNanos < sampledNanos
            ? 0
            : Math.exp((sampledNanos - generationNanos) / MEMORY_NANOS);
    sampledNanos = generationNanos;
    Map<NodeId, Double> next = new HashMap<>();
    sample.forEach(
        (node, now) -> next.put(node, kept * busy.getOrDefault(node, now) + (1 - kept) * now));
    busy = next;
    weights = sample.keySet().stream().collect(toMap(node -> node, weightOf::applyAsInt));
    weightedLoad = sample.keySet().stream().mapToDouble(node -> weight(node) * of(node)).sum();
    totalWeight = sample.keySet().stream().mapToInt(this::weight).sum();
  }

  /** Returns a figure between 0 and about 1. */
  double of(NodeId node) {
    return busy.getOrDefault(node, 0.0);
  }

  /**
   * Returns the mean of all other workers, by weight: one that was relieved has no room to offer.
   */
  double beside(NodeId node) {
    int own = weight(node);
    return totalWeight > own ? (weightedLoad - own * of(node)) / (totalWeight - own) : 1;
  }

  private int weight(NodeId node) {
    return weights.getOrDefault(node, 0);
  }
}
