package io.tidemark.query.worker;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.layout.RowDecoder;
import io.tidemark.query.Step;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.planning.FragmentPlan;
import io.tidemark.query.read.FilteredDecoder;
import io.tidemark.query.read.PageRequest;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.WorkLimit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads one page of some shards' stored rows: few enough for a few milliseconds of work. */
final class PageReader implements RowSource {
  private static final int MAX_PAGE_ROWS = 32_768;
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final int CHUNK_BYTES = 128 << 10;

  /** What the query may compute from one chunk's rows. */
  private static final int CHUNK_MADE_BYTES = 1 << 20;

  /** Nothing is known of the rows' size until some have been read. */
  private static final int FIRST_CHUNK_ROWS = 128;

  private static final int COSTLY_CHUNK_ROWS = 8;

  /** Turning to another shard costs about as much as reading this many rows. */
  private static final int ROWS_PER_SHARD = 8;

  private final OperatorContext execution;
  private final TableId table;
  private final RowDecoder decoder;
  private final long defaultBytes;
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();
  private @Nullable ShardReader shard;
  private @Nullable ShardReader lastShard;
  private byte @Nullable [] lastKey;
  private KeyRange range = KeyRange.ALL;
  private IntFunction<@Nullable ShardReader> others = _ -> null;
  private int[] shards = {};
  private @Nullable WorkLimit time;
  private int finished;
  private int chunkRows;
  private int lastCount;
  private int rowsLeft;
  private long bytesLeft;

  PageReader(OperatorContext execution, FragmentPlan plan) {
    this.execution = execution;
    this.table = plan.layout().table();
    this.defaultBytes = plan.layout().defaultBytes(plan.storedColumns());
    this.decoder =
        new FilteredDecoder(
            execution, plan.layout(), plan.storedColumns(), plan.storedConditions());
  }

  /**
   * Says where the next run reads.
   *
   * @param time is given for costly rows, which are read a few at a time until it is over
   */
  void seek(
      PageRequest request,
      ShardReader first,
      IntFunction<@Nullable ShardReader> later,
      @Nullable WorkLimit time) {
    this.time = time;
    shard = first;
    others = later;
    shards = request.shards();
    finished = 0;
    range = request.range();
    lastKey = request.after();
    chunkRows =
        time != null ? 1 : Math.clamp(CHUNK_BYTES / (defaultBytes + 1), 1, FIRST_CHUNK_ROWS);
    rowsLeft = MAX_PAGE_ROWS;
    bytesLeft = MAX_PAGE_BYTES;
  }

  /** Ends the page after the rows that have been read. */
  void stop() {
    shard = null;
    others = _ -> null;
  }

  /** Lets go of the shards. */
  void close() {
    stop();
    lastShard = null;
  }

  /** Returns the shard that the latest rows are from. */
  ShardReader lastShard() {
    return requireNonNull(lastShard);
  }

  /** Returns how many of the request's shards have been read to their end. */
  int finished() {
    return finished;
  }

  /** Returns the last key that has been read in the shard after the finished ones, if any. */
  byte @Nullable [] lastKey() {
    return lastKey;
  }

  @Override
  public void open() {}

  @Override
  public Step next() {
    while (shard != null) {
      if (time != null && time.isReached() && rowsLeft < MAX_PAGE_ROWS) {
        stop();
        break;
      }
      lastShard = shard;
      readChunk(shard);
      Batch rows = decoder.decode(keys, values);
      if (rows.size() > 0) {
        return new Step.Rows(rows);
      }
    }
    return Step.DONE;
  }

  private void readChunk(ShardReader from) {
    long madeBytes = execution.takeMadeBytes();
    if (madeBytes > 0) {
      chunkRows = Math.clamp((long) CHUNK_MADE_BYTES * lastCount / madeBytes, 1, chunkRows);
    }
    ShardReader.Stride stride = from.stride(table, range, lastKey, chunkRows, keys, values);
    int count = stride.visitedRows();
    lastCount = count;
    long bytes = keys.used + values.used + count * defaultBytes;
    execution.spend(count + bytes / 128);
    rowsLeft -= count;
    bytesLeft -= bytes;
    lastKey = stride.lastKey();
    if (lastKey == null) {
      rowsLeft -= ROWS_PER_SHARD;
      shard = ++finished < shards.length ? others.apply(shards[finished]) : null;
    }
    if (shard == null || rowsLeft <= 0 || bytesLeft <= 0) {
      stop();
    }
    if (count > 0) {
      int mostRows =
          time == null
              ? Math.min(8 * chunkRows, BATCH_ROWS)
              : Math.min(2 * chunkRows, COSTLY_CHUNK_ROWS);
      chunkRows = Math.clamp((long) CHUNK_BYTES * count / (bytes + 1), 1, mostRows);
    }
  }
}
