package io.tidemark.storage.benchmark;

import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.storage.Delta;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.Retention;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableId;
import io.tidemark.storage.TestNode;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures a leader and a replica on real files, with 42 million rows and 625,000 events an epoch.
 * Arguments: an empty folder, the number of epochs, and {@code pin} to hold the first of them. The
 * property {@code shrink} divides the rows.
 */
public final class StoreBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long BUDGET_BYTES = 8L << 30;
  private static final int FILL_EPOCHS = 40;
  private static final int EVENTS = 625_000;
  private static final int FLOOR_LAG = 4;

  private final List<Traffic> traffic = Traffic.marketplace(Integer.getInteger("shrink", 1));

  private final Map<String, Long> nanos = new TreeMap<>();
  private final BytesVector old = new BytesVector();
  private final BytesVector values = new BytesVector();
  private final Store leader;
  private final Store replica;
  private Stamp head = Stamp.ORIGIN;
  private long[] pins = {};
  private long rows;
  private long deltaBytes;

  private StoreBenchmark(Store leader, Store replica) {
    this.leader = leader;
    this.replica = replica;
    IntStream.range(0, Traffic.SHARDS).forEach(leader::create);
    IntStream.range(0, Traffic.SHARDS).forEach(replica::create);
  }

  public static void main(String[] args) {
    try (SystemPlatform one = TestNode.realPlatform(Path.of(args[0]), "leader");
        SystemPlatform other = TestNode.realPlatform(Path.of(args[0]), "replica")) {
      try (Store leader = Stores.open(one, BUDGET_BYTES);
          Store replica = Stores.open(other, BUDGET_BYTES)) {
        StoreBenchmark benchmark = new StoreBenchmark(leader, replica);
        benchmark.fill();
        benchmark.measureWrites(Integer.parseInt(args[1]), args.length > 2);
        benchmark.measureReads();
        benchmark.measureReads();
      }
      long start = System.nanoTime();
      Stores.open(other, BUDGET_BYTES).close();
      System.out.printf("restart: %d ms%n", (System.nanoTime() - start) / 1_000_000);
    }
  }

  private void fill() {
    for (int part = 0; part < FILL_EPOCHS; part++) {
      for (Traffic table : traffic) {
        table.drawPart(part, FILL_EPOCHS);
      }
      runEpoch();
    }
    report("inserts");
  }

  private void measureWrites(int epochs, boolean pin) {
    pins = pin ? new long[] {head.epoch()} : pins;
    long written = replica.usage().writtenBytes();
    long background = backgroundNanos();
    for (int epoch = 0; epoch < epochs; epoch++) {
      traffic.forEach(table -> table.drawEvents(EVENTS));
      runEpoch();
    }
    nanos.put("log and compaction", (backgroundNanos() - background) / 2);
    System.out.printf(
        "%.2f rows an event, %.1f bytes written a row, %s%n",
        (double) rows / epochs / EVENTS,
        (double) (replica.usage().writtenBytes() - written) / rows,
        replica.usage());
    report("updates");
  }

  private void runEpoch() {
    head = new Stamp(1, head.epoch() + 1);
    List<Delta> deltas = IntStream.range(0, Traffic.SHARDS).mapToObj(this::runShard).toList();
    time("replica apply", () -> deltas.forEach(delta -> replica.shard(delta.shard()).apply(delta)));
    deltaBytes += deltas.stream().mapToLong(delta -> delta.changes().length).sum();
    CompletableFuture.allOf(leader.sync(), replica.sync()).join();
    Retention retention = new Retention(head, head.epoch() - FLOOR_LAG, pins, _ -> false);
    leader.retain(retention);
    replica.retain(retention);
  }

  private Delta runShard(int shard) {
    ShardWriter writer = leader.shard(shard).writer();
    for (Traffic table : traffic) {
      BytesVector keys = table.keys[shard];
      old.clear();
      time("leader get", () -> writer.get(table.table, keys, old));
      table.update(old, 1_799_000_000_000_000L + head.epoch() * 250_000, values);
      time("leader put", () -> writer.put(table.table, keys, values));
      rows += keys.size;
    }
    long start = THREADS.getCurrentThreadCpuTime();
    Delta delta = leader.shard(shard).seal(head);
    nanos.merge("leader seal", THREADS.getCurrentThreadCpuTime() - start, Long::sum);
    return delta;
  }

  private void measureReads() {
    Traffic items = traffic.getFirst();
    int[] ranks = IntStream.generate(items::drawRank).limit(2_000_000).toArray();
    BytesVector keys = new BytesVector();
    time(
        "point read",
        () -> {
          for (int rank : ranks) {
            keys.clear();
            values.clear();
            items.addKey(rank, keys);
            replica.shard(Traffic.shardOf(rank)).snapshot(head).get(items.table, keys, values);
          }
        });
    rows = ranks.length;
    report("reads");
    Stamp scanned = new Stamp(1, pins.length > 0 ? pins[0] : head.epoch() - 2);
    time(
        "scan",
        () ->
            IntStream.range(0, Traffic.SHARDS)
                .forEach(shard -> scan(replica.shard(shard).snapshot(scanned), items.table)));
    report("reads");
  }

  private void scan(ShardReader reader, TableId table) {
    BytesVector keys = new BytesVector();
    for (byte[] after = null;
        reader.scan(table, KeyRange.ALL, after, 1024, keys, values) == 1024; ) {
      rows += keys.size;
      after = keys.bytes(keys.size - 1);
      keys.clear();
      values.clear();
    }
    rows += keys.size;
  }

  private void time(String name, Runnable work) {
    long start = THREADS.getCurrentThreadCpuTime();
    work.run();
    nanos.merge(name, THREADS.getCurrentThreadCpuTime() - start, Long::sum);
  }

  private static long backgroundNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().contains("store-"))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
        .sum();
  }

  private void report(String phase) {
    System.out.print(phase + ", per row:");
    nanos.forEach((name, total) -> System.out.printf(" %s %.1f ns,", name, (double) total / rows));
    System.out.printf(" %.1f bytes of delta%n", (double) deltaBytes / rows);
    nanos.clear();
    rows = 0;
    deltaBytes = 0;
  }
}
