package io.tidemark.query.worker;

import io.tidemark.dataflow.layout.RowDecoder;
import io.tidemark.query.Step;
import io.tidemark.query.operator.Execution;
import io.tidemark.query.operator.RowSource;
import io.tidemark.query.planning.FragmentPlan;
import io.tidemark.query.read.FilteredDecoder;
import io.tidemark.query.read.PageRequest;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TableId;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import org.jspecify.annotations.Nullable;

/** Reads one page of a shard's stored rows: few enough for a few milliseconds of work. */
final class PageReader implements RowSource {
  private static final int MAX_PAGE_ROWS = 32_768;
  private static final int MAX_PAGE_BYTES = 2 << 20;
  private static final int CHUNK_BYTES = 128 << 10;

  /** Nothing is known of the rows' size until some have been read. */
  private static final int FIRST_CHUNK_ROWS = 128;

  private final Execution execution;
  private final TableId table;
  private final RowDecoder decoder;
  private final BytesVector keys = new BytesVector();
  private final BytesVector values = new BytesVector();
  private @Nullable ShardReader shard;
  private byte @Nullable [] lastKey;
  private KeyRange range = KeyRange.ALL;
  private int chunkRows;
  private int rowsLeft;
  private int bytesLeft;

  PageReader(Execution execution, FragmentPlan plan) {
    this.execution = execution;
    this.table = plan.layout().table();
    this.decoder =
        new FilteredDecoder(
            execution, plan.layout(), plan.storedColumns(), plan.storedConditions());
  }

  /** Says where the next run reads. */
  void seek(ShardReader newShard, PageRequest request) {
    shard = newShard;
    range = request.range();
    lastKey = request.after();
    chunkRows = Math.clamp(request.enough(), 1, FIRST_CHUNK_ROWS);
    rowsLeft = request.small() ? FIRST_CHUNK_ROWS : MAX_PAGE_ROWS;
    bytesLeft = MAX_PAGE_BYTES;
  }

  /** Ends the page, and makes it the shard's last. */
  void finish() {
    stop();
    lastKey = null;
  }

  /** Ends the page after the rows that have been read. */
  void stop() {
    shard = null;
  }

  /** Returns where the next page starts, or null if this one has reached the end. */
  byte @Nullable [] lastKey() {
    return lastKey;
  }

  @Override
  public void open() {}

  @Override
  public Step next() {
    while (shard != null) {
      readChunk(shard);
      Batch rows = decoder.decode(keys, values);
      if (rows.size() > 0) {
        return new Step.Rows(rows);
      }
    }
    return Step.DONE;
  }

  private void readChunk(ShardReader from) {
    keys.clear();
    values.clear();
    int count = from.scan(table, range, lastKey, chunkRows, keys, values);
    int bytes = keys.used + values.used;
    execution.spend(count + bytes / 128);
    rowsLeft -= count;
    bytesLeft -= bytes;
    lastKey = count < chunkRows ? null : keys.bytes(count - 1);
    if (lastKey == null || rowsLeft <= 0 || bytesLeft <= 0) {
      stop();
    }
    chunkRows =
        Math.clamp(
            (long) CHUNK_BYTES * count / (bytes + 1), 1, Math.min(8 * chunkRows, BATCH_ROWS));
  }
}
