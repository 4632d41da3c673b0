package io.tidemark.worker.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardRequest;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.query.ShardRequests;
import io.tidemark.storage.Delta;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import io.tidemark.worker.DataMessage;
import io.tidemark.worker.Tenure;
import io.tidemark.worker.WorkerContext;
import io.tidemark.worker.exchange.Exchange;
import io.tidemark.worker.exchange.Routes;
import io.tidemark.worker.sources.Share;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A member's part in the epochs of one generation. Sources run ahead by a few epochs; shards go
 * through one epoch at a time, stage by stage, each stage once every member's barrier for the one
 * before is in. It belongs to the control loop.
 */
public final class EpochPipeline {
  private final WorkerContext context;
  private final Placement placement;
  private final Consumer<List<Delta>> onSealed;
  private final List<Routes.Hop> hops;
  private final int[] ledShards;
  private final List<SourcePump> pumps;
  private final WriteSequencer writes;
  private final ShardHeat heat;
  private final Map<Long, ToWorker.Barrier> earlyBarriers = new HashMap<>();
  private final Map<Long, Exchange> exchanges = new HashMap<>();

  /** Those that are not sealed yet, oldest first. The last is open. */
  private final Deque<Epoch> epochs = new ArrayDeque<>();

  private final Deque<EpochResult> uncommitted = new ArrayDeque<>();
  private long opened;

  /** Starts to wait for barriers. The shards that this node leads must stand at the base. */
  public EpochPipeline(
      WorkerContext context,
      Placement placement,
      ShardRequests requests,
      Consumer<List<Delta>> onSealed) {
    this.context = context;
    this.placement = placement;
    this.onSealed = onSealed;
    hops = Routes.of(placement, context.self());
    ledShards = IntStream.range(0, placement.shards().size()).filter(this::leads).toArray();
    heat = new ShardHeat(ledShards);
    int lanes = context.lanes().size();
    Share share = new Share(placement.members(), context.self());
    SourcePump.Listener listener = new SourceOutput();
    pumps =
        IntStream.range(0, lanes)
            .mapToObj(
                lane -> new SourcePump(context, lane, share, placement.grid().tempo(), listener))
            .toList();
    writes = new WriteSequencer(context.network(), requests);
    opened = placement.base().epoch();
  }

  public void receive(ToWorker.Barrier barrier) {
    if (barrier.next().stamp().epoch() > opened) {
      earlyBarriers.put(barrier.next().stamp().epoch(), barrier);
    }
    for (ToWorker.Barrier due = earlyBarriers.remove(opened + 1);
        due != null;
        due = earlyBarriers.remove(opened + 1)) {
      open(due);
    }
  }

  public void receive(NodeId sender, DataMessage.Exchanged message) {
    exchange(message.stamp()).receive(sender, message);
    advance();
  }

  public void receive(NodeId gateway, ShardRequest.Write write) {
    if (leads(Dataflow.SINGLETON_SHARD)) {
      boolean first = !writes.hasWaiting();
      writes.offer(gateway, write);
      if (first) {
        context.statusChanged().run();
      }
    }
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
    Epoch oldest = epochs.peekFirst();
    ToCoordinator.Wait waitingFor =
        !uncommitted.isEmpty()
            ? ToCoordinator.Wait.forDeltas(awaitedLeaders)
            : oldest == null || oldest.lanesBusy > 0
                ? ToCoordinator.Wait.NONE
                : exchange(oldest.stamp()).awaited(oldest.stage);
    SortedMap<RelationId, Long> oldestUnread = new TreeMap<>();
    List<SortedMap<RelationId, Long>> byLane =
        pumps.stream().map(SourcePump::oldestUnreadMillis).toList();
    byLane.forEach(
        lane -> lane.forEach((source, millis) -> oldestUnread.merge(source, millis, Math::min)));
    byLane.forEach(lane -> oldestUnread.keySet().retainAll(lane.keySet()));
    return new ToCoordinator.Work(
        placement.generation(),
        opened,
        List.copyOf(uncommitted),
        waitingFor,
        oldestUnread,
        writes.hasWaiting(),
        heat.hotShards(),
        activity(waitingFor.nodes(), owedStep));
  }

