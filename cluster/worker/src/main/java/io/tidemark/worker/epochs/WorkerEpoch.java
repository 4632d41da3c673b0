package io.tidemark.worker.epochs;

import io.tidemark.dataflow.ThresholdReview;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.plan.state.ViewWork;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.exchange.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One epoch on one worker, from its plan until it is sealed. The control loop owns its fields. */
final class WorkerEpoch {

  final EpochPlan plan;
  final CompiledCatalog program;
  final MemberDuties duties;
  final ThresholdReview review;
  final Exchange exchange;
  final EpochStopwatch stopwatch;
  final boolean listsStoredRejections;

  private final SortedMap<RelationId, RejectedOffsets> storedRejections = new TreeMap<>();

  /** The shards that another worker led in the epoch before. */
  int[] inherited = {};

  /** The shards that no run has been asked to seal yet. */
  int[] unsealed;

  final List<EpochResult.Reading> readings = new ArrayList<>();
  final List<RelationStatus> errors = new ArrayList<>();
  final Map<RelationId, ViewWork> work = new HashMap<>();

  /** By lane, the work of a stage that takes long and is not in {@link #work} yet. Lanes set it. */
  final Map<Integer, Map<RelationId, ViewWork>> workUnderWay = new ConcurrentHashMap<>();

  /** By paced view and stage, the most time that one lane has spent on it. */
  private final Map<RelationId, Map<Integer, Long>> longestNanos = new HashMap<>();

  int mostEvents;
  ReadingEffort effort = ReadingEffort.NONE;
  long changedBytes;
  double inputShare;
  WriteSequencer.@Nullable Turn writes;

  /**
   * Whether the leader lets it stay open for long, and no events have come for it here. Lanes clear
   * it.
   */
  volatile boolean resting;

  /** The number of the epoch before. */
  long previous;

  /** The lanes that may read no more towards its ends. Lanes change it. */
  final Set<Integer> spentLanes = ConcurrentHashMap.newKeySet();

  long timeMicros;
  List<SinkProgress> sinks = List.of();

  /** The stage that is running, or else the last one that this node finished. */
  int stage;

  /** That stage, unless it is the one that reads sources. */
  @Nullable StageRun run;

  /** What is left of that stage: lanes in stage 0, and shards in the others. */
  int partsLeft;

  WorkerEpoch(
      EpochPlan plan,
      CompiledCatalog program,
      MemberDuties duties,
      ThresholdReview review,
      Exchange exchange,
      int lanes,
      Clock clock) {
    stopwatch = new EpochStopwatch(clock, lanes);
    this.plan = plan;
    this.program = program;
    this.duties = duties;
    this.review = review;
    unsealed = duties.shards();
    this.exchange = exchange;
    this.partsLeft = lanes;
    plan.caution().paced().forEach(paced -> longestNanos.put(paced.view(), new HashMap<>()));
    listsStoredRejections = plan.feeds().stream().anyMatch(EpochPlan.Feed::listsStoredRejections);
  }

  void addStoredRejections(Map<RelationId, RejectedOffsets> ofShard) {
    ofShard.forEach((source, list) -> storedRejections.merge(source, list, RejectedOffsets::plus));
  }

  Stamp stamp() {
    return plan.stamp();
  }

  /** Adds what one lane has done in the present stage. */
  void addWork(Map<RelationId, ViewWork> ofLane) {
    ofLane.forEach((id, done) -> work.merge(id, done, ViewWork::plus));
    longestNanos.forEach((view, byStage) ->
        byStage.merge(stage, ofLane.getOrDefault(view, ViewWork.NONE).nanos(), Math::max));
  }

  /** Returns null unless the epoch, which has been closed, is past its deadline. */
  ToCoordinator.@Nullable Overdue overdue() {
    return stopwatch.nanosSinceClosed() > plan.deadlineNanos()
        ? new ToCoordinator.Overdue(stamp().epoch(), costs())
        : null;
  }

  private SortedMap<RelationId, ViewCost> costs() {
    Set<RelationId> paced = plan.caution().storing().keySet();
    SortedMap<RelationId, ViewCost> costs = new TreeMap<>();
    Stream.concat(Stream.of(work), workUnderWay.values().stream())
        .forEach(part -> part.forEach((id, done) -> costs.merge(id, done.cost(), ViewCost::plus)));
    longestNanos.forEach((view, byStage) ->
        costs.computeIfPresent(
            view,
            (_, cost) ->
                new ViewCost(
                    cost.nanos(),
                    cost.rows(),
                    byStage.values().stream().mapToLong(Long::longValue).sum())));
    costs
        .entrySet()
        .removeIf(cost ->
            cost.getValue().nanos() < EpochResult.LEAST_REPORTED_NANOS
                && !paced.contains(cost.getKey())
                && !(cost.getValue().rows() > 0
                    && program
                        .catalog()
                        .find(cost.getKey())
                        .filter(Relation::building)
                        .isPresent()));
    return costs;
  }

  EpochResult result() {
    return new EpochResult(
        stamp().epoch(),
        readings,
        writes == null ? errors : Stream.concat(errors.stream(), writes.locks().stream()).toList(),
        mostEvents,
        effort,
        changedBytes,
        inputShare,
        storedRejections,
        writes == null ? List.of() : writes.written(),
        costs(),
        work.values().stream().mapToLong(ViewWork::nanos).sum(),
        review.need(),
        stopwatch.sealed());
  }
}
