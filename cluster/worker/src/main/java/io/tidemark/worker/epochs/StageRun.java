package io.tidemark.worker.epochs;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ViewFailure;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.state.ViewWork;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.storage.Delta;
import io.tidemark.storage.Shard;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import io.tidemark.worker.context.Overruns;
import io.tidemark.worker.context.WorkerContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One stage of one epoch over the shards that this node leads and has yet to seal. Lanes take
 * shards one by one, so a hot shard delays one lane and the others share the rest. The stages
 * around it in which this node has no part run along with it. A shard that no later stage involves
 * is sealed at once.
 */
final class StageRun {
  private final WorkerContext context;
  private final WorkerEpoch epoch;
  private final int firstStage;
  private final int stage;
  private final int lastStage;
  private final BitSet neededLater;
  private final int[] shards;

  /** By stage, from the first up to its own, and by shard. */
  private final List<Map<Integer, List<byte[]>>> parcels;

  private final WriteSequencer.@Nullable Turn writes;
  private final FullestDisk disk;
  private final Dataflow.EpochContext epochContext;
  private final AtomicInteger next = new AtomicInteger();

  /** The lanes' dataflows that are at work, by the position of their shard. */
  private final ConcurrentNavigableMap<Integer, Dataflow> running = new ConcurrentSkipListMap<>();

  /** What one lane made. */
  record LaneResult(
      int shards,
      Dataflow.Output output,
      List<Delta> deltas,
      List<Map<RelationId, RejectedOffsets>> storedRejections) {}

  StageRun(
      WorkerContext context,
      WorkerEpoch epoch,
      int firstStage,
      int[] shards,
      List<Map<Integer, List<byte[]>>> parcels,
      WriteSequencer.@Nullable Turn writes,
      FullestDisk disk) {
    this.context = context;
    this.epoch = epoch;
    this.firstStage = firstStage;
    this.stage = epoch.stage;
    lastStage = epoch.exchange.routes().lastStageWith(stage);
    neededLater = epoch.exchange.routes().workingAfter(stage);
    this.shards = shards;
    this.parcels = parcels;
    this.writes = writes;
    this.disk = disk;
    this.epochContext =
        new Dataflow.EpochContext(
            epoch.stamp().epoch(),
            epoch.previous,
            epoch.timeMicros,
            epoch.program.backfill(epoch.plan),
            epoch.plan.caution().slowing(context.lanes().getFirst().overruns().recent()),
            epoch.sinks,
            epoch.plan::watermarkOf,
            epoch.review);
  }

  /** Describes the shard that has been running longest. Safe from any thread. */
  ToCoordinator.Activity activity() {
    Map.Entry<Integer, Dataflow> oldest = running.firstEntry();
    return oldest == null
        ? new ToCoordinator.Activity("stage " + stage)
        : new ToCoordinator.Activity(
            "stage " + stage, shards[oldest.getKey()], oldest.getValue().operatorAtWork());
  }

  BitSet pendingStages() {
    return epoch.program.plan().pendingStages(shards, epochContext);
  }

  int[] shardsLeftOpen() {
    return IntStream.of(shards).filter(neededLater::get).toArray();
  }

  /** Returns the size of the fullest shard's rows for the first stage. */
  long mostInputBytes() {
    return parcels.getFirst().values().stream()
        .mapToLong(rows -> rows.stream().mapToLong(parcel -> parcel.length).sum())
        .max()
        .orElse(0);
  }

  int shardCount() {
    return shards.length;
  }

  /** Works on a lane until no shard is left. Returns null if other lanes have taken them all. */
  @Nullable LaneResult work(int lane, EpochPipeline.Replicas replicas) {
    try {
      return takeShards(lane, replicas);
    } catch (ViewFailure e) {
      if (!context.scope().hasEnded()) {
        throw e;
      }
      HeapGuard.chargeTo(null);
      return null;
    }
  }

  /** A rollback waits for all lanes, so none may finish a costly shard first. */
  private boolean report(int lane, Map<RelationId, ViewWork> costs) {
    epoch.workUnderWay.put(lane, costs);
    return !context.scope().hasEnded();
  }

  private @Nullable LaneResult takeShards(int lane, EpochPipeline.Replicas replicas) {
    int first = next.getAndIncrement();
    if (first > 0 && first >= shards.length) {
      return null;
    }
    long startNanos = context.clock().nanos();
    int done = 0;
    Dataflow dataflow = epoch.program.forStages(lane);
    dataflow.reportCostsTo(costs -> report(lane, costs));
    Overruns.Watch watch = context.lanes().get(lane).overruns().watch();
    List<Delta> deltas = new ArrayList<>();
    List<Map<RelationId, RejectedOffsets>> storedRejections = new ArrayList<>();
    for (int i = first;
        i < shards.length && !context.scope().hasEnded();
        i = next.getAndIncrement()) {
      // An earlier epoch's commit must not wait for the whole of this stage.
      replicas.applyBefore(epoch.stamp().epoch());
      Shard shard = context.shard(shards[i]);
      running.put(i, dataflow);
      if (writes != null && shards[i] == Dataflow.SINGLETON_SHARD) {
        writes.run(
            epoch.program.catalog(),
            shard.writer(),
            new WriteRoom(
                epoch.program.plan().scheduler(),
                context.clock(),
                context.store().memoryBudgetBytes(),
                disk,
                context.store()::usage,
                dataflow::pendingBytes),
            dataflow,
            epochContext);
      }
      boolean seals = !neededLater.get(shards[i]);
      int last = seals ? epoch.program.plan().lastStage() : lastStage;
      for (int each = firstStage; each <= last; each++) {
        List<byte[]> input =
            each <= stage
                ? parcels.get(each - firstStage).getOrDefault(shards[i], List.of())
                : List.of();
        dataflow.runStage(each, shards[i], input, shard.writer(), epochContext);
      }
      if (seals) {
        if (epoch.listsStoredRejections) {
          storedRejections.add(dataflow.storedRejections(shard.writer()));
        }

        deltas.add(shard.seal(epoch.stamp()));
      }
      running.remove(i);
      done++;
    }
    watch.end(dataflow.takeBusiest());
    Dataflow.Output output = dataflow.flush();
    epoch.stopwatch.laneHasRun(lane, startNanos);
    return new LaneResult(done, output, deltas, storedRejections);
  }
}
