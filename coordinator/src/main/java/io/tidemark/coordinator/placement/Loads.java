package io.tidemark.coordinator.placement;

import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.Map;

/** How busy the workers' lanes have been in the last few seconds of the present generation. */
final class Loads {
  private static final double MEMORY_NANOS = 3e9;

  private Map<NodeId, Double> busy = Map.of();
  private double total;
  private long sampledNanos = Long.MAX_VALUE;

  /** Takes a sample. A generation that is younger than at the last one starts afresh. */
  void observe(Map<NodeId, Double> sample, long generationNanos) {
    double kept =
        generationNanos < sampledNanos
            ? 0
            : Math.exp((sampledNanos - generationNanos) / MEMORY_NANOS);
    sampledNanos = generationNanos;
    Map<NodeId, Double> next = new HashMap<>();
    sample.forEach(
        (node, now) -> next.put(node, kept * busy.getOrDefault(node, now) + (1 - kept) * now));
    busy = next;
    total = sample.keySet().stream().mapToDouble(this::of).sum();
  }

  /** Returns a figure between 0 and about 1. */
  double of(NodeId node) {
    return busy.getOrDefault(node, 0.0);
  }

  /** Returns the mean of all other workers. */
  double beside(NodeId node) {
    return busy.size() > 1 ? (total - of(node)) / (busy.size() - 1) : 1;
  }
}
