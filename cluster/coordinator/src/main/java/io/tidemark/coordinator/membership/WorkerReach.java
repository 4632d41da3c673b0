package io.tidemark.coordinator.membership;

import io.tidemark.coordinator.placement.ReliableWorkers;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.protocol.Placement;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;

/**
 * Notices that the leader holds commits back itself, or is cut off from the workers in either
 * direction, while it still has its majority of the coordinators and so would never be deposed.
 */
public final class WorkerReach {
  /** Coordinators do not all notice a worker's failure, or its return, at the same moment. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long FAR_FOR_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final NodeId self;
  private final ReliableWorkers trust;
  private final WorkerHeartbeats workers;
  private final NodeRegistry register;
  private long hearingNanos;
  private long heardNanos;
  private long nearNanos;

  /** A version of the placement that was sent at {@link #heardNanos}. */
  private long sentVersion;

  public WorkerReach(
      Platform platform, WorkerHeartbeats workers, NodeRegistry register, ReliableWorkers trust) {
    clock = platform.clock();
    self = platform.network().self();
    this.trust = trust;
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
   */
  public List<NodeId> betterPlaced(
      Placement placement, boolean lacksWorkers, boolean areCommitsLate) {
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
        areCommitsLate
            ? register.nearerBy(2 * placement.grid().timings().roundTrip().toNanos())
            : List.of();
    nearNanos = nearer.isEmpty() ? now : nearNanos;
    List<NodeId> quicker =
        trust.isLeftOut(self)
            ? register.voters()
            : now - nearNanos > FAR_FOR_NANOS
                ? nearer
                : areCommitsLate ? register.steadier() : List.of();
    quicker = quicker.stream().filter(node -> !trust.isLeftOut(node)).toList();
    if (!quicker.isEmpty()) {
      return quicker;
    }
    // A large cluster's workers take long over a whole placement.
    return now - heardNanos > PATIENCE_NANOS + 8 * placement.grid().timings().resend().toNanos()
        ? register.voters()
        : List.of();
  }
}
