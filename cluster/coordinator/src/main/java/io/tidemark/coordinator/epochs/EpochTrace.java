package io.tidemark.coordinator.epochs;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.protocol.EpochStep;
import io.tidemark.protocol.EpochTimes;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.StepReport;
import io.tidemark.protocol.StoringTimes;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.NodeId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When the members ended each step of the latest epochs. It belongs to the leader's loop.
 *
 * <p>Each worker reports by its own clock. The barrier that has lately reached it soonest counts as
 * having taken no time, and so tells how that clock stands to the leader's.
 */
public final class EpochTrace {
  private static final int KEPT_STEPS = 512 * EpochStep.values().length;

  /** Two clocks drift apart by at most one part in so many. */
  private static final int DRIFT = 5000;

  private final NodeId self;
  private final Map<NodeId, Offset> offsets = new HashMap<>();
  private final Deque<StepReport.Ended> steps = new ArrayDeque<>();
  private final Deque<Proposal> proposals = new ArrayDeque<>();

  /** How far the clock of one life of a worker was ahead of the leader's, at some barrier. */
  private record Offset(long incarnation, long aheadNanos, long barrierNanos) {}

  private record Proposal(long epoch, long closedNanos) {}

  public EpochTrace(NodeId self) {
    this.self = self;
  }

  public StepReport report() {
    return new StepReport(List.copyOf(steps));
  }

  /** Places each member's reports on an epoch that all have sealed. */
  List<Timeline> timelines(UncommittedEpoch epoch, WorkerHeartbeats workers) {
    List<Timeline> timelines = new ArrayList<>();
    for (Placement.Member member : epoch.assignment.members()) {
      ToCoordinator.Sealed sealed = epoch.sealedBy(member, workers);
      EpochTimes times = epoch.results.get(timelines.size()).times();
      timelines.add(
          timeline(member, epoch.closedNanos, times, sealed == null ? null : sealed.storing()));
    }
    return timelines;
  }

  private Timeline timeline(
      Placement.Member member, long closedNanos, EpochTimes times, @Nullable StoringTimes storing) {
    long aheadNanos = times.barrierNanos() - closedNanos;
    Offset known = offsets.get(member.node());
    if (known != null && known.incarnation == member.incarnation()) {
      aheadNanos =
          Math.min(aheadNanos, known.aheadNanos + (closedNanos - known.barrierNanos) / DRIFT);
    }
    offsets.put(member.node(), new Offset(member.incarnation(), aheadNanos, closedNanos));
    return new Timeline(
        member.node(),
        closedNanos + aheadNanos,
        times,
        requireNonNullElse(storing, new StoringTimes(0, times.sealedNanos(), times.sealedNanos())));
  }

  /** Adds an epoch whose commit has just been appended to the log. */
  void proposed(UncommittedEpoch epoch, long nowNanos) {
    Timeline[] sorted = epoch.timelines.toArray(Timeline[]::new);
    for (EpochStep step : EnumSet.range(EpochStep.BARRIER, EpochStep.SYNC)) {
      Arrays.sort(sorted, Comparator.comparingLong(timeline -> timeline.at(step)));
      Timeline last = sorted[sorted.length - 1];
      long medianNanos = sorted[(sorted.length - 1) / 2].at(step);
      keep(new StepReport.Ended(epoch.number(), step, medianNanos, last.at(step), last.node()));
    }
    keepOwn(epoch.number(), EpochStep.PROPOSE, nowNanos - epoch.closedNanos);
    proposals.add(new Proposal(epoch.number(), epoch.closedNanos));
  }

  /** Takes note that the log has the commits up to this one. */
  void committed(long epoch, long nowNanos) {
    while (!proposals.isEmpty() && proposals.getFirst().epoch <= epoch) {
      Proposal proposal = proposals.removeFirst();
      keepOwn(proposal.epoch, EpochStep.COMMIT, nowNanos - proposal.closedNanos);
    }
  }

  private void keepOwn(long epoch, EpochStep step, long nanos) {
    keep(new StepReport.Ended(epoch, step, nanos, nanos, self));
  }

  private void keep(StepReport.Ended step) {
    if (steps.size() == KEPT_STEPS) {
      steps.removeFirst();
    }
    steps.add(step);
  }
}
