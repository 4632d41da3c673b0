package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.BytesVector;
import java.util.Arrays;
import java.util.List;

/** Collects a lane's records for one stage, in one parcel for each shard. */
public final class Outbox {
  /** A burst for one shard should not tie up its memory in every lane for good. */
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private static final byte[] NO_BYTES = {};

  private final int stage;
  private final byte[][] buffers;
  private final int[] used;
  private long pendingBytes;

  public Outbox(int stage, int shardCount) {
    this.stage = stage;
    buffers = new byte[shardCount][];
    Arrays.fill(buffers, NO_BYTES);
    used = new int[shardCount];
  }

  /** Returns the way into a channel, in whichever shard each key belongs. */
  public Destination destination(int channel, Partitioner partitioner) {
    return (keys, values) -> send(channel, keys, values, partitioner.shardsOf(keys));
  }

  private void send(int channel, BytesVector keys, BytesVector values, int[] shards) {
    for (int row = 0; row < keys.size; row++) {
      if (values.isNull(row)) {
        continue;
      }
      int shard = shards[row];
      int at = used[shard];
      byte[] buffer = buffers[shard];
      int room = Records.room(keys, values, row);
      if (room > buffer.length - at) {
        buffer = Scratch.atLeast(buffer, Math.addExact(at, room));
        buffers[shard] = buffer;
      }
      used[shard] = Records.write(buffer, at, channel, keys, values, row);
      pendingBytes += used[shard] - at;
    }
  }

  public long pendingBytes() {
    return pendingBytes;
  }

  /** Moves everything that was sent into parcels. */
  public void drainTo(List<Dataflow.Parcel> parcels) {
    for (int shard = 0; pendingBytes > 0; shard++) {
      if (used[shard] > 0) {
        parcels.add(new Dataflow.Parcel(stage, shard, Arrays.copyOf(buffers[shard], used[shard])));
        pendingBytes -= used[shard];
        used[shard] = 0;
        if (buffers[shard].length > MAX_KEPT_BYTES) {
          buffers[shard] = NO_BYTES;
        }
      }
    }
  }
}
