package io.tidemark.worker.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ThresholdReview;
import io.tidemark.dataflow.budget.WorkClock;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.Assignment;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.StoringTimes;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.query.ShardRequests;
import io.tidemark.storage.Delta;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.worker.context.GenerationScope;
import io.tidemark.worker.context.WorkerContext;
import io.tidemark.worker.exchange.DataMessage;
import io.tidemark.worker.exchange.Exchange;
import io.tidemark.worker.exchange.Routes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A worker's part in the epochs of one generation. Sources run ahead by a few epochs; shards go
 * through one epoch at a time, stage by stage, each stage once the barriers of all members that can
 * feed it are in. At any barrier the worker can gain or lose shards, and become or cease to be a
 * member. It belongs to the control loop.
 */
public final class EpochPipeline {
  private final WorkerContext context;
  private final long generation;
  private final int shards;
  private final long incarnation;
  private final Replicas replicas;
  private final List<SourcePump> pumps;
  private final WriteSequencer writes;
  private final Map<Long, ToWorker.Barrier> earlyBarriers = new HashMap<>();
  private final Map<Long, List<Consumer<Exchange>>> earlyRows = new HashMap<>();

  /** Those that are not sealed yet, oldest first. */
  private final Deque<WorkerEpoch> epochs = new ArrayDeque<>();

  private final Deque<ToCoordinator.Sealed> uncommitted = new ArrayDeque<>();

  /** The epoch that no barrier has closed yet. Null while this worker is no member. */
  private @Nullable WorkerEpoch open;

  /** The newest epoch whose barrier this worker has acted on. */
  private long opened;

  /** This worker's replicas of shards. */
  public interface Replicas {
    /** Ships deltas that this worker has sealed. */
    void sealed(List<Delta> deltas);

    /** Returns whether a replica's head is this epoch, and nothing else is about to change it. */
    boolean standsAt(int shard, long epoch);

    /** Applies the waiting deltas of earlier epochs, on the lane that calls it. */
    void applyBefore(long epoch);

    /** Returns how an uncommitted epoch came to the disk, or null if it has yet to. */
    @Nullable StoringTimes storing(long epoch);
  }

  /** Starts to wait for a barrier that makes this life of the worker a member. */
  public EpochPipeline(
      WorkerContext context,
      Placement placement,
      long incarnation,
      ShardRequests requests,
      Replicas replicas) {
    this.context = context;
    this.incarnation = incarnation;
    this.replicas = replicas;
    generation = placement.generation();
    shards = placement.shards().size();
    int lanes = context.lanes().size();
    SourcePump.Listener listener = new SourceOutput();
    pumps =
        IntStream.range(0, lanes)
            .mapToObj(lane -> new SourcePump(context, lane, listener))
            .toList();
    writes =
        new WriteSequencer(
            context.network(), context.clock(), requests, context.memory().queuedWrites());
    opened = placement.base().epoch();
  }

  public void receive(ToWorker.Barrier barrier) {
    if (barrier.next().stamp().epoch() > opened) {
      earlyBarriers.put(barrier.next().stamp().epoch(), barrier);
    }
    // A barrier may bring a catalog that does not compile.
    context.scope().contained(this::openDueEpochs).run();
  }

  private void openDueEpochs() {
    for (ToWorker.Barrier due = takeDueBarrier();
        due != null && !context.scope().hasEnded();
        due = takeDueBarrier()) {
      open(due);
    }
  }

  public void receive(NodeId sender, DataMessage.Rows message) {
    long number = message.stamp().epoch();
    if (number > opened) {
      // Only the epoch's barrier says where its rows go.
      earlyRows
          .computeIfAbsent(number, _ -> new ArrayList<>())
          .add(exchange -> exchange.receive(sender, message));
      return;
    }
    for (WorkerEpoch epoch : epochs) {
      if (epoch.stamp().epoch() == number) {
        epoch.exchange.receive(sender, message);
      }
    }
    advance();
  }

