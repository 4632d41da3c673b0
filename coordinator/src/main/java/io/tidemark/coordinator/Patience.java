package io.tidemark.coordinator;

import java.time.Duration;

/** Decides how overdue an epoch may be before it is rolled back. */
final class Patience {
  private static final long NORMAL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_NANOS = Duration.ofMinutes(5).toNanos();

  /** In these epochs workers load classes, open sources and run code that is not compiled yet. */
  private static final int FIRST_EPOCHS = 5;

  private static final long FIRST_EPOCHS_NANOS = Duration.ofSeconds(6).toNanos();

  /** An epoch is not remarkable until it takes this many times as long as those before it. */
  private static final int OUTLIER = 4;

  private long backedOffNanos = NORMAL_NANOS;
  private long usualNanos;
  private long commitsInGeneration;

  /** Returns the limit while nodes wait for each other's messages. */
  long forMessagesNanos() {
    return Math.max(backedOffNanos, OUTLIER * usualNanos);
  }

  /** Returns the limit while some node is still at work. */
  long forWorkNanos() {
    return Math.max(
        forMessagesNanos(), commitsInGeneration < FIRST_EPOCHS ? FIRST_EPOCHS_NANOS : 0);
  }

  void generationStarted() {
    commitsInGeneration = 0;
  }

  void committed(long tookNanos) {
    commitsInGeneration++;
    // One long wait, as for a second copy, says little about the epochs to come.
    usualNanos += (Math.min(tookNanos, NORMAL_NANOS) - usualNanos) / OUTLIER;
    backedOffNanos = Math.max(NORMAL_NANOS, backedOffNanos - backedOffNanos / 8);
  }

  void ranOut() {
    backedOffNanos = Math.min(LONGEST_NANOS, 2 * backedOffNanos);
  }
}
