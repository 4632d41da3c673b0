package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.KeyCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the shards of keys, by the hash of their first columns. It belongs to one thread. */
public final class Partitioner {
  private final int shardCount;
  private final int stride;
  private final @Nullable KeyCodec prefix;

  private int[] shards = {};

  private Partitioner(int shardCount, int stride, @Nullable KeyCodec prefix) {
    this.shardCount = shardCount;
    this.stride = stride;
    this.prefix = prefix;
  }

  public static Partitioner byWholeKey(int shardCount) {
    return new Partitioner(shardCount, 1, null);
  }

  /** Places whole keys in only a few of the shards, evenly spaced. */
  public static Partitioner overFew(int few, int shardCount) {
    return new Partitioner(few, shardCount / few, null);
  }

  /** Places keys by their leading columns, which have these types. */
  public static Partitioner byPrefix(List<SqlType> types, int shardCount) {
    return new Partitioner(shardCount, 1, KeyCodec.of(types));
  }

  /** Places keys of these types by their first {@code length} columns. */
  public static Partitioner of(List<SqlType> keyTypes, int length, int shardCount) {
    return length == keyTypes.size()
        ? byWholeKey(shardCount)
        : byPrefix(keyTypes.subList(0, length), shardCount);
  }

  /** Returns each key's shard, valid until the next call. The empty key's is the singleton. */
  public int[] shardsOf(BytesVector keys) {
    shards = Scratch.atLeast(shards, keys.size);
    int[] lengths = keys.lengths;
    if (prefix != null) {
      prefix.measure(keys, shards);
      lengths = shards;
    }
    for (int row = 0; row < keys.size; row++) {
      long hash = Hashing.hash(keys.data, keys.starts[row], lengths[row]);
      // The high bits, because hash tables within a shard go by the low ones.
      int shard = (int) (((hash >>> Integer.SIZE) * shardCount) >>> Integer.SIZE);
      shards[row] = lengths[row] == 0 ? Dataflow.SINGLETON_SHARD : shard * stride;
    }
    return shards;
  }
}
