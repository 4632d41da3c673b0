package io.tidemark.storage.benchmark;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.storage.Retention;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.Store;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.storage.node.StoreOpener;
import io.tidemark.types.BytesVector;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures the files of one store under pins that come two minutes apart and are each held for 11.
 * It runs in simulated time, with a hundredth of {@link StoreBenchmark}'s rows, of 1.5 million
 * events a second and of the memory. Arguments: the number of pins, and the unscaled budget in MB.
 */
public final class PinnedDiskBenchmark {
  private static final int SCALE = 100;
  private static final int EVENTS_PER_SECOND = 1_500_000 / SCALE;
  private static final int FIRST_PIN_SECOND = 60;
  private static final int PIN_GAP_SECONDS = 120;
  private static final int PIN_SECONDS = 660;
  private static final int FILL_EPOCHS = 40;
  private static final int SHARDS = 32;

  private final Simulation simulation = new Simulation(1);
  private final List<Traffic> traffic = Traffic.marketplace(SCALE);
  private final Map<Integer, Long> pinsBySecond = new TreeMap<>();
  private final SimulatedNode machine;
  private Store store;
  private Stamp head = Stamp.ORIGIN;

  private PinnedDiskBenchmark(StoreLimits full) {
    StoreLimits scaled =
        new StoreLimits(
            full.memoryBytes() / SCALE, full.minLogBytes() / SCALE, full.burstLogBytes() / SCALE);
    machine =
        simulation.addNode(
            new NodeId("a"), platform -> store = new StoreOpener(platform, scaled).get());
    machine.start();
    IntStream.range(0, SHARDS).forEach(store::create);
  }

  public static void main(String[] args) {
    new PinnedDiskBenchmark(StoreLimits.of(Long.parseLong(args[1]) * 1_000_000))
        .run(Integer.parseInt(args[0]));
  }

  private void run(int pins) {
    for (int part = 0; part < FILL_EPOCHS; part++) {
      for (Traffic table : traffic) {
        table.drawPart(part, FILL_EPOCHS);
      }
      runEpoch();
    }
    int lastPin = FIRST_PIN_SECOND + (pins - 1) * PIN_GAP_SECONDS;
    double worst = 0;
    System.out.print("most files over live data in each minute:");
    for (int second = 1; second <= lastPin + PIN_SECONDS + PIN_GAP_SECONDS; second++) {
      traffic.forEach(table -> table.drawEvents(EVENTS_PER_SECOND));
      runEpoch();
      pinsBySecond.remove(second - PIN_SECONDS);
      if (second <= lastPin && second % PIN_GAP_SECONDS == FIRST_PIN_SECOND) {
        pinsBySecond.put(second, head.epoch());
      }
      worst = Math.max(worst, (double) machine.disk().usedBytes() / store.usage().liveBytes());
      if (second % 60 == 0) {
        System.out.printf(" %.2f", worst);
        worst = 0;
      }
    }
    System.out.printf("%n%s%n", store.usage());
  }

  private void runEpoch() {
    head = new Stamp(1, head.epoch() + 1);
    BytesVector old = new BytesVector();
    BytesVector values = new BytesVector();
    for (Traffic table : traffic) {
      for (int part = 0; part < Traffic.SHARDS; part++) {
        ShardWriter writer = store.shard(part % SHARDS).writer();
        old.clear();
        writer.get(table.table, table.keys[part], old);
        table.update(old, 1_799_000_000_000_000L + head.epoch() * 1_000_000, values);
        writer.put(table.table, table.keys[part], values);
      }
    }
    IntStream.range(0, SHARDS).forEach(shard -> store.shard(shard).seal(head));
    CompletableFuture<Void> synced = store.sync();
    simulation.runFor(Duration.ofSeconds(1));
    synced.resultNow();
    long[] pins = pinsBySecond.values().stream().mapToLong(Long::longValue).toArray();
    store.retain(new Retention(head, head.epoch(), pins, _ -> false));
  }
}
