package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.format.Varint;
import io.tidemark.types.BytesVector;
import io.tidemark.types.HeapGuard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects a lane's records for one stage, and makes of them parcels for the shards.
 *
 * <p>Each batch is sorted by shard and written to the end of one buffer, as a run for each shard. A
 * buffer for each shard would be more streams of writes than a processor prefetches.
 */
public final class Outbox {
  /** More than this moves into parcels at once, so a burst is not held twice. */
  private static final int MAX_BUFFERED_BYTES = Scratch.KEPT_BYTES;

  private final int stage;
  private final int shardCount;
  private final int[] shardEnds;
  private final int[] parcelBytes;
  private int[] sortedRows = {};
  private byte[] buffer = {};
  private int used;
  private int[] runShards = {};
  private int[] runLengths = {};
  private int runCount;
  private final List<Dataflow.Parcel> packed = new ArrayList<>();
  private long packedBytes;

  public Outbox(int stage, int shardCount) {
    this.stage = stage;
    this.shardCount = shardCount;
    shardEnds = new int[shardCount + 1];
    parcelBytes = new int[shardCount];
  }

  /** Returns the way into a channel, in whichever shard each key belongs. */
  public Destination destination(int channel, Partitioner partitioner) {
    return (keys, values) -> send(channel, keys, values, partitioner.shardsOf(keys));
  }

  /**
   * Rows of one width that lie a stride apart, and the bytes that each block of them begins with.
   */
  record Blocks(byte[] layout, int rowBytes, byte[] rows, int stride) {}

  /** Sends each shard's rows as the value of one record, whose key is a number. */
  void sendBlocks(int channel, int number, Blocks blocks, int[] shards, int rowCount) {
    int rowBytes = blocks.rowBytes;
    int overhead =
        Records.MAX_HEADER_BYTES + 2 * Varint.MAX_BYTES + blocks.layout.length + Words.SLACK;
    reserve(rowCount * rowBytes + Math.min(rowCount, shardCount) * overhead);
    int[] cursors = shardEnds;
    Arrays.fill(cursors, 0);
    for (int row = 0; row < rowCount; row++) {
      cursors[shards[row]]++;
    }
    for (int shard = 0; shard < shardCount; shard++) {
      int rows = cursors[shard];
      if (rows > 0) {
        int start = Records.beginOpen(buffer, used, channel, number);
        int at = Varint.write(buffer, start, rows);
        System.arraycopy(blocks.layout, 0, buffer, at, blocks.layout.length);
        cursors[shard] = at + blocks.layout.length;
        // Rows are copied in whole words, which must not reach the next block.
        int end = cursors[shard] + rows * rowBytes + Long.BYTES - 1;
        Records.endOpen(buffer, used, end - start);
        endRun(shard, end);
      }
    }
    deal(blocks, shards, rowCount, cursors);
  }

  private void deal(Blocks blocks, int[] shards, int rowCount, int[] cursors) {
    byte[] rows = blocks.rows;
    byte[] out = buffer;
    int rowBytes = blocks.rowBytes;
    int stride = blocks.stride;
    for (int row = 0, from = 0; rowBytes > 0 && row < rowCount; row++, from += stride) {
      int at = cursors[shards[row]];
      cursors[shards[row]] = at + rowBytes;
      Words.store(out, at, Words.loadWithin(rows, from));
      if (rowBytes > Long.BYTES) {
        Words.store(out, at + Long.BYTES, Words.loadWithin(rows, from + Long.BYTES));
        if (rowBytes > Words.SLACK) {
          for (int done = Words.SLACK; done < rowBytes; done += Long.BYTES) {
            Words.store(out, at + done, Words.loadWithin(rows, from + done));
          }
        }
      }
    }
  }

  private void send(int channel, BytesVector keys, BytesVector values, int[] shards) {
    sortByShard(shards, keys.size);
    reserve(Records.room(keys, values));
    int from = 0;
    for (int shard = 0; from < keys.size; shard++) {
      int at = used;
      for (; from < shardEnds[shard]; from++) {
        int row = sortedRows[from];
        at = values.isNull(row) ? at : Records.write(buffer, at, channel, keys, values, row);
      }
      if (at > used) {
        endRun(shard, at);
      }
    }
  }

  private void reserve(int room) {
    if (used > 0 && room > MAX_BUFFERED_BYTES - used) {
      pack();
    }
    buffer = Scratch.atLeast(buffer, used + room);
    runShards = Scratch.atLeast(runShards, runCount + shardCount);
    runLengths = Scratch.atLeast(runLengths, runCount + shardCount);
  }

  private void endRun(int shard, int end) {
    runShards[runCount] = shard;
    runLengths[runCount++] = end - used;
    parcelBytes[shard] += end - used;
    used = end;
  }

  private void sortByShard(int[] shards, int rowCount) {
    sortedRows = Scratch.atLeast(sortedRows, rowCount);
    Arrays.fill(shardEnds, 0);
    for (int row = 0; row < rowCount; row++) {
      shardEnds[shards[row] + 1]++;
    }
    for (int shard = 1; shard < shardCount; shard++) {
      shardEnds[shard] += shardEnds[shard - 1];
    }
    for (int row = 0; row < rowCount; row++) {
      sortedRows[shardEnds[shards[row]]++] = row;
    }
  }

  /** Returns the way into a channel of every shard. */
  public Destination everywhere(int channel) {
    return (keys, values) -> {
      int[] shards = new int[keys.size];
      for (int shard = 0; shard < shardCount; shard++) {
        Arrays.fill(shards, shard);
        send(channel, keys, values, shards);
      }
    };
  }

  public long pendingBytes() {
    return packedBytes + used;
  }

  /** Moves everything that was sent into parcels. */
  public void drainTo(List<Dataflow.Parcel> parcels) {
    if (used > 0) {
      pack();
    }
    parcels.addAll(packed);
    packed.clear();
    packedBytes = 0;
  }

  private void pack() {
    HeapGuard.admitSent(used);
    byte[][] contents = new byte[shardCount][];
    for (int shard = 0; shard < shardCount; shard++) {
      if (parcelBytes[shard] > 0) {
        contents[shard] = new byte[parcelBytes[shard]];
        packed.add(new Dataflow.Parcel(stage, shard, contents[shard]));
      }
    }
    int at = 0;
    for (int run = 0; run < runCount; run++) {
      int shard = runShards[run];
      int filled = contents[shard].length - parcelBytes[shard];
      System.arraycopy(buffer, at, contents[shard], filled, runLengths[run]);
      parcelBytes[shard] -= runLengths[run];
      at += runLengths[run];
    }
    packedBytes += used;
    used = 0;
    runCount = 0;
    if (buffer.length > 2 * MAX_BUFFERED_BYTES) {
      buffer = new byte[0];
    }
  }
}
