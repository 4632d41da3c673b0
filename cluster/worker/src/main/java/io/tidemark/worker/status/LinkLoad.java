package io.tidemark.worker.status;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.HeldTime;

/**
 * Measures for how long a worker's own work has lately stood in the way of pings: its control
 * loop's tasks, and its rows and deltas on the wire. Safe from any thread.
 */
public final class LinkLoad {
  /** That is a gigabit a second. */
  private static final int NANOS_PER_BYTE = 8;

  private final Clock clock;
  private double loadNanos;
  private long fadedNanos;

  public LinkLoad(Clock clock) {
    this.clock = clock;
    fadedNanos = clock.nanos();
  }

  /** Counts a payload that was sent to another worker, or came from one. */
  public void carried(long bytes) {
    waited(NANOS_PER_BYTE * bytes);
  }

  /** Counts a wait of the control loop's timer for its turn. */
  public synchronized void waited(long nanos) {
    loadNanos += (double) Math.max(0, nanos);
  }

  /** Returns about how much of {@link HeldTime#WINDOW_NANOS} that has taken. */
  synchronized long nanos() {
    long now = clock.nanos();
    loadNanos *= StrictMath.exp((double) (fadedNanos - now) / HeldTime.WINDOW_NANOS);
    fadedNanos = now;
    return (long) loadNanos;
  }
}
