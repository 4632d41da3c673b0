package io.tidemark.bench.watch;

import io.tidemark.connectors.marketplace.Schedule;

/**
 * An epoch as a poller saw it. Nanoseconds are those of {@link System#nanoTime}.
 *
 * @param seenMillis the wall time at which an answer first showed it
 * @param seenNanos the same instant
 * @param lastAskedNanos when the last query that showed it was sent
 */
public record Sighting(Offsets offsets, long seenMillis, long seenNanos, long lastAskedNanos) {
  public long epoch() {
    return offsets.epoch();
  }

  /** Returns how long the oldest event that the tables lacked had been due. */
  public long lagMillis(Schedule schedule) {
    return Math.max(0, seenMillis - offsets.completeUntilMillis(schedule));
  }
}
