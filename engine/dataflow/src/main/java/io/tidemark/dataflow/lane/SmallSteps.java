package io.tidemark.dataflow.lane;

import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a node its queue in steps that start with one key, and grow while they prove cheap. A short
 * record says nothing about its cost: it may delete a wide row, or meet a slow formula. An object
 * lasts for one turn, and counts the bytes that the node gets and puts. Scans go page by page.
 */
final class SmallSteps implements ShardWriter {
  private static final int GROWTH = 4;
  private static final int MAX_STEP_RECORDS = 16 << 10;
  private static final long MAX_STEP_BYTES = 1 << 20;
  private static final long STEP_NANOS = Duration.ofMillis(50).toNanos();

  /** Once a lane has spent so long on its stage, each further turn is very short. */
  private static final long STAGE_NANOS = Duration.ofMillis(400).toNanos();

  private static final long SHORT_TURN_NANOS = Duration.ofMillis(2).toNanos();

  private final Wiring wiring;
  private final LongSupplier stageNanos;
  private final ShardWriter state;
  private long readBytes;
  private long writtenBytes;

  /** Takes a clock that tells how long the lane has been working on its stage. */
  SmallSteps(Wiring wiring, LongSupplier stageNanos, ShardWriter state) {
    this.stageNanos = stageNanos;
    this.wiring = wiring;
    this.state = state;
  }

  /**
   * Takes at least one step, which may be empty, and goes on until bytes or time are used up.
   *
   * @param leastRecords how many to take however long they last
   * @return the bytes that were used
   */
  long take(
      InputQueue queue,
      long maxBytes,
      long leastRecords,
      BiConsumer<List<Records>, ShardWriter> node) {
    long stepBytes = Math.min(maxBytes, MAX_STEP_BYTES);
    long startNanos = stageNanos.getAsLong();
    long spentBytes = 0;
    long taken = 0;
    int records = 1;
    long firstNanos = -1;
    boolean growsForFree;
    do {
      List<Records> step = queue.take(records, stepBytes);
      int count = Passes.recordCount(step);
      long madeBefore = wiring.madeBytes();
      long nanosBefore = stageNanos.getAsLong();
      readBytes = 0;
      writtenBytes = 0;
      node.accept(step, this);
      long bytes = Math.max(wiring.madeBytes() - madeBefore, Math.max(readBytes, writtenBytes));
      long nanos = stageNanos.getAsLong() - nanosBefore;
      firstNanos = firstNanos < 0 ? nanos : firstNanos;
      // A step may be slow whatever its size, and tiny ones would then never end the queue.
      growsForFree = nanos < 2 * firstNanos && records < MAX_STEP_RECORDS && bytes < stepBytes / 2;
      double room =
          Math.min(stepBytes / (bytes + 1.0), growsForFree ? GROWTH : STEP_NANOS / (nanos + 1.0));
      growsForFree &= count >= records;
      records = Math.clamp((long) (count * Math.min(GROWTH, room)), 1, MAX_STEP_RECORDS);
      spentBytes += bytes;
      taken += count;
    } while (!queue.isEmpty()
        && spentBytes < maxBytes
        && (taken < leastRecords
            || growsForFree
            || stageNanos.getAsLong() < Math.max(STAGE_NANOS, startNanos + SHORT_TURN_NANOS)));
    return spentBytes;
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
  public void put(TableId table, BytesVector keys, BytesVector values) {
    for (int row = 0; row < keys.size; row++) {
      writtenBytes += keys.lengths[row] + (values.isNull(row) ? 0 : values.lengths[row]);
    }
    state.put(table, keys, values);
  }
}
