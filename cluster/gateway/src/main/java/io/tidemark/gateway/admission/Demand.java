package io.tidemark.gateway.admission;

import java.time.Duration;

/**
 * Tells a spike of statements on one event loop from a backlog. Both fill the queue. But what
 * clients save up during a pause is no more than their usual rate for that time, however long it
 * was, whereas a spike soon brings more than twice as much.
 */
final class Demand {
  /** With its confirmation, its reads and its sockets, a try then takes under 50 ms. */
  static final long LATE_NANOS = Duration.ofMillis(18).toNanos();

  private static final int SPIKE_FACTOR = 2;

  /** A refusal costs nearly what a look-up does. A tenfold spike needs four for each answer. */
  private static final int REFUSALS_PER_ANSWER = 5;

  /** So many statements beyond that rate are a burst, which just waits. */
  private static final int BURST = 8192;

  /** The loop has kept up with so many statements if under a tenth were late, and none refused. */
  private static final int WINDOW = 2048;

  /** A queue no longer than this is a pool's, which limits itself by waiting for its answers. */
  private static final int POOL = WINDOW / 10;

  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** A higher rate takes this long to become usual, so a spike that is nearly met stays one. */
  private static final double HABIT_NANOS = 30.0 * SECOND_NANOS;

  /** Refusals cost answers, so an overload that has lasted this long is left to wait. */
  private static final double LASTING_NANOS = 600.0 * SECOND_NANOS;

  /** It starts above what a loop can do, so nothing is a spike until the code has been compiled. */
  private double usualPerSecond = 200_000;

  /** Statements beyond the allowed rate since the loop last kept up. A pause makes it negative. */
  private double excess;

  private long countedNanos;
  private long crowdedNanos;
  private long lateNanos;
  private long windowNanos;
  private int started;
  private int late;
  private int refusalsLeft;

  Demand(long nowNanos) {
    countedNanos = nowNanos;
    crowdedNanos = nowNanos;
    lateNanos = nowNanos;
    windowNanos = nowNanos;
  }

  /** Returns whether a spike is under way. */
  boolean isSpike(long nowNanos) {
    excess -= SPIKE_FACTOR * usualPerSecond * (nowNanos - countedNanos) / SECOND_NANOS;
    countedNanos = nowNanos;
    if (nowNanos - lateNanos > SECOND_NANOS) {
      excess = Math.min(excess, 0);
    }
    return isSpike();
  }

  private boolean isSpike() {
    return excess > BURST - WINDOW;
  }

  /** Counts the first of {@code queued} statements, and returns whether it may start. */
  boolean admits(long waitedNanos, int queued, long nowNanos) {
    crowdedNanos = queued > POOL ? nowNanos : crowdedNanos;
    // Refusals shorten the queue, so a crowd is remembered for a while.
    boolean crowded = nowNanos - crowdedNanos < SECOND_NANOS;
    boolean isLate = crowded && waitedNanos > LATE_NANOS;
    lateNanos = isLate ? nowNanos : lateNanos;
    if (isLate && excess > BURST && refusalsLeft > 0) {
      refusalsLeft--;
      late = WINDOW;
      return false;
    }
    refusalsLeft = Math.min(refusalsLeft + REFUSALS_PER_ANSWER, BURST);
    excess = Math.min(excess + 1, BURST + WINDOW);
    // A spike is over only once the queue is short.
    late += crowded && waitedNanos > (isSpike() ? LATE_NANOS / 4 : LATE_NANOS) ? 1 : 0;
    if (++started == WINDOW) {
      endWindow(nowNanos);
    }
    return true;
  }

  private void endWindow(long nowNanos) {
    double nanos = Math.max(1, nowNanos - windowNanos);
    double change = WINDOW * (SECOND_NANOS / nanos) - usualPerSecond;
    double weight = change > 0 ? nanos / LASTING_NANOS : 0;
    if (late < WINDOW / 10) {
      // If the window ended in a pause, that pause's backlog is still to come.
      excess = Math.min(0, WINDOW - SPIKE_FACTOR * usualPerSecond * nanos / SECOND_NANOS);
      weight = change > 0 ? nanos / HABIT_NANOS : 1;
    }
    usualPerSecond += change * Math.min(0.125, weight);
    windowNanos = nowNanos;
    started = 0;
    late = 0;
  }
}
