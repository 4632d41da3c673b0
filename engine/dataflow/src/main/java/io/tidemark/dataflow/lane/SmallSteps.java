package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.dataflow.budget.PendingWork;
import io.tidemark.dataflow.budget.TurnBudget;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.dataflow.waiting.InputQueue;
import io.tidemark.dataflow.waiting.Passes;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.BytesVector;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node its queue in steps that start with one key, and grow while they prove cheap. A short
 * record says nothing about its cost: it may delete a wide row, or meet a slow formula. An object
 * lasts for one turn, and counts the bytes that the node gets and puts. Scans go page by page.
 */
final class SmallSteps implements PendingWork, ShardWriter {
  private static final int GROWTH = 4;
  private static final int MAX_STEP_RECORDS = 16 << 10;
  private static final long MAX_STEP_BYTES = 1 << 20;

  private final Wiring wiring;
  private final ShardWriter state;
  private final InputQueue queue;
  private final BiConsumer<List<Records>, ShardWriter> node;
  private long readBytes;
  private long writtenBytes;
  private long stepBytes;
  private int stepRecords = 1;
  private long takenRecords;
  private long firstNanos = -1;

  /** Whether the last step took hardly longer than the first, and the next will be larger. */
  private boolean growsForFree;

  SmallSteps(
      Wiring wiring,
      ShardWriter state,
      InputQueue queue,
      BiConsumer<List<Records>, ShardWriter> node) {
    this.wiring = wiring;
    this.state = state;
    this.queue = queue;
    this.node = node;
  }

  /**
   * Takes at least one step, which may be empty, and goes on until the budget is used up.
   *
   * @param leastRecords how many to take however long they last
   */
  void take(TurnBudget budget, long leastRecords) {
    stepBytes = Math.clamp(budget.available(), 1, MAX_STEP_BYTES);
    boolean isPending;
    do {
      isPending = step(budget);
    } while (isPending && (takenRecords < leastRecords || growsForFree) && budget.available() > 0);
    if (isPending) {
      budget.spendOn(this);
    }
  }

  @Override
  public boolean step(TurnBudget budget) {
    List<Records> step = queue.take(stepRecords, stepBytes);
    int count = Passes.recordCount(step);
    long madeBefore = wiring.madeBytes();
    long nanosBefore = wiring.limits.scheduler().nanos();
    readBytes = 0;
    writtenBytes = 0;
    node.accept(step, this);
    long bytes = Math.max(wiring.madeBytes() - madeBefore, Math.max(readBytes, writtenBytes));
    long nanos = wiring.limits.scheduler().nanos() - nanosBefore;
    // A node that only looks for work in each epoch must not use up what later shards need.
    budget.pay(count == 0 && writtenBytes == 0 ? 0 : bytes);
    takenRecords += count;

    firstNanos = firstNanos < 0 ? nanos : firstNanos;
    // A step may be slow whatever its size, and tiny ones would then never end the queue.
    growsForFree =
        nanos < 2 * firstNanos && stepRecords < MAX_STEP_RECORDS && bytes < stepBytes / 2;
    double room =
        Math.min(
            stepBytes / (bytes + 1.0),
            growsForFree ? GROWTH : EpochScheduler.SLICE_NANOS / (nanos + 1.0));
    growsForFree &= count >= stepRecords;
    stepRecords = Math.clamp((long) (count * Math.min(GROWTH, room)), 1, MAX_STEP_RECORDS);
    return !queue.isEmpty();
  }

  @Override
  public void get(TableId table, BytesVector keys, BytesVector values) {
    int before = values.used;
    state.get(table, keys, values);
    readBytes += values.used - before;
  }

  @Override
  public int scan(
      TableId table,
      KeyRange range,
      byte @Nullable [] after,
      int limit,
      BytesVector keys,
      BytesVector values) {
    return state.scan(table, range, after, limit, keys, values);
  }

  @Override
  public LeaderMemory openLeaderMemory(TableId table) {
    return state.openLeaderMemory(table);
  }

  @Override
  public void put(TableId table, BytesVector keys, BytesVector values) {
    countWritten(keys, values);
    state.put(table, keys, values);
  }

  @Override
  public void putSpliced(TableId table, BytesVector keys, BytesVector values) {
    countWritten(keys, values);
    state.putSpliced(table, keys, values);
  }

  private void countWritten(BytesVector keys, BytesVector values) {
    for (int row = 0; row < keys.size; row++) {
      writtenBytes += keys.lengths[row] + (values.isNull(row) ? 0 : values.lengths[row]);
    }
  }
}
