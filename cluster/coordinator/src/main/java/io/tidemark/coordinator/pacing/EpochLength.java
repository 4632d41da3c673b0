package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;

/**
 * Decides how long epochs stay open. They are short while the cluster keeps up, and longer when it
 * does not. When nothing has changed for a while it rests: an epoch then stays open for seconds,
 * unless an event, a write or a query comes.
 */
public final class EpochLength {

  private final Clock clock;
  private long stirredNanos;
  private long stagesNanos;

  public EpochLength(Clock clock) {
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

  /** Learns from an epoch that was committed this long after its barrier. */
  public void committed(long tookNanos, Timings timings, EpochSizer pacing) {
    // Epochs that queue behind each other only add their fixed cost and their wait.
    // The last quarter of the time, in which replicas catch up, can overlap the next epoch's
    // stages.
    long wantedNanos = tookNanos * 3 / 4;
    // Where even an empty epoch costs much, workers get as long between commits as one takes.
    wantedNanos = Math.max(wantedNanos, Math.min(2 * tookNanos, timings.overhead().toNanos()));
    stagesNanos = Math.min(pacing.longestNanos(timings), (stagesNanos + wantedNanos) / 2);
  }

  /** Returns the length of an epoch that somebody needs. */
  public long lengthNanos(Timings timings, EpochSizer pacing) {
    return Math.max(stagesNanos, pacing.leastLength(timings).toNanos());
  }

  /** Returns the length of one that nobody needs, which was opened at this time. */
  public long restNanos(long openedNanos) {
    return Math.min(PlacementLimits.LONGEST_REST_NANOS, openedNanos - stirredNanos);
  }
}
