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

  static final int SPIKE_FACTOR = 2;

  /** A refusal costs nearly what a look-up does. A tenfold spike needs four for each answer. */
  private static final int REFUSALS_PER_ANSWER = 5;

  /** So many statements beyond that rate are a burst, which just waits. */
  private static final int BURST = 4096;

  /** The loop has kept up with so many statements if under a tenth were late, and none refused. */
  private static final int WINDOW = 2048;

  /** A queue no longer than this is a pool's, which limits itself by waiting for its answers. */
  private static final int POOL = WINDOW / 10;

  static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

  /** A higher rate takes this long to become usual, so a spike that is nearly met stays one. */
  static final double HABIT_NANOS = 30.0 * SECOND_NANOS;

  /** Refusals cost answers, so an overload that has lasted this long is left to wait. */
  private static final double LASTING_NANOS = 600.0 * SECOND_NANOS;

  /**
   * The usual rate starts above what a loop can do, so nothing is a spike until the code has been
   * compiled.
   */
  private static final double UNKNOWN_PER_SECOND = 200_000;

  private double usualPerSecond = UNKNOWN_PER_SECOND;

  /** Statements beyond the allowed rate since the loop last kept up. A pause makes it negative. */
  private double excess;

  /** The time that has passed outside spikes. */
  private long calmNanos;

  private int spikes;

  /** The sessions that have asked during the present spike. */
  private int sessions;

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

  /** Learns the usual rate anew, as after a start. A spike that is under way stays one. */
  void forgetUsualRate(long nowNanos) {
    if (!isSpike(nowNanos)) {
      usualPerSecond = UNKNOWN_PER_SECOND;
    }
  }

  /** Returns whether a spike is under way. */
  boolean isSpike(long nowNanos) {
    excess -= SPIKE_FACTOR * usualPerSecond * (nowNanos - countedNanos) / SECOND_NANOS;
    calmNanos += sessions == 0 ? nowNanos - countedNanos : 0;
    countedNanos = nowNanos;
    if (nowNanos - lateNanos > SECOND_NANOS) {
      excess = Math.min(excess, 0);
    }
    return isSpike();
  }

  private boolean isSpike() {
    return excess > BURST - WINDOW;
  }

  /**
   * Counts a session's new statement, and returns whether it goes ahead of a spike. Each session is
   * allowed twice its own usual rate, and an even share of the loop's.
   *
   * @param scarce whether the loop fails to keep up with all of those allowances
   */
  boolean favours(Habit session, boolean scarce, long nowNanos) {
    if (!isSpike()) {
      sessions = 0;
      session.learn(calmNanos);
      return false;
    }
    spikes += sessions == 0 ? 1 : 0;
    if (!session.hasJoined(spikes)) {
      session.join(spikes, sessions++, calmNanos, nowNanos);
    }
    return session.covers(usualPerSecond / sessions, scarce, nowNanos);
  }

  /**
   * Returns whether the first of {@code queued} statements is refused.
   *
   * @param squeezed whether ingest keeps the loop from answering twice its usual rate
   */
  boolean refuses(long waitedNanos, int queued, boolean squeezed, long nowNanos) {
    crowdedNanos = queued > POOL ? nowNanos : crowdedNanos;
    boolean isLate = isCrowded(nowNanos) && waitedNanos > LATE_NANOS;
    lateNanos = isLate ? nowNanos : lateNanos;
    if (!isLate || excess <= BURST || refusalsLeft == 0) {
      return false;
    }
    refusalsLeft--;
    late = WINDOW;
    if (squeezed) {
      countExcess();
    }
    return true;
  }

  /** Counts a statement that starts. */
  void start(long waitedNanos, long nowNanos) {
    refusalsLeft = Math.min(refusalsLeft + REFUSALS_PER_ANSWER, BURST);
    countExcess();
    // A spike is over only once the queue is short.
    late += isCrowded(nowNanos) && waitedNanos > (isSpike() ? LATE_NANOS / 4 : LATE_NANOS) ? 1 : 0;
    if (++started == WINDOW) {
      endWindow(nowNanos);
    }
  }

  private void countExcess() {
    excess = Math.min(excess + 1, BURST + WINDOW);
  }

  /** Refusals shorten the queue, so a crowd is remembered for a while. */
  private boolean isCrowded(long nowNanos) {
    return nowNanos - crowdedNanos < SECOND_NANOS;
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
