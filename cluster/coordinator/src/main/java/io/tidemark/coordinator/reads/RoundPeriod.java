package io.tidemark.coordinator.reads;

import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds how far apart each gateway must start its rounds of confirmation, so that all of them
 * together leave a coordinator most of a CPU, however many they are. Thread-safe.
 */
final class RoundPeriod {
  private static final double ROUNDS_PER_SECOND = 8000;

  /** A gateway has one round at a time, so a few cannot swamp a coordinator and are not slowed. */
  private static final int FEW_GATEWAYS = 8;

  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SHORTEST_NANOS = 100_000;
  private static final long LONGEST_NANOS = Duration.ofMillis(50).toNanos();

  private final Set<NodeId> gateways = new HashSet<>();
  private long sinceNanos;
  private long rounds;
  private long periodNanos;

  RoundPeriod(long nowNanos) {
    sinceNanos = nowNanos;
  }

  /** Counts a round, and returns the period, which is zero while there is room. */
  synchronized long afterRound(NodeId gateway, long nowNanos) {
    gateways.add(gateway);
    rounds++;
    if (nowNanos - sinceNanos >= WINDOW_NANOS) {
      double load = rounds * 1e9 / (nowNanos - sinceNanos) / ROUNDS_PER_SECOND;
      long next = (long) (Math.max(periodNanos, SHORTEST_NANOS) * load);
      boolean room = next < SHORTEST_NANOS || gateways.size() <= FEW_GATEWAYS;
      periodNanos = room ? 0 : Math.min(next, LONGEST_NANOS);
      gateways.clear();
      sinceNanos = nowNanos;
      rounds = 0;
    }
    return periodNanos;
  }
}
