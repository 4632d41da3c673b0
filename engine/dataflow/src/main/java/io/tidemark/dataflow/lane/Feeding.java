package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.exchange.Distribution;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.pipeline.RowCost;
import io.tidemark.dataflow.schedule.Route;
import io.tidemark.dataflow.schedule.StageSchedule;
import io.tidemark.plan.ViewError;
import io.tidemark.storage.ShardWriter;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gives one lane's nodes their records: all at once, or through a queue if a node is held or
 * slowed, is making far more of them than they are, or is still behind.
 */
final class Feeding {
  /** Output within this multiple of the input is bounded as the input is. */
  private static final int FREE_GROWTH = 8;

  /** How much a task may send beyond that, on one lane and in one stage. */
  private static final long MAX_EXCESS_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private static final long MAX_SLOWED_FREE_BYTES = 256 << 10;

  private final StageSchedule schedule;
  private final Wiring wiring;
  private final ActiveRoutes activeRoutes;
  private final int shardCount;
  private final long[] excessBytes;

  /**
   * By task: how far one wide row has taken it beyond its share, which the next shards make up for.
   * Half of it is forgiven with each epoch, so a task with few busy shards does not wait for long.
   */
  private final long[] overdrawnBytes;

  /** By task: how much its routes can make of a row, if that is kilobytes. */
  private final long[] inflatedBytes;

  private long lastEpoch;
  private boolean inStage;
  private long stageStartNanos;

  Feeding(StageSchedule schedule, Wiring wiring, ActiveRoutes activeRoutes, int shardCount) {
    this.schedule = schedule;
    this.wiring = wiring;
    this.activeRoutes = activeRoutes;
    this.shardCount = shardCount;
    excessBytes = new long[schedule.tasks().size()];
    overdrawnBytes = new long[excessBytes.length];
    inflatedBytes = new long[excessBytes.length];
    Arrays.fill(inflatedBytes, -1);
  }

  void enterStage(Dataflow.EpochContext epoch) {
    if (epoch.number() != lastEpoch) {
      lastEpoch = epoch.number();
      Arrays.setAll(overdrawnBytes, task -> overdrawnBytes[task] / 2);
    }
    if (!inStage) {
      inStage = true;
      Arrays.fill(excessBytes, 0);
      stageStartNanos = wiring.limits.fanOut().nanos();
      wiring.limits.fanOut().slow(epoch.caution().slowed(), wiring.limits.slowedBytes(shardCount));
    }
  }

  void leaveStage() {
    inStage = false;
  }

  NodeRunner.Turn turnOf(
      StageSchedule.Task task, int shard, ShardWriter state, Dataflow.EpochContext epoch) {
    boolean held = schedule.isHeld(task) || epoch.caution().holds(task.view(), task.index() + 1);
    return new NodeRunner.Turn(shard, state, epoch, true, held);
  }

  /** Returns whether a task's records go through its queue in this turn. */
  boolean queues(StageSchedule.Task task, NodeRunner.Turn turn) {
    return ((turn.isHeld() || isSlowed(task, turn) || mayBurst(task)) && task.canQueue())
        || InputQueue.exists(task, turn.state());
  }

  private boolean mayBurst(StageSchedule.Task task) {
    int records = wiring.inbox.size(task.firstChannel());
    return records > 0 && records * inflatedBytesOf(task) > excessLeft(task);
  }

  private long excessLeft(StageSchedule.Task task) {
    return wiring.limits.fanOut().paced(MAX_EXCESS_BYTES) - excessBytes[task.number()];
  }

  private long inflatedBytesOf(StageSchedule.Task task) {
    if (inflatedBytes[task.number()] < 0) {
      inflatedBytes[task.number()] =
          Route.costOf(
                  schedule.routesFrom(task).stream()
                      .filter(route -> RowCost.inflates(route.edge().pipeline())))
              .fixedBytes();
    }
    return inflatedBytes[task.number()];
  }

  private boolean isSlowed(StageSchedule.Task task, NodeRunner.Turn turn) {
    List<RelationId> slowed = turn.epoch().caution().slowed();
    return !slowed.isEmpty() && schedule.serves(task, slowed);
  }

  void atOnce(StageSchedule.Task task, List<Records> inputs, NodeRunner.Turn turn) {
    Passes.forEach(
        task,
        inputs,
        shardCount,
        (pass, isLast) -> run(task, pass, turn.with(turn.state(), isLast)));
  }

  void throughQueue(StageSchedule.Task task, List<Records> inputs, NodeRunner.Turn turn) {
    long bytes = allowedBytes(task, bytesOf(inputs), turn);
    Consumer<ViewError> errors = wiring.errors.at(task)::addCondition;
    boolean hasBacklog = NodeRunners.hasBacklog(task, turn.state());
    InputQueue queue = new InputQueue(task, turn.state());
    queue.add(inputs);
    boolean isDue =
        queue.isEmpty() ? hasBacklog || task.node().runsWithoutInput(turn.shard()) : bytes > 0;
    long used = 0;
    if (isDue && (!turn.isHeld() || task.addsUpWhileHeld())) {
      used =
          new SmallSteps(
                  wiring, () -> wiring.limits.fanOut().nanos() - stageStartNanos, turn.state())
              .take(
                  queue,
                  Math.max(1, bytes),
                  isSlowed(task, turn) ? 0 : 2L * Passes.recordCount(inputs),
                  (step, state) -> run(task, step, turn.with(state, queue.isEmpty())));
    }
    overdrawnBytes[task.number()] = Math.max(0, used - bytes);
    queue.save(turn.timeMicros(), errors);
  }

  /** A task may take more than comes, so that its queue ends. */
  private long allowedBytes(StageSchedule.Task task, long inputBytes, NodeRunner.Turn turn) {
    boolean alone = task.node().inputs().getFirst().placement().equals(Distribution.singleton());
    long share =
        wiring.limits.slowedBytes(alone ? 1 : shardCount)
            + Math.min(2 * inputBytes, MAX_SLOWED_FREE_BYTES);
    return isSlowed(task, turn)
        ? wiring.limits.fanOut().paced(share) - overdrawnBytes[task.number()]
        : Math.max(0, excessLeft(task)) + FREE_GROWTH * inputBytes;
  }

  private void run(StageSchedule.Task task, List<Records> records, NodeRunner.Turn turn) {
    long before = wiring.sentBytes();
    wiring.runner(task, Passes.recordCount(records)).run(turn, records, activeRoutes);
    long sent = wiring.sentBytes() - before;
    if (sent > 0) {
      excessBytes[task.number()] += Math.max(0, sent - FREE_GROWTH * bytesOf(records));
    }
  }

  private static long bytesOf(List<Records> inputs) {
    return inputs.stream().mapToLong(Records::bytes).sum();
  }
}
