package io.tidemark.router;

import io.tidemark.protocol.ToGateway;
import io.tidemark.runtime.Clock;
import java.time.Duration;

/**
 * Knows how long a query waits at this gateway before it can read: for the process to get a CPU,
 * and for the coordinators to confirm an epoch. It is judged against the median gateway, so that no
 * more than half of them ever say that they are slow. Thread-safe.
 */
final class QueryDelay {
  private static final long MEMORY_NANOS = Duration.ofSeconds(3).toNanos();

  /** One long stall, as in an election, is soon forgotten. */
  private static final long LONGEST_SAMPLE_NANOS = Duration.ofMillis(250).toNanos();

  private final Clock clock;
  private final Average pauses;
  private final Average rounds;
  private boolean hasConfirmed;
  private long usualNanos;
  private long usualExpiresNanos;

  /** A mean over time, in which each sample stands for the time since the one before. */
  private final class Average {
    double nanos;
    long sampledNanos = clock.nanos();

    long sinceSampleNanos() {
      return clock.nanos() - sampledNanos;
    }

    void add(double sampleNanos) {
      double weight = -Math.expm1((double) -sinceSampleNanos() / MEMORY_NANOS);
      nanos += weight * (Math.min(sampleNanos, (double) LONGEST_SAMPLE_NANOS) - nanos);
      sampledNanos = clock.nanos();
    }
  }

  QueryDelay(Clock clock) {
    this.clock = clock;
    pauses = new Average();
    rounds = new Average();
    usualExpiresNanos = clock.nanos();
  }

  /** Notes a tick that was to come after this pause. A query meets half of a stall on average. */
  synchronized void ticked(Duration pause) {
    double spanNanos = Math.max(1, pauses.sinceSampleNanos());
    double stallNanos = Math.max(0, spanNanos - pause.toNanos());
    pauses.add(stallNanos / spanNanos * stallNanos / 2);
  }

  synchronized void confirmedIn(long nanos) {
    hasConfirmed = true;
    rounds.add((double) nanos);
  }

  /** Returns the delay, or 0 while no query has shown how far the coordinators are. */
  synchronized long nanos() {
    return hasConfirmed ? Math.max(1, (long) (pauses.nanos + rounds.nanos)) : 0;
  }

  synchronized void compareWith(ToGateway.UsualDelay usual) {
    usualNanos = usual.nanos();
    usualExpiresNanos = clock.nanos() + MEMORY_NANOS;
  }

  /** Returns why clients are better off at another gateway, or an empty string. */
  synchronized String obstacle() {
    return clock.nanos() - usualExpiresNanos < 0
            && nanos() > ToGateway.UsualDelay.NEGLIGIBLE_NANOS + 3 * usualNanos
        ? "the gateway is far from the coordinators or short of CPU time: a query waits %d ms here, and %d ms at most others"
            .formatted(nanos() / 1_000_000, usualNanos / 1_000_000)
        : "";
  }
}
