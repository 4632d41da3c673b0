package io.tidemark.storage.benchmark;

import io.tidemark.storage.Delta;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.Retention;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import io.tidemark.types.codec.Varints;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A table of counters by number, led by one store and copied to another, and the sums that prove
 * its contents exact.
 */
final class Counters {
  static final int SHARDS = 256;
  static final TableId TABLE = new TableId(new RelationId(1), 0, false);

  private static final int VALUE_BYTES = 21;
  private static final int PAGE_ROWS = 4096;
  private static final int FLOOR_LAG = 4;

  private final Store leader;
  private final Store replica;
  private final AtomicLong checksum = new AtomicLong();
  private final AtomicLong rows = new AtomicLong();
  final AtomicLong leaderNanos = new AtomicLong();
  final AtomicLong replicaNanos = new AtomicLong();
  Stamp head = Stamp.ORIGIN;

  Counters(Store leader, Store replica) {
    this.leader = leader;
    this.replica = replica;
    IntStream.range(0, SHARDS).forEach(leader::create);
    IntStream.range(0, SHARDS).forEach(replica::create);
  }

  static void addKey(int shard, long rank, BytesVector keys) {
    keys.reserveBytes(Varints.MAX_BYTES);
    keys.addWritten(Varints.write(keys.data, keys.used, rank * SHARDS + shard) - keys.used);
  }

  /** Commits an epoch that adds one to some counters of each shard, given by their ranks there. */
  long runEpoch(Supplier<LongStream> ranks) {
    head = new Stamp(1, head.epoch() + 1);
    long changed =
        IntStream.range(0, SHARDS).parallel().mapToLong(shard -> change(shard, ranks.get())).sum();
    CompletableFuture.allOf(leader.sync(), replica.sync()).join();
    Retention retention = new Retention(head, head.epoch() - FLOOR_LAG, new long[0], _ -> false);
    leader.retain(retention);
    replica.retain(retention);
    return changed;
  }

  /** Scans a store, and returns how many rows it has if they are exactly right. */
  long check(Store store) {
    AtomicLong found = new AtomicLong();
    long sum =
        IntStream.range(0, SHARDS)
            .parallel()
            .mapToLong(shard -> scan(store.shard(shard).snapshot(head), found))
            .sum();
    if (sum != checksum.get() || found.get() != rows.get()) {
      throw new AssertionError("found %s rows of %s, or wrong counts".formatted(found, rows));
    }
    return found.get();
  }

  private long change(int shard, LongStream ranks) {
    BytesVector keys = new BytesVector();
    BytesVector old = new BytesVector();
    BytesVector values = new BytesVector();
    ranks.sorted().distinct().forEach(rank -> addKey(shard, rank, keys));
    long start = System.nanoTime();
    ShardWriter writer = leader.shard(shard).writer();
    writer.get(TABLE, keys, old);
    ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES);
    long sum = 0;
    long added = 0;
    for (int i = 0; i < keys.size; i++) {
      long weight = weight(keys, i);
      values.add(
          value
              .putInt(0, count(old, i) + 1)
              .putLong(4, weight)
              .putLong(12, head.epoch() * 250_000)
              .array());
      sum += weight;
      added += old.isNull(i) ? 1 : 0;
    }
    writer.put(TABLE, keys, values);
    Delta delta = leader.shard(shard).seal(head);
    long sealed = System.nanoTime();
    replica.shard(shard).apply(delta);
    replicaNanos.addAndGet(System.nanoTime() - sealed);
    leaderNanos.addAndGet(sealed - start);
    checksum.addAndGet(sum);
    rows.addAndGet(added);
    return keys.size;
  }

  private static long scan(ShardReader reader, AtomicLong found) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    long sum = 0;
    for (byte[] after = null; ; after = keys.bytes(PAGE_ROWS - 1)) {
      keys.clear();
      values.clear();
      found.addAndGet(reader.scan(TABLE, KeyRange.ALL, after, PAGE_ROWS, keys, values));
      for (int i = 0; i < keys.size; i++) {
        sum += weight(keys, i) * count(values, i);
      }
      if (keys.size < PAGE_ROWS) {
        return sum;
      }
    }
  }

  private static int count(BytesVector values, int row) {
    return values.isNull(row) ? 0 : ByteBuffer.wrap(values.data).getInt(values.starts[row]);
  }

  private static long weight(BytesVector keys, int row) {
    long mixed = Varints.read(keys.data, keys.starts[row]) * 0x9e3779b97f4a7c15L;
    return mixed ^ (mixed >>> 29);
  }
}