  /** Takes a write for the shard of users' tables, which this worker leads or is about to. */
  public void receive(NodeId gateway, ShardRequest.Write write) {
    if (open != null && open.plan.isReserveLow() && writes.decline(gateway, write)) {
      return;
    }
    boolean first = !writes.hasWaiting();
    writes.offer(gateway, write);
    if (first) {
      context.statusChanged().run();
    }
  }

  /** Forgets the writes that wait, since their gateways now send them to another worker. */
  public void dropWaitingWrites() {
    writes.dropWaiting();
  }

  public void committed(long epoch) {
    uncommitted.removeIf(result -> result.epoch() <= epoch);
    writes.committed(epoch);
  }

  /**
   * Describes this node's progress, given whose deltas it lacks for the next commit, and what it
   * has yet to do with the others.
   */
  public ToCoordinator.Work work(List<NodeId> awaitedLeaders, @Nullable String owedStep) {
    WorkerEpoch oldest = epochs.peekFirst();
    ToCoordinator.Wait waitingFor =
        !uncommitted.isEmpty()
            ? ToCoordinator.Wait.forDeltas(awaitedLeaders)
            : oldest == null
                ? ToCoordinator.Wait.forDeltas(awaitedLeaders)
                : awaited(oldest, awaitedLeaders);
    return new ToCoordinator.Work(
        generation,
        opened,
        uncommitted.stream()
            .map(sealed -> sealed.withStoring(replicas.storing(sealed.epoch())))
            .toList(),
        waitingFor,
        writes.hasWaiting(),
        open != null && open.resting,
        open == null ? Collections.emptySortedMap() : open.duties.heat().hotShards(),
        activity(waitingFor.nodes(), owedStep),
        oldest == null || oldest.equals(open) ? null : oldest.overdue());
  }

  private static ToCoordinator.Wait awaited(WorkerEpoch epoch, List<NodeId> awaitedLeaders) {
    if (epoch.partsLeft > 0) {
      return ToCoordinator.Wait.NONE;
    }
    return epoch.exchange.isComplete(epoch.stage)
        ? ToCoordinator.Wait.forDeltas(awaitedLeaders)
        : epoch.exchange.awaited(epoch.stage);
  }

  private ToCoordinator.Activity activity(List<NodeId> waitingFor, @Nullable String owedStep) {
    if (uncommitted.isEmpty() && epochs.isEmpty()) {
      return new ToCoordinator.Activity("following");
    }
    if (!uncommitted.isEmpty()) {
      return new ToCoordinator.Activity(
          waitingFor.isEmpty()
              ? Objects.requireNonNullElse(owedStep, "waiting for the commit")
              : "waiting for deltas");
    }
    WorkerEpoch oldest = epochs.peekFirst();
    if (!waitingFor.isEmpty()) {
      return new ToCoordinator.Activity("waiting for barriers");
    }
    return oldest == null || oldest.run == null
        ? new ToCoordinator.Activity("reading sources")
        : oldest.run.activity();
  }

  /** A member takes barriers in order. Any other worker waits for one that makes it a member. */
  private ToWorker.@Nullable Barrier takeDueBarrier() {
    if (open != null) {
      return earlyBarriers.remove(opened + 1);
    }
    return earlyBarriers.values().stream()
        .filter(barrier -> barrier.next().catalog() != null && position(barrier.assignment()) >= 0)
        .min(Comparator.comparingLong(barrier -> barrier.next().stamp().epoch()))
        .map(barrier -> earlyBarriers.remove(barrier.next().stamp().epoch()))
        .orElse(null);
  }

  private int position(@Nullable Assignment assignment) {
    return assignment == null ? -1 : assignment.positionOf(context.self(), incarnation);
  }

