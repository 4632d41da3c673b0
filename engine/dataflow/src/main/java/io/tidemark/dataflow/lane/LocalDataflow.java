package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ViewFailure;
import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.exchange.BlockDecoder;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.graph.OperatorNode;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.dataflow.rejections.RejectionSweep;
import io.tidemark.dataflow.runner.BlockReceiver;
import io.tidemark.dataflow.runner.GroupingRunner;
import io.tidemark.dataflow.runner.NodeRunner;
import io.tidemark.dataflow.runner.StoredRows;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.dataflow.scratch.MemoryLimits;
import io.tidemark.dataflow.waiting.InputQueue;
import io.tidemark.dataflow.waiting.Passes;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SystemRelations;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.state.RelationStatus.Breakage;
import io.tidemark.plan.state.ViewWork;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.format.Output;
import io.tidemark.types.Batch;
import io.tidemark.types.HeapGuard;
import io.tidemark.types.RelationId;
import io.tidemark.types.Vector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One thread's dataflow. */
public final class LocalDataflow implements Dataflow {
  private static final Batch ONE_EMPTY_ROW = new Batch(new Vector[0], 1);

  private final Catalog catalog;
  private final StageSchedule schedule;
  private final TaskIndex index;

  private final BitSet due = new BitSet();

  /** Those of them that may have work left from an earlier epoch. */
  private final BitSet pending = new BitSet();

  private final BitSet zonesChecked = new BitSet();
  private final Wiring wiring;
  private final WiredRoutes activeRoutes;
  private final Map<Integer, WiredRoutes.WiredFollower> followers = new HashMap<>();
  private final RejectionSweep rejectionSweep;
  private final Feeding feeding;

  /** Other threads read this without waiting, and may see an earlier task. */
  private StageSchedule.@Nullable Task running;

  public LocalDataflow(
      Catalog catalog,
      StageSchedule schedule,
      TaskIndex index,
      int shardCount,
      MemoryLimits limits) {
    this.index = index;
    this.catalog = catalog;
    this.schedule = schedule;
    wiring = new Wiring(catalog, schedule, index.commonFilters, shardCount, limits);
    activeRoutes = new WiredRoutes(wiring);
    feeding = new Feeding(schedule, wiring, activeRoutes, shardCount);
    rejectionSweep = new RejectionSweep(catalog, shardCount, wiring.errors);
  }

  /** Makes each part that some views could need, which fails if it is not supported. */
  public void makeAllParts(Predicate<RelationId> views) {
    for (Route route : schedule.routes()) {
      if (views.test(route.view())) {
        if (wiring.runner(route.task(), 0) instanceof GroupingRunner grouping) {
          var _ = grouping.reader();
        }
        wiring.sender(route, 0);
        wiring.settle();
      }
    }
  }

  @Override
  public RowCost costOf(RelationId input) {
    return index.costOf(input);
  }

  @Override
  public RowCost costOf(RelationId source, Set<RelationId> views) {
    return index.costOf(source, views);
  }

  @Override
  public BitSet columnsReadByViews(RelationId table) {
    return index.columnsReadByViews(table);
  }

  @Override
  public void ingest(RelationId source, Batch events, Predicate<RelationId> views) {
    activeRoutes.tuneIn(schedule.routesFrom(new Edge.Events(source)), views);
    activeRoutes.publish(events);
  }

  @Override
  public void ingest(
      RelationId source, Batch events, Predicate<RelationId> views, IntFunction<String> names) {
    wiring.errors.nameEventsBy(names);
    try {
      ingest(source, events, views);
    } finally {
      wiring.errors.nameEventsBy(null);
    }
  }

  @Override
  public int read(RelationId source, IntSupplier poll) {
    return wiring.meter.read(source, poll);
  }

  @Override
  public void reject(RelationId source, Batch rejection) {
    wiring.errors.countRejection(source);
    ingest(SystemRelations.REJECTIONS.id(), rejection, _ -> true);
  }

  @Override
  public Map<RelationId, RejectedOffsets> storedRejections(ShardWriter state) {
    StageSchedule.Task task =
        schedule.tasks().stream()
            .filter(each -> each.view().equals(SystemRelations.REJECTED_EVENTS.id()))
            .findFirst()
            .orElseThrow();
    return rejectionSweep.list((OperatorNode.Appending) task.node(), state);
  }

  @Override
  public void tableChanged(RelationId table, Batch changes, ShardWriter state, EpochContext epoch) {
    StoredLayout layout = StoredLayouts.of(catalog, table);
    wiring.enterShard(state, epoch);
    loaderOf(layout, state, epoch).tuneIn(activeRoutes);
    activeRoutes.publish(changes, layout);
  }

