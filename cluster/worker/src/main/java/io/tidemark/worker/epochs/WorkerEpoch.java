package io.tidemark.worker.epochs;

import io.tidemark.plan.RejectedOffsets;
import io.tidemark.plan.SinkProgress;
import io.tidemark.plan.ViewCost;
import io.tidemark.plan.ViewError;
import io.tidemark.plan.ViewWork;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One epoch on one worker, from its plan until it is sealed. The control loop owns its fields. */
final class WorkerEpoch {

  final EpochPlan plan;
  final CompiledCatalog program;
  final MemberDuties duties;
  final Exchange exchange;
  final boolean listsStoredRejections;

  private final SortedMap<RelationId, RejectedOffsets> storedRejections = new TreeMap<>();

  /** The shards that another worker led in the epoch before. */
  int[] inherited = {};

  final List<EpochResult.Reading> readings = new ArrayList<>();
  final List<ViewError> errors = new ArrayList<>();
  final Map<RelationId, ViewWork> work = new HashMap<>();
  int mostEvents;
  long changedBytes;
  WriteSequencer.@Nullable Turn writes;

  /**
   * Whether the leader lets it stay open for long, and no events have come for it here. Lanes clear
   * it.
   */
  volatile boolean resting;

  /** The number of the epoch before. */
  long previous;

  /** Lanes set it. */
  volatile boolean outOfRoom;

  long timeMicros;
  List<SinkProgress> sinks = List.of();

  /** The stage that is running, or else the last one that this node finished. */
  int stage;

  /** That stage, unless it is the one that reads sources. */
  @Nullable StageRun run;

  /** What is left of that stage: lanes in stage 0, and shards in the others. */
  int partsLeft;

  WorkerEpoch(
      EpochPlan plan, CompiledCatalog program, MemberDuties duties, Exchange exchange, int lanes) {
    this.plan = plan;
    this.program = program;
    this.duties = duties;
    this.exchange = exchange;
    this.partsLeft = lanes;
    listsStoredRejections = plan.feeds().stream().anyMatch(EpochPlan.Feed::listsStoredRejections);
  }

  void addStoredRejections(Map<RelationId, RejectedOffsets> ofShard) {
    ofShard.forEach((source, list) -> storedRejections.merge(source, list, RejectedOffsets::plus));
  }

  Stamp stamp() {
    return plan.stamp();
  }

  EpochResult result() {
    Set<RelationId> paced = plan.caution().storing().keySet();
    SortedMap<RelationId, ViewCost> costs = new TreeMap<>();
    work.forEach((id, done) -> costs.put(id, done.cost()));
    costs
        .entrySet()
        .removeIf(cost ->
            cost.getValue().nanos() < EpochResult.LEAST_REPORTED_NANOS
                && !paced.contains(cost.getKey()));
    return new EpochResult(
        stamp().epoch(),
        readings,
        writes == null ? errors : Stream.concat(errors.stream(), writes.locks().stream()).toList(),
        mostEvents,
        outOfRoom,
        changedBytes,
        storedRejections,
        writes == null ? List.of() : writes.written(),
        costs);
  }
}
