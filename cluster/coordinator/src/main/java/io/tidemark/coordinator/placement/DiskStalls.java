package io.tidemark.coordinator.placement;

import io.tidemark.protocol.ToCoordinator.Delays;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Remembers the worst that each worker's disk has lately been. An overloaded disk that several
 * share stalls one of them at a time, while the others wait for that one and have nothing to sync.
 */
final class DiskStalls {
  private static final long MEMORY_NANOS = Duration.ofSeconds(15).toNanos();

  private final Clock clock;
  private Map<NodeId, Long> recent = new HashMap<>();
  private Map<NodeId, Long> earlier = Map.of();
  private long turnedNanos;

  DiskStalls(Clock clock) {
    this.clock = clock;
    turnedNanos = clock.nanos();
  }

  void note(Map<NodeId, Delays> reports) {
    if (clock.nanos() - turnedNanos >= MEMORY_NANOS) {
      turnedNanos = clock.nanos();
      earlier = recent;
      recent = new HashMap<>();
    }
    // A stop holds up syncs too.
    reports.forEach((node, delays) ->
        recent.merge(node, delays.syncNanos() - delays.stoppedNanos(), Math::max));
  }

  long worstNanos(NodeId node) {
    return Math.max(recent.getOrDefault(node, 0L), earlier.getOrDefault(node, 0L));
  }
}