  private void open(ToWorker.Barrier barrier) {
    EpochPlan plan = barrier.next();
    Assignment assignment = barrier.assignment();
    WorkerEpoch closing = open;
    if (closing != null) {
      closing.timeMicros = barrier.timeMicros();
      closing.stopwatch.closed();
    }
    opened = plan.stamp().epoch();
    earlyBarriers.keySet().removeIf(number -> number <= opened);
    int member = position(assignment);
    if (assignment != null && member < 0) {
      open = null;
      pumps.forEach(pump -> pump.stop(plan.stamp()));
      return;
    }
    MemberDuties duties =
        assignment == null ? requireNonNull(closing).duties : MemberDuties.of(assignment, member);
    CompiledCatalog program = program(plan);
    ThresholdReview review = new ThresholdReview(barrier.reviews());
    BitSet readers = plan.readers();
    Routes routes =
        assignment == null
                && requireNonNull(closing).program.equals(program)
                && closing.review.isHeld() == review.isHeld()
                && closing.exchange.routes().readers().equals(readers)
            ? closing.exchange.routes()
            : new Routes(
                duties.assignment(), context.self(), program.plan().reaches(review), readers);
    WorkerEpoch epoch =
        new WorkerEpoch(
            plan,
            program,
            duties,
            review,
            new Exchange(context.network(), routes, plan.stamp()),
            pumps.size(),
            context.clock());
    if (assignment != null) {
      epoch.inherited =
          IntStream.of(duties.shards())
              .filter(shard -> closing == null || !closing.duties.leads(shard))
              .toArray();
    }
    if (closing == null && !plan.caution().slowed().isEmpty()) {
      // An epoch that has failed must not be tried again alike.
      epoch.program.plan().scheduler().setShare(0);
    }
    epoch.previous = barrier.previousEpoch();
    epoch.resting = barrier.resting();
    epoch.sinks = barrier.sinks();
    epochs.add(epoch);
    open = epoch;
    pumps.forEach(pump -> pump.turn(epoch, barrier.length()));
    Objects.requireNonNullElse(earlyRows.remove(opened), List.<Consumer<Exchange>>of())
        .forEach(delivery -> delivery.accept(epoch.exchange));
  }

  private CompiledCatalog program(EpochPlan plan) {
    Catalog catalog =
        plan.catalog() == null ? requireNonNull(open).program.catalog() : plan.catalog();
    Map<RelationId, Boolean> paced = plan.caution().storing();
    // A relation that was left out comes back under the same version of the catalog.
    CompiledCatalog earlier =
        open != null && open.plan.caution().uncompiled().equals(plan.caution().uncompiled())
            ? open.program
            : null;
    return earlier != null && earlier.suits(catalog, paced)
        ? earlier
        : new CompiledCatalog(
            catalog, paced, shards, pumps.size(), WorkClock.of(context.clock()), earlier);
  }

  /** Returns whether the former leaders' last deltas have been applied here. */
  private boolean hasInherited(WorkerEpoch epoch) {
    return IntStream.of(epoch.inherited)
        .allMatch(shard -> replicas.standsAt(shard, epoch.previous));
  }

