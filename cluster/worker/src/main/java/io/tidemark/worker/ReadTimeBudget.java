package io.tidemark.worker;

import java.time.Duration;

/** Counts the time that point reads take against a share of the node's CPUs. Thread-safe. */
final class ReadTimeBudget {
  private static final int CPUS_PER_READING_CPU = 5;

  /**
   * Both the burst that is free and the most that can be owed, so that a spike is soon forgotten.
   */
  private static final long SLACK_NANOS = Duration.ofMillis(50).toNanos();

  /** A read that took longer has lost its CPU meanwhile. */
  private static final long MAX_READ_NANOS = 500_000;

  private final int cpus;
  private long paidUntilNanos;

  ReadTimeBudget(int cpus, long nowNanos) {
    this.cpus = cpus;
    paidUntilNanos = nowNanos - SLACK_NANOS;
  }

  synchronized void spend(long startNanos, long endNanos) {
    long costNanos = Math.min(endNanos - startNanos, MAX_READ_NANOS) * CPUS_PER_READING_CPU / cpus;
    long owedNanos = Math.max(paidUntilNanos - endNanos, -SLACK_NANOS) + costNanos;
    paidUntilNanos = endNanos + Math.min(owedNanos, SLACK_NANOS);
  }

  synchronized boolean isOverdrawn(long nowNanos) {
    return paidUntilNanos - nowNanos > 0;
  }
}
