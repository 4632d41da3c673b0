package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.runtime.Clock;

/**
 * When nothing has changed for a while the cluster rests: an epoch then stays open for seconds,
 * unless an event, a write or a query comes.
 */
public final class Rest {
  private final Clock clock;
  private long stirredNanos;

  public Rest(Clock clock) {
    this.clock = clock;
    stirredNanos = clock.nanos();
  }

  /** Notes that something has changed, or is about to. */
  public void stir() {
    stirredNanos = clock.nanos();
  }

  public boolean isQuiet() {
    return clock.nanos() - stirredNanos > PlacementLimits.QUIET_NANOS;
  }

  /** Returns the length of an epoch that nobody needs, which was opened at this time. */
  public long restNanos(long openedNanos) {
    return Math.min(PlacementLimits.LONGEST_REST_NANOS, openedNanos - stirredNanos);
  }
}