  /** Starts the oldest epoch's next stage if all its input is here. */
  public void advance() {
    WorkerEpoch epoch = epochs.peekFirst();
    if (epoch == null
        || epoch.partsLeft > 0
        || !epoch.exchange.isComplete(epoch.stage)
        || (epoch.stage == 0 && !hasInherited(epoch))) {
      return;
    }
    int firstStage = epoch.stage + 1;
    int due = epoch.exchange.stageAfter(epoch.stage);
    epoch.stage = due == 1 ? 1 : epoch.exchange.routes().nextExchange(due);
    epoch.stopwatch.began(epoch.stage);
    FullestDisk disk = FullestDisk.of(epochs.getLast().plan, context.store());
    if (epoch.stage == 1) {
      epoch.program.plan().scheduler().beginEpoch(epoch.plan.deadlineNanos());
      epoch.program.plan().scheduler().room().beginEpoch(disk.freeBytes(), disk.isReserveLow());
    }

    List<Map<Integer, List<byte[]>>> parcels =
        IntStream.rangeClosed(firstStage, epoch.stage).mapToObj(epoch.exchange::take).toList();
    parcels.subList(due - firstStage, parcels.size()).forEach(epoch.duties.heat()::observe);
    StageRun run =
        new StageRun(
            context,
            epoch,
            firstStage,
            epoch.unsealed,
            parcels,
            epoch.stage == 1 ? writesFor(epoch) : null,
            disk);
    epoch.run = run;
    epoch.unsealed = run.shardsLeftOpen();
    if (epoch.stage == 1) {
      epoch.exchange.addBusyStages(run.pendingStages());
      epoch.inputShare = (double) run.mostInputBytes() / context.memory().heapBytes();
    }

    // The stage ends with its last shard, and waits for no lane that has been busy elsewhere.
    epoch.partsLeft = Math.max(1, run.shardCount());
    GenerationScope scope = context.scope();
    for (int i = 0; i < pumps.size(); i++) {
      int lane = i;
      scope.run(
          context.lanes().get(lane).loop(),
          scope.contained(() -> {
            StageRun.LaneResult made = run.work(lane, replicas);
            if (made == null) {
              return;
            }
            scope.onControlLoop(
                scope.contained(() -> {
                  epoch.changedBytes += made.deltas().stream().mapToLong(Delta::changedBytes).sum();
                  made.storedRejections().forEach(epoch::addStoredRejections);
                  replicas.sealed(made.deltas());
                  epoch.workUnderWay.remove(lane);
                  finishLane(epoch, Math.max(1, made.shards()), made.output());
                }));
          }));
    }
  }

  private WriteSequencer.@Nullable Turn writesFor(WorkerEpoch epoch) {
    epoch.writes =
        epoch.duties.leads(Dataflow.SINGLETON_SHARD) ? writes.take(epoch.stamp().epoch()) : null;
    return epoch.writes;
  }

  private void collect(WorkerEpoch epoch, Dataflow.Output output) {
    if (!output.parcels().isEmpty()) {
      epoch.exchange.add(epoch.stage, output.parcels());
    }
    epoch.errors.addAll(output.errors());
    epoch.addWork(output.costs());
  }

  /** Takes the last of a lane's output for a stage, and ends the stage with its last part. */
  private void finishLane(WorkerEpoch epoch, int parts, Dataflow.Output output) {
    collect(epoch, output);
    epoch.partsLeft -= parts;
    if (epoch.partsLeft > 0) {
      return;
    }
    epoch.stopwatch.ended(epoch.stage);
    epoch.exchange.finish(epoch.stage);
    epoch.stage = epoch.exchange.routes().lastStageWith(epoch.stage);
    if (epoch.stage < epoch.program.plan().lastStage()) {
      advance();
      return;
    }
    epoch.program.plan().scheduler().endEpoch(epoch.changedBytes);
    epochs.removeFirst();
    epoch.work.forEach(context.totals()::add);
    uncommitted.add(ToCoordinator.Sealed.of(epoch.result()));
    context.statusChanged().run();
    advance();
  }

  private final class SourceOutput implements SourcePump.Listener {
    @Override
    public void produced(WorkerEpoch epoch, Dataflow.Output output) {
      collect(epoch, output);
      epoch.exchange.flush(0);
    }

    @Override
    public void reachedBarrier(
        WorkerEpoch epoch,
        Dataflow.Output output,
        List<EpochResult.Reading> readings,
        ReadingEffort effort) {
      readings.stream()
          .filter(reading -> !reading.offsets().isEmpty() || reading.failure() != null)
          .forEach(epoch.readings::add);
      epoch.mostEvents = Math.max(epoch.mostEvents, (int) effort.events());
      epoch.effort = epoch.effort.plus(effort);
      finishLane(epoch, 1, output);
    }
  }
}
