package io.tidemark.coordinator;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Knows since when each coordinator has run without a break, so that a new leader can say who was
 * missing. It belongs to the coordinator's loop.
 */
final class Absences {
  private static final long SILENCE_NANOS = WorkerHeartbeats.SILENCE.toNanos();
  private static final long CONNECTED_WITHIN_NANOS = 5 * SILENCE_NANOS;

  private record Run(long sinceNanos, long heardNanos) {}

  private final Clock clock;
  private final NodeId self;
  private final Supplier<List<NodeId>> coordinators;
  private final Map<NodeId, Run> others = new HashMap<>();
  private Run own;

  Absences(Clock clock, NodeId self, Supplier<List<NodeId>> coordinators) {
    this.coordinators = coordinators;
    this.clock = clock;
    this.self = self;
    own = new Run(clock.nanos(), clock.nanos());
  }

  /** Notes that this process runs, and returns for how long it has. Each heartbeat calls it. */
  long awakeNanos() {
    long now = clock.nanos();
    own = new Run(now - own.heardNanos > SILENCE_NANOS ? now : own.sinceNanos, now);
    return now - own.sinceNanos;
  }

  void heard(NodeId coordinator, long awakeNanos) {
    others.put(coordinator, new Run(clock.nanos() - awakeNanos, clock.nanos()));
  }

  /** Returns false while this process has run too briefly to have heard from all the others. */
  boolean isInformed() {
    return clock.nanos() - own.sinceNanos > CONNECTED_WITHIN_NANOS
        || coordinators.get().stream().allMatch(node -> wasHeardSince(own.sinceNanos, node));
  }

  /**
   * Returns those that fell silent at a time on this node's clock, or have started or woken since.
   */
  List<NodeId> since(long nanos) {
    return coordinators.get().stream()
        .filter(node -> {
          Run run = runOf(node);
          return (run != null && run.sinceNanos - nanos > 0)
              || (isInformed() && !wasHeardSince(nanos + SILENCE_NANOS / 2, node));
        })
        .sorted()
        .toList();
  }

  private boolean wasHeardSince(long nanos, NodeId node) {
    Run run = runOf(node);
    return run != null && run.heardNanos - nanos >= 0;
  }

  private @Nullable Run runOf(NodeId node) {
    return node.equals(self) ? own : others.get(node);
  }
}
