package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.protocol.Assignment;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator.Sealed;
import io.tidemark.protocol.ToCoordinator.Work;
import io.tidemark.protocol.ToWorker;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** An epoch from its barrier to its commit, as the {@link EpochDriver} knows it. */
final class UncommittedEpoch {
  final EpochPlanner.Planned planned;
  final ToWorker.Barrier opener;
  final Assignment assignment;

  /** Its members, and those of the epoch that its barrier closes. */
  final List<NodeId> addressees;

  /**
   * As of the same moment as its catalog, so that a backup of it has both or neither of a RESUME.
   */
  final SortedMap<RelationId, String> stoppedSources;

  final long openedNanos;
  long closedNanos;
  long sealedNanos;

  /** How long it took to seal, without the wait behind earlier epochs. */
  long workNanos;

  long timeMicros;

  /** Whether its time leaves out a leap of the clocks, which may yet prove right. */
  boolean isTimeHeld;

  /** How much of the time since the epoch before this leader has not seen pass. */
  long leapMicros;

  /** Empty until all members have sealed it. */
  List<EpochResult> results = List.of();

  /** One for each member, once the commit is proposed. */
  List<Timeline> timelines = List.of();

  UncommittedEpoch(
      EpochPlanner.Planned planned,
      ToWorker.Barrier opener,
      Assignment assignment,
      List<NodeId> addressees,
      SortedMap<RelationId, String> stoppedSources,
      long openedNanos) {
    this.stoppedSources = stoppedSources;
    this.assignment = assignment;
    this.addressees = addressees;
    this.planned = planned;
    this.opener = opener;
    this.openedNanos = openedNanos;
  }

  long number() {
    return planned.plan().stamp().epoch();
  }

  /** Returns a member's report on it, or null if that has yet to seal it. */
  @Nullable Sealed sealedBy(Placement.Member member, WorkerHeartbeats workers) {
    Work work = workers.work(member.node(), planned.plan().stamp().generation());
    for (Sealed result : work == null ? List.<Sealed>of() : work.results()) {
      if (result.epoch() == number()) {
        return result;
      }
    }
    return null;
  }

  /** Returns the workers whose reports show that they lack the barrier that opens it. */
  List<NodeId> unopened(WorkerHeartbeats workers) {
    return addressees.stream()
        .filter(node -> {
          Work work = workers.work(node, planned.plan().stamp().generation());
          return work != null && work.opened() < number();
        })
        .toList();
  }

  /** On a full disk no epoch reads anything, and each takes some of the reserve. */
  boolean hasDiskRoom() {
    return planned.plan().eventBudget() > 0;
  }
}
