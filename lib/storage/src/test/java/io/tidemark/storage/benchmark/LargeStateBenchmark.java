package io.tidemark.storage.benchmark;

import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.storage.NotInMemory;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.Store;
import io.tidemark.storage.TestNode;
import io.tidemark.storage.Usage;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.BytesVector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Measures a leader and a replica whose state outgrows their memory. Arguments: an empty folder,
 * millions of rows, each store's budget in MB, and millions of each kind of update. The common
 * fork-join pool runs the shards.
 */
public final class LargeStateBenchmark {
  private static final int KEYS_PER_SHARD = 1000;
  private static final int POINT_READS = 20_000;
  private static final double SKEW = 0.99;

  private final long ranks;
  private final Store leader;
  private final Store replica;
  private final Counters counters;
  private final AtomicLong peakMemory = new AtomicLong();
  private final AtomicLong peakFiles = new AtomicLong();
  private volatile double peakPressure;

  private LargeStateBenchmark(long rows, Store leader, Store replica) {
    this.ranks = rows / Counters.SHARDS;
    this.leader = leader;
    this.replica = replica;
    this.counters = new Counters(leader, replica);
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    Path folder = Path.of(args[0]);
    long budget = Long.parseLong(args[2]) * 1_000_000;
    try (SystemPlatform one = TestNode.realPlatform(folder, "leader");
        SystemPlatform other = TestNode.realPlatform(folder, "replica")) {
      LargeStateBenchmark benchmark;
      try (Store leader = Stores.open(one, budget);
          Store replica = Stores.open(other, budget)) {
        benchmark = new LargeStateBenchmark(Long.parseLong(args[1]) * 1_000_000, leader, replica);
        one.newLoop("watch").repeat(Duration.ofMillis(5), benchmark::watch);
        benchmark.write(Long.parseLong(args[3]) * 1_000_000 / Counters.SHARDS);
        replica.holdings().forEach(System.out::println);
        benchmark.scan("the leader", leader);
        benchmark.readPoints("from cached files");
        dropFromCache(folder.resolve("replica"));
        benchmark.readPoints("from the disk");
        dropFromCache(folder.resolve("leader"));
        benchmark.updateUniformly("updates from the disk", KEYS_PER_SHARD / 2);
      }
      long start = System.nanoTime();
      try (Store replica = Stores.open(other, budget)) {
        System.out.printf(
            "restart: %.1f s, %d MB of memory%n",
            secondsSince(start), replica.usage().memoryBytes() / 1_000_000);
        benchmark.scan("the restarted replica", replica);
      }
    }
  }

  private void write(long updates) {
    measure("inserts", ranks, LongStream::range);
    measure(
        "skewed updates",
        updates,
        (from, to) -> LongStream.generate(this::drawSkewed).limit(to - from));
    updateUniformly("uniform updates", updates);
  }

  private void updateUniformly(String phase, long updates) {
    measure(phase, updates, (from, to) -> ThreadLocalRandom.current().longs(to - from, 0, ranks));
  }

  private long drawSkewed() {
    double power = 1 - SKEW;
    double draw = ThreadLocalRandom.current().nextDouble();
    return (long) Math.pow((Math.pow((double) ranks, power) - 1) * draw + 1, 1 / power) - 1;
  }

  /** Runs so many events in each shard. Epochs shrink under pressure, as a worker has them do. */
  private void measure(String phase, long events, BiFunction<Long, Long, LongStream> keys) {
    long written = replica.usage().writtenBytes();
    long start = System.nanoTime();
    long cpu = cpuNanos();
    long rows = 0;
    for (long done = 0; done < events; ) {
      double pressure = Math.max(leader.usage().pressure(), replica.usage().pressure());
      long from = done;
      long to = Math.min(events, from + 1 + (long) (KEYS_PER_SHARD * Math.max(0, 1 - pressure)));
      rows += counters.runEpoch(() -> keys.apply(from, to));
      done = to;
    }
    Usage usage = replica.usage();
    System.out.printf(
        "%s: %.2f million rows/s; for each row %d ns of CPU in all, leader %d ns, replica %d ns, %d bytes written;"
            + " peaks of %d MB of memory, %.2f pressure, %d MB of files; %d MB live%n",
        phase,
        rows / secondsSince(start) / 1e6,
        (cpuNanos() - cpu) / rows,
        counters.leaderNanos.getAndSet(0) / rows,
        counters.replicaNanos.getAndSet(0) / rows,
        (usage.writtenBytes() - written) / rows,
        peakMemory.getAndSet(0) / 1_000_000,
        peakPressure,
        peakFiles.getAndSet(0) / 1_000_000,
        usage.liveBytes() / 1_000_000);
    peakPressure = 0;
  }

  private void watch() {
    for (Usage usage : List.of(leader.usage(), replica.usage())) {
      peakMemory.accumulateAndGet(usage.memoryBytes(), Math::max);
      peakFiles.accumulateAndGet(usage.segmentBytes() + usage.logBytes(), Math::max);
      peakPressure = Math.max(peakPressure, usage.pressure());
    }
  }

  private void scan(String name, Store store) {
    long start = System.nanoTime();
    long rows = counters.check(store);
    System.out.printf(
        "%s has exactly the %d rows, scanned in %.1f s%n", name, rows, secondsSince(start));
  }

  private void readPoints(String source) {
    RandomGenerator random = ThreadLocalRandom.current();
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    long[] nanos = new long[POINT_READS];
    int newKeysThatRead = 0;
    for (int i = 0; i < POINT_READS; i++) {
      int shard = random.nextInt(Counters.SHARDS);
      ShardReader reader = replica.shard(shard).snapshot(counters.head);
      keys.clear();
      values.clear();
      Counters.addKey(shard, random.nextLong(ranks), keys);
      long start = System.nanoTime();
      reader.get(Counters.TABLE, keys, values);
      nanos[i] = System.nanoTime() - start;
      keys.clear();
      Counters.addKey(shard, ranks + i, keys);
      try {
        reader.inMemory().get(Counters.TABLE, keys, values);
      } catch (NotInMemory _) {
        newKeysThatRead++;
      }
    }
    Arrays.sort(nanos);
    System.out.printf(
        "point reads %s: p50 %.1f us, p99 %.1f us; %.1f%% of new keys cost a read%n",
        source,
        nanos[POINT_READS / 2] / 1e3,
        nanos[POINT_READS * 99 / 100] / 1e3,
        100.0 * newKeysThatRead / POINT_READS);
  }

  private static void dropFromCache(Path folder) throws IOException, InterruptedException {
    new ProcessBuilder(
            "find",
            folder.toString(),
            "-name",
            "*.segment",
            "-exec",
            "dd",
            "if={}",
            "iflag=nocache",
            "count=0",
            "status=none",
            ";")
        .inheritIO()
        .start()
        .waitFor();
  }

  private static long cpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static double secondsSince(long start) {
    return (System.nanoTime() - start) / 1e9;
  }
}