  private ToCoordinator.Activity activity(List<NodeId> waitingFor, @Nullable String owedStep) {
    if (!uncommitted.isEmpty()) {
      return new ToCoordinator.Activity(
          waitingFor.isEmpty()
              ? Objects.requireNonNullElse(owedStep, "waiting for the commit")
              : "waiting for deltas");
    }
    Epoch oldest = epochs.peekFirst();
    if (!waitingFor.isEmpty()) {
      return new ToCoordinator.Activity("waiting for barriers");
    }
    return oldest == null || oldest.run == null
        ? new ToCoordinator.Activity("reading sources")
        : oldest.run.activity();
  }

  private boolean leads(int shard) {
    return placement.shards().get(shard).leader().equals(context.self());
  }

  private Exchange exchange(Stamp stamp) {
    return exchanges.computeIfAbsent(
        stamp.epoch(), _ -> new Exchange(context.network(), hops, stamp));
  }

  private void open(ToWorker.Barrier barrier) {
    EpochPlan plan = barrier.next();
    Epoch closing = epochs.peekLast();
    if (closing != null) {
      closing.timeMicros = barrier.timeMicros();
    }
    Program program =
        plan.catalog() == null
            ? requireNonNull(closing).program
            : new Program(plan.catalog(), placement.shards().size(), pumps.size());
    Epoch epoch = new Epoch(plan, program, pumps.size());
    epochs.add(epoch);
    opened = plan.stamp().epoch();
    pumps.forEach(pump -> pump.turn(epoch));
  }

  /** Starts the oldest epoch's next stage if all its input is here. */
  private void advance() {
    Epoch epoch = epochs.peekFirst();
    if (epoch == null || epoch.lanesBusy > 0 || !exchange(epoch.stamp()).isComplete(epoch.stage)) {
      return;
    }
    epoch.stage++;

    Map<Integer, List<byte[]>> parcels = exchange(epoch.stamp()).take(epoch.stage);
    heat.observe(parcels);
    StageRun run =
        new StageRun(
            context,
            epoch,
            ledShards,
            parcels,
            epoch.stage == 1 ? writes.take(epoch.stamp().epoch()) : null);
    epoch.run = run;

    epoch.lanesBusy = pumps.size();
    Tenure tenure = context.tenure();
    for (int i = 0; i < pumps.size(); i++) {
      int lane = i;
      tenure.run(
          context.lanes().get(lane).loop(),
          tenure.contained(() -> {
            StageRun.LaneResult made = run.work(lane);
            tenure.onControlLoop(() -> {
              onSealed.accept(made.deltas());
              finishLane(epoch, made.output());
            });
          }));
    }
  }

  private void collect(Epoch epoch, Dataflow.Output output) {
    if (!output.parcels().isEmpty()) {
      exchange(epoch.stamp()).add(epoch.stage, output.parcels());
    }
    epoch.errors.addAll(output.errors());
  }

  /** Takes the last of a lane's output for a stage, and ends the stage with the last lane. */
  private void finishLane(Epoch epoch, Dataflow.Output output) {
    collect(epoch, output);
    if (--epoch.lanesBusy > 0) {
      return;
    }
    if (epoch.stage < epoch.program.plan().lastStage()) {
      exchange(epoch.stamp()).finish(epoch.stage);
      return;
    }
    epochs.removeFirst();
    exchanges.remove(epoch.stamp().epoch());
    uncommitted.add(epoch.result());
    context.statusChanged().run();
    advance();
  }

  private final class SourceOutput implements SourcePump.Listener {
    @Override
    public void produced(Epoch epoch, Dataflow.Output output) {
      collect(epoch, output);
      exchange(epoch.stamp()).flush(0);
    }

    @Override
    public void reachedBarrier(
        Epoch epoch, Dataflow.Output output, List<EpochResult.Reading> readings, int events) {
      readings.stream()
          .filter(reading -> !reading.offsets().isEmpty() || reading.failure() != null)
          .forEach(epoch.readings::add);
      epoch.mostEvents = Math.max(epoch.mostEvents, events);
      finishLane(epoch, output);
    }
  }
}
