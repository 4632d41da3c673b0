package io.tidemark.coordinator.membership;

import io.tidemark.protocol.ToCoordinator.Ping;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Times the way to each other coordinator and back, by heartbeats that echo each other. A reading
 * of a clock is only ever compared with that same clock.
 */
final class RoundTrips {
  private final Clock clock;
  private final NodeId self;

  /** What each coordinator's clock read as it last sent, less this one's as that arrived. */
  private final Map<NodeId, Long> offsetNanos = new HashMap<>();

  private final Map<NodeId, Long> tripNanos = new HashMap<>();

  RoundTrips(Clock clock, NodeId self) {
    this.clock = clock;
    this.self = self;
  }

  void accept(NodeId from, Ping ping) {
    offsetNanos.put(from, ping.sentNanos() - clock.nanos());
    Long echo = ping.echoNanos().get(self);
    tripNanos.compute(from, (_, _) -> echo == null ? null : clock.nanos() - echo);
  }

  Ping ping(@Nullable Long majorityNanos) {
    long now = clock.nanos();
    SortedMap<NodeId, Long> echoes = new TreeMap<>(offsetNanos);
    echoes.replaceAll((_, offset) -> now + offset);
    return new Ping(now, echoes, majorityNanos);
  }

  /**
   * Returns how soon so many of these answer, or null if too few do. The trip to this node itself
   * is taken off, since that is time spent in its own queue.
   */
  @Nullable Long nanosToReach(int count, Collection<NodeId> nodes) {
    return nodes.stream()
        .filter(tripNanos::containsKey)
        .map(node -> tripNanos.getOrDefault(node, 0L) - tripNanos.getOrDefault(self, 0L))
        .sorted()
        .skip(count - 1)
        .findFirst()
        .orElse(null);
  }
}