  @Override
  public void runStage(
      int stage, int shard, List<byte[]> parcels, ShardWriter state, EpochContext epoch) {
    feeding.enterStage(epoch);
    wiring.enterStage(state, epoch);
    open(parcels);
    pending.clear();
    index.addPending(stage, shard, epoch, pending);
    due.clear();
    due.or(pending);
    wiring.inbox.forEachReceivedChannel(channel -> {
      // Events for a paced task come before its stage.
      if (schedule.tasks().get(index.taskOf(channel)).stage() == stage) {
        due.set(index.taskOf(channel));
      }
    });
    if (stage == StageSchedule.FIRST_SHARD_STAGE
        && shard == SINGLETON_SHARD
        && !index.backfilling(epoch).isEmpty()) {
      loadTablesAndConstants(state, epoch);
    }
    BitSet unfinished = new BitSet(0);
    for (int number = due.nextSetBit(0); number >= 0; number = due.nextSetBit(number + 1)) {
      StageSchedule.Task task = schedule.tasks().get(number);
      running = task;
      wiring.meter.charge(task);
      try {
        unfinished.set(number, wiring.meter.over(() -> visit(task, shard, state, epoch)));
      } catch (RuntimeException | StackOverflowError e) {
        throw ViewFailure.blaming(schedule.culpritFor(task), e);
      } finally {
        wiring.meter.charge(null);
      }
    }
    index.visited(stage, shard, epoch, unfinished);
    running = null;
    if (stage == StageSchedule.FIRST_SHARD_STAGE) {
      wiring.paced.catchUp();
    }
    wiring.inbox.clear();
  }

  private void open(List<byte[]> parcels) {
    try {
      wiring.inbox.open(parcels);
    } catch (HeapGuard.Exhausted e) {
      int task = index.taskOf(wiring.inbox.fullestChannel(parcels));
      throw ViewFailure.blaming(schedule.culpritFor(schedule.tasks().get(task)), e);
    }
  }

  /**
   * Runs a task if it has work, and then has those looked at that it may have given some. Returns
   * whether it has work left.
   */
  private boolean visit(StageSchedule.Task task, int shard, ShardWriter state, EpochContext epoch) {
    if (schedule.isStopped(task)) {
      if (schedule.follows(task)) {
        throw ViewFailure.because(
            task.culprit(), "the state that it was to keep has been suspended");
      }
      return false;
    }
    if (schedule.follows(task)) {
      if (!schedule.routesFrom(task).isEmpty()) {
        loaderOf(task, shard, state, epoch).advance(() -> followerOf(task).rows());
        wakeReadersOf(task);
      }
      return false;
    }
    if (shard == SINGLETON_SHARD && !zonesChecked.get(task.number())) {
      zonesChecked.set(task.number());
      ZoneRuleNotes.check(task, catalog, schedule, state, wiring.errors.at(task));
    }
    wiring.drainDirectCombiner(task);
    NodeRunner.Turn turn = feeding.turnOf(task, shard, state, epoch);
    boolean sweeping =
        task.view().equals(SystemRelations.REJECTED_EVENTS.id())
            && rejectionSweep.run(
                (OperatorNode.Appending) task.node(),
                state,
                hasRecords(task),
                !turn.isHeld(),
                () -> hearersOfDeletions(task, shard, state, epoch, true));
    boolean queued =
        feeding.mustQueue(task, turn)
            || (pending.get(task.number()) && InputQueue.exists(task, state));
    if ((task.node() instanceof OperatorNode.Grouping && unloadBlocks(task, queued))
        || hasRecords(task)
        || (!turn.isHeld()
            && (queued || task.runsWithoutInput(shard) || NodeRunners.hasBacklog(task, state)))) {
      run(task, turn, queued);
    }
    if (task.view().equals(SystemRelations.REJECTED_EVENTS.id())) {
      sweeping |=
          turn.isHeld()
              || rejectionSweep.trim(
                  (OperatorNode.Appending) task.node(),
                  state,
                  () -> hearersOfDeletions(task, shard, state, epoch, false));
    }
    if (task.isStored() && index.backfilling(epoch).get(task.number())) {
      loaderOf(task, shard, state, epoch).advance(() -> NodeRunners.rowsOf(task));
    }
    wakeReadersOf(task);
    return sweeping
        || NodeRunners.hasBacklog(task, state)
        || (queued && InputQueue.exists(task, state));
  }

  private void wakeReadersOf(StageSchedule.Task task) {
    for (Route route : schedule.routesFrom(task)) {
      if (route.direct()) {
        due.set(route.task().number());
      }
    }
  }

  private WiredRoutes.WiredFollower followerOf(StageSchedule.Task task) {
    return followers.computeIfAbsent(
        task.number(),
        _ ->
            new WiredRoutes.WiredFollower(task, NodeRunners.rowsOf(task), new WiredRoutes(wiring)));
  }

