package io.tidemark.coordinator.placement;

import java.time.Duration;

/**
 * The changes that a sink cannot send, which are deleted if they are in the way.
 *
 * @param grownBytes what it has gained during the last {@link #GRACE}
 */
public record SinkBacklog(long bytes, long grownBytes) {
  /** How long a disk may be short before a backlog is deleted for that. */
  public static final Duration GRACE = Duration.ofSeconds(30);

  /**
   * Returns how much of that growth lies on a worker that holds so much of the sink. That figure
   * can have a snapshot in it, and counts rows in memory and in files.
   */
  double grownBytesOf(long heldBytes) {
    return Math.max(0, grownBytes) * Math.min(1, (double) heldBytes / Math.max(1, bytes));
  }
}
