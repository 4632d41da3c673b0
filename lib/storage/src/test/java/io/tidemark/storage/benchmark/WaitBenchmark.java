package io.tidemark.storage.benchmark;

import io.tidemark.runtime.Loop;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.storage.EpochGone;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.NotInMemory;
import io.tidemark.storage.Retention;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.Store;
import io.tidemark.storage.TestNode;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Measures how long point reads wait for locks while more lanes write and more threads scan than
 * there are cores. Start it with {@code taskset} on two. Argument: an empty folder.
 */
public final class WaitBenchmark {
  private static final int LANES = 6;
  private static final int SCANNERS = 2;
  private static final int RANKS = 20_000;
  private static final int KEYS_PER_EPOCH = 2000;
  private static final int READS = 30_000;
  private static final long READ_GAP_NANOS = 100_000;

  private final Store store;
  private final AtomicLong longestPutNanos = new AtomicLong();
  private volatile Stamp committed = Stamp.ORIGIN;
  private volatile boolean done;

  private WaitBenchmark(Store store) {
    this.store = store;
    IntStream.range(0, Counters.SHARDS).forEach(store::create);
  }

  public static void main(String[] args) {
    try (SystemPlatform platform = TestNode.realPlatform(Path.of(args[0]), "node");
        Store store = Stores.open(platform, 8L << 30)) {
      WaitBenchmark benchmark = new WaitBenchmark(store);
      List<Loop> lanes =
          IntStream.range(0, LANES).mapToObj(i -> platform.newLaneLoop("lane-" + i)).toList();
      List<CompletableFuture<Void>> load = new ArrayList<>();
      load.add(
          CompletableFuture.runAsync(() -> benchmark.write(lanes), platform.newLoop("epochs")));
      for (int i = 0; i < SCANNERS; i++) {
        load.add(CompletableFuture.runAsync(benchmark::scan, platform.newBulkLoop("scan-" + i)));
      }
      benchmark.read("warm-up", UnaryOperator.identity());
      benchmark.read("plain", UnaryOperator.identity());
      benchmark.read("inMemory", ShardReader::inMemory);
      benchmark.done = true;
      load.forEach(CompletableFuture::join);
    }
  }

  private void write(List<Loop> lanes) {
    while (!done) {
      Stamp stamp = new Stamp(1, committed.epoch() + 1);
      AtomicInteger next = new AtomicInteger();
      Runnable lane =
          () -> {
            for (int shard = next.getAndIncrement();
                shard < Counters.SHARDS;
                shard = next.getAndIncrement()) {
              change(shard, stamp);
            }
          };
      lanes.stream()
          .map(loop -> CompletableFuture.runAsync(lane, loop))
          .toList()
          .forEach(CompletableFuture::join);
      var _ = store.sync();
      committed = stamp;
      store.retain(new Retention(stamp, stamp.epoch() - 8, new long[0], _ -> false));
    }
  }

  private void change(int shard, Stamp stamp) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    ThreadLocalRandom.current()
        .longs(KEYS_PER_EPOCH, 0, RANKS)
        .forEach(rank -> Counters.addKey(shard, rank, keys));
    byte[] value = ByteBuffer.allocate(24).putLong(stamp.epoch()).array();
    IntStream.range(0, keys.size).forEach(_ -> values.add(value));
    long start = System.nanoTime();
    store.shard(shard).writer().put(Counters.TABLE, keys, values);
    longestPutNanos.accumulateAndGet(System.nanoTime() - start, Math::max);
    store.shard(shard).seal(stamp);
  }

  private void scan() {
    for (int shard = 0; !done; shard = (shard + 1) % Counters.SHARDS) {
      try {
        store
            .shard(shard)
            .snapshot(committed)
            .scan(Counters.TABLE, KeyRange.ALL, null, RANKS, new BytesVector(), new BytesVector());
      } catch (EpochGone _) {
        // A starved scan may outlive its epoch.
      }
    }
  }

  /** A thread that serves many connections delays all of them for as long as one read takes. */
  private void read(String kind, UnaryOperator<ShardReader> variant) {
    RandomGenerator random = ThreadLocalRandom.current();
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    long[] nanos = new long[READS];
    int refused = 0;
    long began = System.nanoTime();
    longestPutNanos.set(0);
    for (int i = 0; i < READS; i++) {
      LockSupport.parkNanos(READ_GAP_NANOS);
      int shard = random.nextInt(Counters.SHARDS);
      keys.clear();
      values.clear();
      Counters.addKey(shard, random.nextLong(RANKS), keys);
      long start = System.nanoTime();
      try {
        variant.apply(store.shard(shard).snapshot(committed)).get(Counters.TABLE, keys, values);
      } catch (NotInMemory _) {
        refused++;
      }
      nanos[i] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%s: p99 %d us, p99.9 %d us, worst %d us; stuck for %.1f%% of the time; %.2f%% refused; longest put %d ms%n",
        kind,
        nanos[READS * 99 / 100] / 1000,
        nanos[READS * 999 / 1000] / 1000,
        nanos[READS - 1] / 1000,
        100.0
            * Arrays.stream(nanos).filter(wait -> wait > 1_000_000).sum()
            / (System.nanoTime() - began),
        100.0 * refused / READS,
        longestPutNanos.get() / 1_000_000);
  }
}