  /** Tunes in the views over rejected events, and perhaps fails those that can only add rows. */
  private WiredRoutes hearersOfDeletions(
      StageSchedule.Task task, int shard, ShardWriter state, EpochContext epoch, boolean mustHear) {
    List<Route> routes = new ArrayList<>();
    for (Route route : schedule.routesFrom(task)) {
      if (route.edge().atOrigin().retractable()) {
        routes.add(route);
      } else if (mustHear) {
        wiring.errors.addCondition(Breakage.keptRejections(route.view()));
      }
    }
    new BackfillScan(
            wiring, ((OperatorNode.Unary) task.node()).table(), routes, epoch, shard, state)
        .tuneIn(activeRoutes);
    return activeRoutes;
  }

  /**
   * Gives an aggregate the rows that came in blocks, and returns whether there were any. If they
   * might not fit one pass, or have to queue, they become records first, which also shrinks those
   * of a hot key.
   */
  private boolean unloadBlocks(StageSchedule.Task task, boolean queued) {
    if (wiring.inbox.isEmpty(task.blockChannel())) {
      return false;
    }
    Records blocks = wiring.inbox.take(task.blockChannel());
    long rows = BlockDecoder.rowCount(blocks) + wiring.inbox.size(task.firstChannel());
    if (Passes.isOneEnough(rows, wiring.inbox.bytes(task.firstChannel())) && !queued) {
      ((GroupingRunner) wiring.runner(task, (int) rows))
          .expect(receiver -> wiring.unload(blocks, receiver));
    } else {
      wiring.unload(blocks, wiring.directCombiner(task, 2 * BlockReceiver.BATCH_ROWS));
      wiring.drainDirectCombiner(task);
    }
    return true;
  }

  private boolean hasRecords(StageSchedule.Task task) {
    for (int input = 0; input < task.node().inputs().size(); input++) {
      if (!wiring.inbox.isEmpty(task.firstChannel() + input)) {
        return true;
      }
    }
    return false;
  }

  private void run(StageSchedule.Task task, NodeRunner.Turn turn, boolean queued) {
    int shard = turn.shard();
    ShardWriter state = turn.state();
    EpochContext epoch = turn.epoch();
    List<Records> inputs = new ArrayList<>();
    for (int input = 0; input < task.node().inputs().size(); input++) {
      inputs.add(wiring.inbox.take(task.firstChannel() + input));
    }
    if (task.isStored()) {
      loaderOf(task, shard, state, epoch).tuneIn(activeRoutes);
    } else {
      activeRoutes.tuneIn(schedule.routesFrom(task), _ -> true);
    }

    for (StageSchedule.Task other : schedule.followersOf(task)) {
      if (!schedule.routesFrom(other).isEmpty()) {
        WiredRoutes.WiredFollower follower = followerOf(other);
        loaderOf(other, shard, state, epoch).tuneIn(follower.activeRoutes());
        activeRoutes.add(follower);
      }
    }
    if (queued) {
      feeding.throughQueue(task, inputs, turn);
    } else {
      feeding.atOnce(task, inputs, turn);
    }
    wiring.settle();
  }

  private void loadTablesAndConstants(ShardWriter state, EpochContext epoch) {
    for (Relation relation : catalog.userRelations()) {
      if (relation instanceof Relation.Table table) {
        StoredLayout layout = StoredLayouts.of(table);
        loaderOf(layout, state, epoch).advance(() -> StoredRows.of(layout));
      }
    }
    activeRoutes.tuneIn(
        schedule.routesFrom(new Edge.Once()),
        view -> epoch.backfill().phase(view, SINGLETON_SHARD) == Phase.LOADING);
    activeRoutes.publish(ONE_EMPTY_ROW);
  }

  private BackfillScan loaderOf(
      StageSchedule.Task task, int shard, ShardWriter state, EpochContext epoch) {
    return new BackfillScan(
        wiring,
        ((OperatorNode.Unary) task.node()).table(),
        schedule.routesFrom(task),
        epoch,
        shard,
        state);
  }

  private BackfillScan loaderOf(StoredLayout table, ShardWriter state, EpochContext epoch) {
    return new BackfillScan(
        wiring,
        table.table(),
        schedule.routesFrom(new Edge.Stored(table.relation().id())),
        epoch,
        SINGLETON_SHARD,
        state);
  }

  @Override
  public String operatorAtWork() {
    StageSchedule.Task task = running;
    return task == null
        ? ""
        : "%s of %s"
            .formatted(
                task.node().displayName().toLowerCase(Locale.ROOT), task.graph().relation().name());
  }

  @Override
  public @Nullable Busiest takeBusiest() {
    return wiring.meter.takeBusiest();
  }

  @Override
  public void reportCostsTo(Predicate<Map<RelationId, ViewWork>> listener) {
    wiring.meter.reportTo(listener);
  }

  @Override
  public long pendingBytes() {
    return wiring.pendingBytes();
  }

  @Override
  public Output flush() {
    return wiring.flush();
  }
}
