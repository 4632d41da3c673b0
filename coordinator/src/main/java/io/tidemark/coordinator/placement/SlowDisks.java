package io.tidemark.coordinator.placement;

import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the worker whose disk holds the others up, and remembers it. A throttled disk looks healthy
 * as soon as it has little to do, so only a new trial can show that it has recovered.
 */
final class SlowDisks {
  private static final double SATURATED = 0.8;
  private static final long LASTING_NANOS = Duration.ofSeconds(3).toNanos();

  private final Clock clock;
  private final Workers workers;
  private final Map<NodeId, Long> saturatedSinceNanos = new HashMap<>();
  private final Probation probation;

  SlowDisks(Clock clock, Workers workers) {
    this.clock = clock;
    this.workers = workers;
    probation = new Probation(clock, Duration.ofMinutes(10), Duration.ofHours(3));
  }

  /** Takes a sample of workers that are up, and returns one that has just proved slow. */
  Optional<NodeId> find(Collection<NodeId> nodes) {
    double total = nodes.stream().mapToDouble(this::syncing).sum();
    saturatedSinceNanos.keySet().retainAll(nodes);
    for (NodeId node : nodes) {
      double own = syncing(node);
      if (own < SATURATED || 2 * (total - own) >= own * (nodes.size() - 1)) {
        saturatedSinceNanos.remove(node);
      } else if (clock.nanos() - saturatedSinceNanos.computeIfAbsent(node, _ -> clock.nanos())
          >= LASTING_NANOS) {
        saturatedSinceNanos.remove(node);
        probation.imposeOnce(node, workers.status(node).incarnation());
        return Optional.of(node);
      }
    }
    return Optional.empty();
  }

  /** Returns whether a worker's next trial is yet to come. A restart brings it forward. */
  boolean isSlow(NodeId node) {
    return probation.applies(node, workers.status(node).incarnation());
  }

  private double syncing(NodeId node) {
    return workers.status(node).strain().syncing();
  }
}
