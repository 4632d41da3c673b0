package io.tidemark.worker.replicas;

import io.tidemark.runtime.Clock;

/**
 * Decides how many replicas a worker fetches at once. Sending a replica takes CPU time from a
 * worker that leads, so while ingest is a little behind, only replicas that commits wait for go at
 * full speed.
 */
final class TransferPace {

  /** Why a replica is fetched, most pressing first. */
  enum Need {
    /** Commits wait for it. */
    URGENT,
    /** Its shard has fewer replicas than it should. */
    REPAIR,
    /** It replaces a replica that is in sync. */
    MOVE
  }

  private final Clock clock;
  private int running;
  private boolean behind;
  private long restUntilNanos;

  TransferPace(Clock clock) {
    this.clock = clock;
    restUntilNanos = clock.nanos();
  }

  void setBehind(boolean now) {
    behind = now;
  }

  boolean allows(Need need) {
    if (need == Need.URGENT || (need == Need.REPAIR && !behind)) {
      return running < ReplicaLimits.MOST_TRANSFERS;
    }
    return running == 0 && (!behind || clock.nanos() - restUntilNanos >= 0);
  }

  /** Counts a transfer, and returns what to run when it has ended. A rest is as long as it took. */
  Runnable start() {
    running++;
    long startNanos = clock.nanos();
    return () -> {
      running--;
      restUntilNanos = 2 * clock.nanos() - startNanos;
    };
  }
}
