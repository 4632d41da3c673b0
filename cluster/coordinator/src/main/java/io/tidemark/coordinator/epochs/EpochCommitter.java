package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.builds.Backfills;
import io.tidemark.coordinator.builds.WatermarkPlanner;
import io.tidemark.coordinator.cuts.AlignmentGate;
import io.tidemark.coordinator.cuts.CutTaker;
import io.tidemark.coordinator.cuts.Trails;
import io.tidemark.coordinator.pacing.SourceStates;
import io.tidemark.coordinator.pacing.Steering;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.reads.PinLimits;
import io.tidemark.coordinator.sources.CutOffWorkers;
import io.tidemark.coordinator.sources.PartitionAssigner;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Makes the commit of each epoch of one generation, and tells all that learn from commits. */
final class EpochCommitter {
  private final Clock clock;
  private final NodeId self;
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private final SourceWatch watch;
  private final Steering pacing;
  private final PartitionAssigner readers;
  private final EpochTrace trace;
  private final EpochPlanner planner;
  private final Backfills builds;
  private final EpochDriver.Commits commits;
  private final AlignmentGate gate;
  private final Trails trails;
  private final PriorVersions priorVersions;
  private final HalfTransactions halfTransactions;
  private CommittedEpoch proposed;

  EpochCommitter(
      Platform platform,
      ClusterState state,
      WorkerHeartbeats workers,
      SourceWatch watch,
      CutTaker cutTaker,
      Steering pacing,
      PartitionAssigner readers,
      EpochTrace trace,
      EpochPlanner planner,
      Backfills builds,
      EpochDriver.Commits commits) {
    clock = platform.clock();
    self = platform.network().self();
    this.state = state;
    this.workers = workers;
    this.watch = watch;
    this.pacing = pacing;
    this.readers = readers;
    this.trace = trace;
    this.planner = planner;
    this.builds = builds;
    this.commits = commits;
    proposed = state.history().latest();
    Catalog catalog = state.history().catalogOf(proposed);
    priorVersions = new PriorVersions(proposed, catalog);
    SourceStates states = new SourceStates(state, watch, workers);
    halfTransactions = new HalfTransactions(proposed, catalog, states);
    AlignmentGate.Causes causes = (epoch, its, source) -> states.at(epoch, its, source).asCause();
    gate = new AlignmentGate(clock, cutTaker, causes, proposed, catalog);
    trails = new Trails(causes);
  }

  /** Returns the latest epoch whose commit is in the log or on its way there. */
  CommittedEpoch proposed() {
    return proposed;
  }

  /** Proposes the commit of an epoch that is on all disks, or returns why it must roll back. */
  Optional<String> propose(UncommittedEpoch epoch, boolean precedesRest, Timings timings) {
    EpochSummary summary =
        new EpochSummary(
            epoch.planned, epoch.timeMicros, epoch.leapMicros, epoch.results, proposed);
    CommittedEpoch next =
        summary
            .toCommit(watch, clock.wallMillis())
            .withStopped(epoch.stoppedSources)
            .withIsTimeAhead(epoch.isTimeHeld);
    next = gate.addTo(next, epoch.planned.catalog(), epoch.openedNanos, timings);
    BooleanSupplier hasRoom = () -> PinLimits.refusal(workers) == null;
    next = priorVersions.addTo(next, epoch.planned.catalog(), hasRoom);
    next =
        halfTransactions.addTo(
            next,
            epoch.planned.catalog(),
            () -> !workers.pinsFillAShortDisk(epoch.planned.catalog()));
    next = trails.addTo(next, proposed, epoch.planned.catalog(), timings);
    if (precedesRest) {
      next = next.beforeRest();
    }
    List<RelationId> written =
        epoch.results.stream().flatMap(result -> result.written().stream()).toList();
    Optional<String> whyRollBack =
        watch.hasNewFaults()
            ? Optional.of("a source's connector has failed")
            : builds.whyRollBack(epoch.planned.catalog(), next, written);
    if (whyRollBack.isPresent()) {
      return whyRollBack;
    }
    handOn(CutOffWorkers.in(epoch.assignment.members(), epoch.results, proposed, watch));
    epoch.timelines = trace.timelines(epoch, workers);
    trace.proposed(epoch, clock.nanos());
    commits.commit(proposed.stamp(), next, written);
    planner
        .cutPacing()
        .committed(epoch.planned.plan(), epoch.assignment, epoch.results, proposed, next);
    proposed = next;
    pacing.committed(
        clock.nanos() - epoch.closedNanos,
        summary.worstLagMillis(next, watch),
        timings,
        clock.nanos());
    planner.costs().committed(epoch, next, timings);
    summary.readings().forEach(reading -> reportFailure(epoch.planned.catalog(), reading));
    watch.noteObstacles(summary.readings());
    builds.review(epoch.planned.catalog(), next);
    builds.endLostRaces(epoch.planned.catalog(), next, !pacing.yields());
    return Optional.empty();
  }

  /** Returns whether the epoch that has just been proposed calls for another soon. */
  boolean wasBusy(UncommittedEpoch epoch) {
    return (!proposed.builds().isEmpty() && epoch.hasDiskRoom())
        || proposed.knownSkews().stream().anyMatch(skew -> skew.isAwaitedAt(epoch.timeMicros))
        || WatermarkPlanner.isAnyRising(proposed, clock.wallMillis())
        || RelationStatus.withSuspensions(proposed.errors(), epoch.planned.catalog().suspended())
            .stream()
            .anyMatch(RelationStatus::passes)
        || epoch.results.stream()
            .anyMatch(result -> result.changedRows() || result.mostEvents() > 0);
  }

  private void handOn(CutOffWorkers cutOffs) {
    cutOffs
        .members()
        .forEach((source, nodes) -> nodes.forEach(node -> readers.avoid(source, node)));
    watch.noteAccess(cutOffs.include(self), cutOffs.advancing());
  }

  private void reportFailure(Catalog catalog, EpochResult.Reading reading) {
    SourceFailure failure = reading.failure();
    if (failure == null) {
      return;
    }
    if (reading.view() != null) {
      builds.fail(
          reading.view(),
          "the history of source %s cannot be read for \"%s\": %s"
              .formatted(
                  catalog.get(reading.source()).name(),
                  catalog.get(reading.view()).name(),
                  failure.messageFor(catalog.get(reading.source()))));
    } else if (state.whyStopped(reading.source()) == null
        // An epoch from before a RESUME still reports the failure that this has dealt with.
        && catalog
            .find(reading.source())
            .equals(state.history().newestCatalog().find(reading.source()))) {
      commits.append(new CommitLogRecord.StopSource(reading.source(), failure));
    }
  }
}
