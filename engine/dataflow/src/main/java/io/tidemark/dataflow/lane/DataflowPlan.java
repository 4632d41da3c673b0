package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ThresholdReview;
import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.WorkClock;
import io.tidemark.dataflow.schedule.StageReach;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.dataflow.scratch.MemoryLimits;
import io.tidemark.dataflow.scratch.ScratchBudget;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.RelationId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * How the views of one catalog run. It is shared by threads, and every node that makes it from the
 * same catalog gets the same stages and parcels. It remembers where work is left, so after a
 * rollback the epochs must run on a new one.
 */
public final class DataflowPlan {
  private final Catalog catalog;
  private final StageSchedule schedule;
  private final TaskIndex index;
  private final int shardCount;
  private final MemoryLimits limits;
  private final Map<RelationId, WantedColumns> wanted = new ConcurrentHashMap<>();

  public DataflowPlan(
      Catalog catalog,
      int shardCount,
      Map<RelationId, Boolean> paced,
      MemoryLimits limits,
      @Nullable DataflowPlan earlier) {
    this.limits = limits;
    this.catalog = catalog;
    this.schedule =
        new StageSchedule(catalog, shardCount, paced, earlier == null ? null : earlier.schedule);
    this.index = new TaskIndex(schedule, shardCount, earlier == null ? null : earlier.index);
    this.shardCount = shardCount;
    limits.scheduler().distrust(index::inflates);
    if (earlier != null) {
      limits.scheduler().setShare(earlier.scheduler().share());
    }
  }

  /**
   * Plans all views, those that are still building too.
   *
   * @throws SqlException if a view's plan cannot be kept up to date
   */
  public static DataflowPlan of(Catalog catalog, int shardCount) {
    return of(catalog, shardCount, Map.of(), WorkClock.STILL, null);
  }

  /**
   * Plans all views, whose bursts of output are paced by a clock.
   *
   * @param paced see {@link io.tidemark.plan.catalog.ThrottledViews#storing}
   * @param earlier the plan of the epoch before, whose views then cost next to nothing to plan
   *     again
   */
  public static DataflowPlan of(
      Catalog catalog,
      int shardCount,
      Map<RelationId, Boolean> paced,
      WorkClock clock,
      @Nullable DataflowPlan earlier) {
    return new DataflowPlan(catalog, shardCount, paced, MemoryLimits.ofThisProcess(clock), earlier);
  }

  /** Returns the number of the last stage, which is at least 1. */
  public int lastStage() {
    return schedule.lastStage();
  }

  /** Returns the shards that each stage involves, from stage 0 on. */
  public List<StageReach> reaches(ThresholdReview review) {
    return StageReach.of(schedule, shardCount, review.isHeld());
  }

  /**
   * Returns the stages after the first that may do anything in some shards without rows, once the
   * epoch before has run there.
   */
  public BitSet pendingStages(int[] shards, Dataflow.EpochContext epoch) {
    return index.pendingStages(shards, epoch);
  }

  /** Returns what shares each epoch among the work that can wait. */
  public EpochScheduler scheduler() {
    return limits.scheduler();
  }

  /** Returns what views read of a source's events. */
  public WantedColumns wanted(RelationId source) {
    return wanted.computeIfAbsent(source, schedule::wanted);
  }

  /**
   * Compiles the operators and expressions of the views that are building, which lanes do only once
   * rows arrive.
   *
   * @throws SqlException if one of them is not supported
   */
  public void check() {
    new LocalDataflow(
            catalog,
            schedule,
            index,
            shardCount,
            new MemoryLimits(new ScratchBudget(0), new EpochScheduler(0), 0, 0))
        .makeAllParts(view -> catalog.get(view) instanceof Relation.View own && own.building());
  }

  /** Returns a dataflow for one thread. */
  public Dataflow newDataflow() {
    return new LocalDataflow(catalog, schedule, index, shardCount, limits);
  }
}
