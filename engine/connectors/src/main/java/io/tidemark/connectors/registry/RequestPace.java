package io.tidemark.connectors.registry;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When a node may send its next request to a registry. There is no limit until the registry answers
 * 429. Then all requests pause, and the rate is halved. It comes back slowly, since each attempt at
 * more has the registry refuse its other clients too. Safe from any thread.
 */
final class RequestPace {
  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int LONGEST_PAUSE_SECONDS = 10;
  private static final long DOUBLING_NANOS = Duration.ofMinutes(2).toNanos();
  private static final long SLOWED_NANOS = Duration.ofMinutes(10).toNanos();
  private static final double LEAST_PER_SECOND = 5;

  /** The requests of the last second. */
  private final Deque<Long> sent = new ArrayDeque<>();

  private long refusedNanos;
  private long pausedUntilNanos;
  private long nextPollNanos;
  private double slowedPerSecond;

  RequestPace(long nowNanos) {
    refusedNanos = nowNanos - SLOWED_NANOS;
    pausedUntilNanos = refusedNanos;
    nextPollNanos = nowNanos;
  }

  synchronized boolean isSlowed(long nowNanos) {
    return nowNanos - refusedNanos < SLOWED_NANOS;
  }

  /**
   * Returns how long a request has to wait before it asks again, or counts it and returns 0. One
   * that is no poll goes ahead of the polls, at their cost.
   */
  synchronized long tryTake(long nowNanos, boolean isPoll) {
    long waitNanos = Math.max(pausedUntilNanos - nowNanos, isPoll ? nextPollNanos - nowNanos : 0);
    if (waitNanos > 0) {
      return waitNanos;
    }
    if (isSlowed(nowNanos)) {
      long owedNanos = Math.clamp(nextPollNanos - nowNanos, 0, SECOND_NANOS);
      nextPollNanos = nowNanos + owedNanos + (long) (SECOND_NANOS / perSecond(nowNanos));
    }
    forgetBefore(nowNanos - SECOND_NANOS);
    sent.add(nowNanos);
    return 0;
  }

  /** Takes a 429, and the pause that it asks for. Those to requests of one burst count once. */
  synchronized void refused(long sentNanos, long nowNanos, long pauseSeconds) {
    if (sentNanos - refusedNanos < 0) {
      return;
    }
    forgetBefore(sentNanos - SECOND_NANOS);
    // A second with a pause in it says nothing of the rate.
    double rate = sentNanos - pausedUntilNanos < SECOND_NANOS ? perSecond(nowNanos) : sent.size();
    slowedPerSecond = Math.max(LEAST_PER_SECOND, rate / 2);
    refusedNanos = nowNanos;
    pausedUntilNanos = nowNanos + Math.clamp(pauseSeconds, 1, LONGEST_PAUSE_SECONDS) * SECOND_NANOS;
  }

  private double perSecond(long nowNanos) {
    return slowedPerSecond * Math.pow(2, (double) (nowNanos - refusedNanos) / DOUBLING_NANOS);
  }

  private void forgetBefore(long nanos) {
    while (!sent.isEmpty() && sent.getFirst() - nanos < 0) {
      sent.removeFirst();
    }
  }
}
