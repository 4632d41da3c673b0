package io.tidemark.coordinator.pacing;

import io.tidemark.protocol.Timings;
import io.tidemark.types.RelationId;
import java.util.List;

/**
 * All that an {@link Allocation} goes by. Times are the busiest lane's, unless they say otherwise.
 *
 * @param lagMillis that of the source which trails most
 * @param isCatchingUp whether sources are behind, and may gain ground if other work waits
 * @param hasBystanders whether some views have no part in the heaviest load
 * @param lanes how many a worker has
 * @param events of one of a lane's live events
 * @param elapsed the same, if all of an epoch's time were charged to them
 * @param shards of a shard that new views load
 */
record Measures(
    Timings timings,
    long lagMillis,
    boolean isCatchingUp,
    boolean hasBystanders,
    int lanes,
    Times times,
    Price events,
    Price elapsed,
    Price shards,
    List<Claim> claims) {
  /**
   * Those of a recent epoch, on average.
   *
   * @param workNanos until all had sealed it, without the wait behind earlier epochs
   * @param fixedNanos the part of that in which the busiest lane had nothing to do
   * @param eventsNanos what its live events took
   * @param fullNanos what those would take if they filled its room in bytes
   * @param commitNanos from its closing barrier to its commit
   */
  record Times(
      double workNanos,
      double fixedNanos,
      double eventsNanos,
      double fullNanos,
      double commitNanos) {}

  /**
   * Work that can wait: a paced view, or a build.
   *
   * @param wantedNanos what it asks of an epoch, which is infinite while it has a backlog
   * @param price of a row of the view on one worker, or of an event that a lane replays
   */
  record Claim(RelationId id, Kind kind, double weight, double wantedNanos, Price price) {
    boolean isBuild() {
      return kind != Kind.VIEW;
    }
  }

  enum Kind {
    VIEW,

    /** Its replays keep ahead of the live reader, whatever that takes. */
    CHEAP_BUILD,

    /** For this one that would make all views stale, or might. */
    DEAR_BUILD
  }
}
