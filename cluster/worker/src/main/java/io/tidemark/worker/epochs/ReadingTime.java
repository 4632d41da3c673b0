package io.tidemark.worker.epochs;

import java.time.Duration;

/**
 * The time that a lane takes to reach an epoch's ends. It is bounded, since all other sources wait
 * for that epoch too.
 */
final class ReadingTime {
  /** More than this between two polls is spent on earlier epochs' stages, and does not count. */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(25).toNanos();

  private final long aimNanos;
  private long spentNanos;
  private long spentAtProgressNanos;
  private long lookedNanos;
  private long offsetsLeft = Long.MAX_VALUE;

  ReadingTime(long aimNanos, long nowNanos) {
    this.aimNanos = aimNanos;
    lookedNanos = nowNanos;
  }

  /** Counts a poll, after which the worker has so many offsets left to pass. */
  void polled(long startNanos, long endNanos, long left) {
    spentNanos += Math.min(startNanos - lookedNanos, LONGEST_PAUSE_NANOS) + endNanos - startNanos;
    lookedNanos = endNanos;
    spentAtProgressNanos = left < offsetsLeft ? spentNanos : spentAtProgressNanos;
    offsetsLeft = left;
  }

  /**
   * Returns whether the ends are reached, it has taken twice its aim, or nothing has come for long.
   */
  boolean isOver() {
    return offsetsLeft == 0
        || spentNanos / 2 > aimNanos
        || spentNanos - spentAtProgressNanos > aimNanos / 2;
  }

  /** Returns how much of its aim it took to read what was read. */
  double share() {
    return (double) spentAtProgressNanos / aimNanos;
  }
}
