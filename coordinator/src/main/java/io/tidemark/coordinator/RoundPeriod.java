package io.tidemark.coordinator;

import java.time.Duration;

/**
 * Finds how far apart each gateway must start its rounds of confirmation, so that all of them
 * together leave a coordinator most of a CPU, however many they are. Thread-safe.
 */
final class RoundPeriod {
  private static final double ROUNDS_PER_SECOND = 50_000;
  private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long SHORTEST_NANOS = 20_000;
  private static final long LONGEST_NANOS = Duration.ofMillis(50).toNanos();

  private long sinceNanos;
  private long rounds;
  private long periodNanos;

  RoundPeriod(long nowNanos) {
    sinceNanos = nowNanos;
  }

  /** Counts a round, and returns the period, which is zero while there is room. */
  synchronized long afterRound(long nowNanos) {
    rounds++;
    if (nowNanos - sinceNanos >= WINDOW_NANOS) {
      double load = rounds * 1e9 / (nowNanos - sinceNanos) / ROUNDS_PER_SECOND;
      long next = (long) (Math.max(periodNanos, SHORTEST_NANOS) * load);
      periodNanos = next < SHORTEST_NANOS ? 0 : Math.min(next, LONGEST_NANOS);
      sinceNanos = nowNanos;
      rounds = 0;
    }
    return periodNanos;
  }
}
