package io.tidemark.coordinator.membership;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.protocol.Placement;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;

/**
 * Notices that the leader is far from the workers, or cut off from them in either direction, while
 * it still has its majority of the coordinators and so would never be deposed.
 */
public final class WorkerReach {
  /** Coordinators do not all notice a worker's failure, or its return, at the same moment. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();

  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final NodeRegistry register;
  private long hearingNanos;
  private long heardNanos;
  private long nearNanos;

  /** A version of the placement that was sent at {@link #heardNanos}. */
  private long sentVersion;

  public WorkerReach(Clock clock, WorkerHeartbeats workers, NodeRegistry register) {
    this.clock = clock;
    this.workers = workers;
    this.register = register;
    hearingNanos = clock.nanos();
    heardNanos = hearingNanos;
    nearNanos = hearingNanos;
  }

  /**
   * Returns the coordinators that should rather lead. Call it at every check.
   *
   * @param lacksWorkers whether commits wait for workers that this one does not hear
   * @param areWorkersFar whether most are slow to answer, which may also be because they are busy
   */
  public List<NodeId> betterPlaced(
      Placement placement, boolean lacksWorkers, boolean areWorkersFar) {
    long now = clock.nanos();
    List<NodeId> up = workers.up();
    List<NodeId> hearingMore =
        lacksWorkers ? register.hearingMoreWorkersThan(up.size()) : List.of();
    if (hearingMore.isEmpty()) {
      hearingNanos = now;
    }
    long deaf =
        up.stream().filter(node -> workers.status(node).placementVersion() < sentVersion).count();
    if (2 * deaf <= up.size()) {
      heardNanos = now;
      sentVersion = placement.version();
    }
    if (now - hearingNanos > PATIENCE_NANOS) {
      return hearingMore;
    }
    List<NodeId> nearer =
        areWorkersFar ? register.nearerBy(placement.grid().timings().farNanos()) : List.of();
    if (nearer.isEmpty()) {
      nearNanos = now;
    } else if (now - nearNanos > PATIENCE_NANOS) {
      return nearer;
    }
    // A large cluster's workers take long over a whole placement.
    return now - heardNanos > PATIENCE_NANOS + 8 * placement.grid().timings().resend().toNanos()
        ? register.voters()
        : List.of();
  }
}
