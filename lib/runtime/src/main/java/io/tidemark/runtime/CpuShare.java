package io.tidemark.runtime;

import java.time.Duration;

/** Counts the time that some work takes against a share of the CPUs. Thread-safe. */
public final class CpuShare {
  /**
   * Both the burst that is free and the most that can be owed, so that a spike is soon forgotten.
   */
  private static final long SLACK_NANOS = Duration.ofMillis(50).toNanos();

  private final double cpus;
  private long paidUntilNanos;

  /** Starts with nothing owed and nothing saved. The share may be more or less than one CPU. */
  public CpuShare(double cpus, long nowNanos) {
    this.cpus = cpus;
    paidUntilNanos = nowNanos;
  }

  /** Counts what the work has taken since the last call. */
  public synchronized void spend(long cpuNanos, long nowNanos) {
    long owedNanos = paidUntilNanos - nowNanos + (long) (cpuNanos / cpus);
    paidUntilNanos = nowNanos + Math.clamp(owedNanos, -SLACK_NANOS, SLACK_NANOS);
  }

  /** Returns how long the work must rest to be within its share again. */
  public synchronized long owedNanos(long nowNanos) {
    return Math.max(0, paidUntilNanos - nowNanos);
  }
}
