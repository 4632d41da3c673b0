package io.tidemark.dataflow.exchange;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlType;
import io.tidemark.types.codec.Field;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.KeyCodec;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the shards of keys, by the hash of their first columns. It belongs to one thread. */
public abstract sealed class Partitioner {
  public static Partitioner byWholeKey(int shardCount) {
    return new Hashed(shardCount, 1, null);
  }

  /** Places whole keys in only a few of the shards, evenly spaced. */
  public static Partitioner overFew(int few, int shardCount) {
    return new Hashed(few, shardCount / few, null);
  }

  /** Places keys by their leading columns, which have these types. */
  public static Partitioner byPrefix(List<SqlType> types, int shardCount) {
    return new Hashed(shardCount, 1, KeyCodec.of(types));
  }

  /** Places keys of these types by their first {@code length} columns. */
  public static Partitioner of(List<SqlType> keyTypes, int length, int shardCount) {
    return length == keyTypes.size()
        ? byWholeKey(shardCount)
        : byPrefix(keyTypes.subList(0, length), shardCount);
  }

  /** Places keys that start with these columns in their bands. */
  public static Partitioner inBands(Distribution.Banded band, List<Field> key, int shardCount) {
    int width = band.width(shardCount);
    // Groups are placed by their whole key, and an index by its first column or its whole row.
    Partitioner places =
        band.shardKeyLength() == 1
            ? byPrefix(List.of(key.getFirst().type()), width)
            : byWholeKey(width);
    return new InBand(toBandStart(band, key, shardCount), places, shardCount);
  }

  /** Gives keys, or their prefixes, the first shard of their band. A band may wrap around. */
  public static Partitioner toBandStart(Distribution.Banded band, List<Field> key, int shardCount) {
    if (band.bandKeyLength() == 0) {
      // Indexes with neighbouring ids get neighbouring bands.
      return new Fixed((int) ((long) band.seed() * band.width(shardCount) % shardCount));
    }
    return byPrefix(key.stream().limit(band.bandKeyLength()).map(Field::type).toList(), shardCount);
  }

  /** Returns the same places counted from another shard, which may wrap around. */
  public Partitioner from(int firstShard, int shardCount) {
    return new InBand(new Fixed(firstShard), this, shardCount);
  }

  /** Returns each key's shard, valid until the next call. The empty key's is the singleton. */
  public abstract int[] shardsOf(BytesVector keys);

  private static final class Hashed extends Partitioner {
    private final int shardCount;
    private final int stride;
    private final @Nullable KeyCodec prefix;
    private int[] shards = {};

    Hashed(int shardCount, int stride, @Nullable KeyCodec prefix) {
      this.shardCount = shardCount;
      this.stride = stride;
      this.prefix = prefix;
    }

    @Override
    public int[] shardsOf(BytesVector keys) {
      shards = Scratch.atLeast(shards, keys.size);
      int[] lengths = keys.lengths;
      if (prefix != null) {
        prefix.measure(keys, shards);
        lengths = shards;
      }
      place(keys.data, keys.starts, lengths, keys.size, shards);
      return shards;
    }

    private void place(byte[] data, int[] starts, int[] lengths, int count, int[] shards) {
      int row = 0;
      // Keys of under two words need no inner loop.
      for (int last = data.length - Hashing.SHORT_BYTES; row < count; row++) {
        int at = starts[row];
        int length = lengths[row];
        if (at > last || length < 1 || length >= Hashing.SHORT_BYTES) {
          break;
        }
        shards[row] = shardOf(Hashing.hashShort(data, at, length));
      }
      for (; row < count; row++) {
        shards[row] =
            lengths[row] == 0
                ? Dataflow.SINGLETON_SHARD
                : shardOf(Hashing.hash(data, starts[row], lengths[row]));
      }
    }

    /** Goes by the high bits, because hash tables within a shard go by the low ones. */
    private int shardOf(long hash) {
      return (int) (((hash >>> Integer.SIZE) * shardCount) >>> Integer.SIZE) * stride;
    }
  }

  private static final class Fixed extends Partitioner {
    private final int shard;
    private int[] shards = {};

    Fixed(int shard) {
      this.shard = shard;
    }

    @Override
    public int[] shardsOf(BytesVector keys) {
      shards = Scratch.atLeast(shards, keys.size);
      Arrays.fill(shards, 0, keys.size, shard);
      return shards;
    }
  }

  private static final class InBand extends Partitioner {
    private final Partitioner starts;
    private final Partitioner places;
    private final int shardCount;

    InBand(Partitioner starts, Partitioner places, int shardCount) {
      this.starts = starts;
      this.places = places;
      this.shardCount = shardCount;
    }

    @Override
    public int[] shardsOf(BytesVector keys) {
      int[] first = starts.shardsOf(keys);
      int[] shards = places.shardsOf(keys);
      for (int row = 0; row < keys.size; row++) {
        int shard = first[row] + shards[row];
        shards[row] = shard < shardCount ? shard : shard - shardCount;
      }
      return shards;
    }
  }
}
