package io.tidemark.worker.context;

import java.time.Duration;

/**
 * The share of their usual budgets that a worker's sources and bursts get in an epoch. Those
 * budgets are in bytes, and each has its own. Several together, or very wide rows, can make epochs
 * last for seconds although no view overruns, and every write waits for a few epochs. The control
 * loop changes it, and any thread may read it.
 */
public final class EpochBudgetShare {
  /** Longer than the epochs that are sized by their number of events. */
  private static final long AIM_NANOS = Duration.ofMillis(600).toNanos();

  private static final double LEAST_SHARE = 1.0 / 16;
  private static final double GROWTH = 1.5;

  /** An epoch that has changed less was slow for another reason. */
  private static final long LEAST_BLAMED_BYTES = 1 << 20;

  private volatile double share = 1;

  public double share() {
    return share;
  }

  /** Starts from the least share, so that an epoch which has failed is not tried again alike. */
  public void startSlowly() {
    share = LEAST_SHARE;
  }

  /** Learns from how long an epoch's stages have taken, and how much they have changed here. */
  public void observe(long nanos, long changedBytes) {
    double factor = Math.min(GROWTH, (double) AIM_NANOS / Math.max(1, nanos));
    if (factor > 1 || changedBytes >= LEAST_BLAMED_BYTES) {
      share = Math.clamp(share * factor, LEAST_SHARE, 1);
    }
  }
}
