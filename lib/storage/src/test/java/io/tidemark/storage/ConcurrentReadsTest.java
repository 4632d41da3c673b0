package io.tidemark.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.storage.node.StoreOpener;
import io.tidemark.types.Stamp;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real threads and files: readers and exports run against writes, rollbacks and compaction. */
class ConcurrentReadsTest {
  private static final int EPOCHS = Integer.getInteger("epochs", 1000);
  private static final int KEYS = 1500;
  private static final int PIN_EVERY = 40;

  private record Committed(Stamp stamp, Model model) {}

  private final AtomicInteger checks = new AtomicInteger();
  private volatile List<Committed> retained = List.of(new Committed(Stamp.ORIGIN, new Model()));
  private volatile boolean done;

  @ParameterizedTest(name = "{0} bytes of memory")
  @ValueSource(longs = {1 << 30, 1 << 19, 1 << 16})
  void readersSeeTheirEpochOrAreToldThatItIsGone(long memoryBytes, @TempDir Path folder)
      throws Exception {
    StoreLimits limits = new StoreLimits(memoryBytes, 16 << 10, 0);
    try (SystemPlatform here = TestNode.realPlatform(folder, "here");
        SystemPlatform there = TestNode.realPlatform(folder, "there");
        Store store = new StoreOpener(here, limits).get();
        Store spare = new StoreOpener(there, limits).get();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      Shard shard = store.create(0);
      List<Future<?>> readers =
          List.of(
              threads.submit(() -> repeat(1, random -> checkAny(shard, random))),
              threads.submit(() -> repeat(2, random -> checkAny(shard, random))),
              threads.submit(() -> repeat(3, random -> copyAndCheck(shard, spare, random))));
      try {
        write(store, shard);
      } finally {
        done = true;
      }
      for (Future<?> reader : readers) {
        reader.get();
      }
    }
    assertThat(checks.get()).isPositive();
  }

  private void write(Store store, Shard shard) {
    RandomGenerator random = new SplittableRandom(0);
    for (long epoch = 1, generation = 1; epoch <= EPOCHS; generation++) {
      Model model = retained.getLast().model().copy();
      model.change(shard.writer(), random, KEYS);
      Stamp stamp = shard.seal(new Stamp(generation, epoch)).stamp();
      if (random.nextInt(5) == 0) {
        shard.rollBackTo(epoch - 1);
        continue;
      }
      CompletableFuture<Void> synced = store.sync();
      if (epoch % PIN_EVERY == 0) {
        synced.join();
      }
      long floor = epoch++ - 3;
      retained =
          Stream.concat(retained.stream(), Stream.of(new Committed(stamp, model)))
              .filter(old -> isKept(old.stamp().epoch(), floor))
              .toList();
      long[] pins = retained.stream().mapToLong(kept -> kept.stamp().epoch()).toArray();
      store.retain(new Retention(stamp, floor, pins, _ -> false));
    }
  }

  private static boolean isKept(long epoch, long floor) {
    return epoch >= floor || (epoch % PIN_EVERY == 0 && epoch >= floor - 4 * PIN_EVERY);
  }

  private void repeat(long seed, Consumer<RandomGenerator> check) {
    RandomGenerator random = new SplittableRandom(seed);
    while (!done) {
      check.accept(random);
    }
  }

  private void copyAndCheck(Shard source, Store spare, RandomGenerator random) {
    Shard target =
        spare.shard(0) == null || random.nextBoolean() ? spare.create(0) : spare.shard(0);
    List<Committed> candidates = retained;
    TestNode.transfer(source, target, candidates.getLast().stamp());
    candidates.forEach(candidate -> check(target, candidate, random));
  }

  private void checkAny(Shard shard, RandomGenerator random) {
    List<Committed> candidates = retained;
    check(shard, candidates.get(random.nextInt(candidates.size())), random);
  }

  private void check(Shard shard, Committed epoch, RandomGenerator random) {
    try {
      ShardReader reader = shard.snapshot(epoch.stamp());
      if (reader != null) {
        epoch.model().check(reader, random, KEYS);
        checks.incrementAndGet();
        return;
      }
    } catch (EpochGone expected) {
      // It must then have been released, as when there is no snapshot.
    }
    assertThat(retained).doesNotContain(epoch);
  }
}
