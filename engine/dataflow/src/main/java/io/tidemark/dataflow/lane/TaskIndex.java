package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.graph.Edge;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tasks that may have work in a shard, so that a view without input costs nothing. Sets
 * of tasks go by {@link StageSchedule.Task#number}. All lanes of a plan share one.
 */
public final class TaskIndex {
  final CommonFilters commonFilters;
  private final StageSchedule schedule;
  private final int shardCount;
  private final int[] taskByChannel;
  private final BitSet[] inStage;

  /** By stage: the tasks that time, or another task's error, can give work. */
  private final BitSet[] restless;

  /** By stage and shard. */
  private final AtomicReferenceArray<@Nullable Visit> visits;

  /** Those of the plan before this one, and the tasks that it lacked. */
  private final AtomicReferenceArray<@Nullable Visit> earlierVisits;

  private final BitSet changed = new BitSet();

  private volatile @Nullable Backfilling backfilling;
  private final Map<RelationId, RowCost> costs = new ConcurrentHashMap<>();
  private final Map<Map.Entry<RelationId, Set<RelationId>>, RowCost> costsOfSome =
      new ConcurrentHashMap<>();
  private final Map<RelationId, Boolean> inflating = new ConcurrentHashMap<>();

  /** The last run of a stage in a shard, and the tasks that it left with work. */
  private record Visit(long epoch, BitSet unfinished) {}

  private record Backfilling(Dataflow.EpochContext epoch, BitSet tasks) {}

  public TaskIndex(StageSchedule schedule, int shardCount, @Nullable TaskIndex earlier) {
    this.schedule = schedule;
    this.shardCount = shardCount;
    commonFilters = new CommonFilters(schedule);
    int stages = schedule.lastStage() + 1;
    taskByChannel = new int[schedule.channelCount()];
    inStage = Stream.generate(BitSet::new).limit(stages).toArray(BitSet[]::new);
    restless = Stream.generate(BitSet::new).limit(stages).toArray(BitSet[]::new);
    visits = new AtomicReferenceArray<>(stages * shardCount);
    earlierVisits = earlier == null ? new AtomicReferenceArray<>(0) : earlier.visits;
    schedule.tasks().forEach(task -> changed.set(task.number(), !schedule.isUnchanged(task)));
    int end = taskByChannel.length;
    for (StageSchedule.Task task : schedule.tasks().reversed()) {
      inStage[task.stage()].set(task.number());
      restless[task.stage()].set(
          task.number(),
          schedule.follows(task) || task.runsWithoutInput(Dataflow.SINGLETON_SHARD + 1));
      while (end > task.firstChannel()) {
        taskByChannel[--end] = task.number();
      }
    }
    for (Route route : schedule.routes()) {
      if (route.direct() && route.edge().origin() instanceof Edge.Failures) {
        restless[route.task().stage()].set(route.task().number());
      }
    }
  }

  RowCost costOf(RelationId source, Set<RelationId> views) {
    return costsOfSome.computeIfAbsent(
        Map.entry(source, Set.copyOf(views)),
        _ ->
            Route.costOf(
                schedule.routesFrom(new Edge.Events(source)).stream()
                    .filter(route -> views.contains(route.view()))));
  }

  RowCost costOf(RelationId input) {
    return costs.computeIfAbsent(
        input,
        _ ->
            Route.costOf(
                Stream.of(new Edge.Events(input), new Edge.Stored(input))
                    .flatMap(origin -> schedule.routesFrom(origin).stream())));
  }

  BitSet columnsReadByViews(RelationId table) {
    BitSet read = new BitSet();
    for (Route route : schedule.routesFrom(new Edge.Stored(table))) {
      if (!(route.task().graph().relation() instanceof Relation.View view && view.isIndex())) {
        read.or(route.edge().pipeline().columnsRead());
      }
    }
    return read;
  }

  /** Returns whether a view may make kilobytes of each row that one of its operators emits. */
  public boolean inflates(RelationId view) {
    return inflating.computeIfAbsent(
        view,
        _ ->
            schedule.routes().stream()
                .anyMatch(route ->
                    route.view().equals(view)
                        && route.edge().origin() instanceof Edge.Upstream
                        && RowCost.inflates(route.edge().pipeline())));
  }

  int taskOf(int channel) {
    return taskByChannel[channel];
  }

  /**
   * Adds the tasks that need a look although no rows have come for them. That is all, unless this
   * node ran the shard in the epoch before: another leader may have left any with work.
   */
  void addPending(int stage, int shard, Dataflow.EpochContext epoch, BitSet tasks) {
    Visit last = visits.get(stage * shardCount + shard);
    if (last == null && wasLeftIdle(stage * shardCount + shard, epoch)) {
      tasks.or(changed);
      last = new Visit(epoch.number() - 1, new BitSet(0));
    }
    if (last == null || last.epoch + 1 != epoch.number()) {
      tasks.or(inStage[stage]);
    } else {
      tasks.or(backfilling(epoch));
      tasks.and(inStage[stage]);
      tasks.or(restless[stage]);
      tasks.or(last.unfinished);
    }
  }

  /** Returns the stages after the first in which some of these shards have pending tasks. */
  BitSet pendingStages(int[] shards, Dataflow.EpochContext epoch) {
    BitSet stages = new BitSet();
    for (int stage = StageSchedule.FIRST_SHARD_STAGE + 1; stage < inStage.length; stage++) {
      BitSet tasks = new BitSet();
      for (int i = 0; i < shards.length && tasks.isEmpty(); i++) {
        addPending(stage, shards[i], epoch, tasks);
      }
      stages.set(stage, !tasks.isEmpty());
    }
    return stages;
  }

  private boolean wasLeftIdle(int place, Dataflow.EpochContext epoch) {
    Visit last = place < earlierVisits.length() ? earlierVisits.get(place) : null;
    return last != null && last.epoch + 1 == epoch.number() && last.unfinished.isEmpty();
  }

  /** Notes a run. The set must not change afterwards. */
  void visited(int stage, int shard, Dataflow.EpochContext epoch, BitSet unfinished) {
    visits.set(stage * shardCount + shard, new Visit(epoch.number(), unfinished));
  }

  /**
   * Returns the tasks that take stored or constant rows for a building view, and those that give
   * them.
   */
  BitSet backfilling(Dataflow.EpochContext epoch) {
    Backfilling known = backfilling;
    if (known == null || !known.epoch.equals(epoch)) {
      known = new Backfilling(epoch, findBackfilling(epoch));
      backfilling = known;
    }
    return known.tasks;
  }

  private BitSet findBackfilling(Dataflow.EpochContext epoch) {
    BitSet tasks = new BitSet();
    for (Route route : schedule.routes()) {
      RelationId view = route.view();
      Edge.Origin origin = route.edge().origin();
      if ((origin instanceof Edge.Stored || origin instanceof Edge.Once)
          && epoch.backfill().phase(view, Dataflow.SINGLETON_SHARD) != Dataflow.Phase.LIVE) {
        tasks.set(route.task().number());
        schedule.producer(view, route.edge()).ifPresent(task -> tasks.set(task.number()));
      }
    }
    return tasks;
  }
}
