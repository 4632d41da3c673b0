package io.tidemark.dataflow.lane;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * What one lane may spend on one suspicion. All suspicions share the limits evenly, since nothing
 * is served meanwhile, and an epoch that takes 6 s is rolled back.
 */
final class ReplayBudget {
  private static final long ALL_NANOS = Duration.ofSeconds(3).toNanos();

  /** These are read however long it takes, so that the load decides nothing about small views. */
  private static final long ALL_SURE_ROWS = 100_000;

  private final LongSupplier clockNanos;
  private long rowsLeft;
  private long nanosLeft;
  private long sinceNanos;

  ReplayBudget(long suspicions, LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
    rowsLeft = ALL_SURE_ROWS / suspicions;
    nanosLeft = ALL_NANOS / suspicions;
  }

  /** Counts the time from now on. */
  void resume() {
    sinceNanos = clockNanos.getAsLong();
  }

  void spend(long rows) {
    long now = clockNanos.getAsLong();
    rowsLeft -= rows;
    nanosLeft -= now - sinceNanos;
    sinceNanos = now;
  }

  boolean isSpent() {
    return rowsLeft < 0 && nanosLeft < 0;
  }
}
