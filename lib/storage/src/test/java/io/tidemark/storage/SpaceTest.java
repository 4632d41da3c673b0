package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpaceTest extends StoreStory {
  private static final int SHARDS = 16;
  private static final List<String> KEYS = Rows.keys(1000);

  private final Random random = new Random(1);
  private long epoch;

  @Test
  void anIdleStoreIsSmall() {
    IntStream.range(0, 256).forEach(node.store::create);
    assertThat(node.store.usage().memoryBytes()).isZero();
    Rows.put(shard(), STOCK, "lamp", "5");
    assertThat(node.store.usage().memoryBytes()).isLessThan(256 << 10);
  }

  @Test
  void filesStayWithinTwiceTheLiveDataAndThriceUnderAPin() {
    IntStream.range(0, SHARDS).forEach(node.store::create);
    churn(20, SHARDS);
    assertThat(churn(100, SHARDS)).isLessThan(2);
    assertThat(churn(150, SHARDS, epoch)).isBetween(2.0, 3.0);
    churn(20, SHARDS);
    assertThat(churn(50, SHARDS)).isLessThan(2);
  }

  @Test
  void aPinThatLastsLeavesMemoryAndIsWrittenOnlyOnce() {
    IntStream.range(0, SHARDS).forEach(node.store::create);
    churn(20, SHARDS);
    long withoutPin = bytesWrittenBy(() -> churn(100, SHARDS));
    Stamp pin = new Stamp(1, epoch);
    String pinned = Rows.get(shard().snapshot(pin), STOCK, KEYS.getFirst());
    churn(100, SHARDS, pin.epoch());
    assertThat(bytesWrittenBy(() -> churn(100, SHARDS, pin.epoch())))
        .isLessThan(withoutPin + withoutPin / 10);
    assertThat(node.store.holdings())
        .filteredOn(held -> held.purpose() == Holding.Purpose.PINNED_VERSIONS)
        .isNotEmpty()
        .allMatch(held -> held.memoryBytes() <= held.diskBytes() / 50);

    node.machine.restart();
    assertThat(Rows.get(shard().snapshot(pin), STOCK, KEYS.getFirst()))
        .isEqualTo(pinned)
        .isNotEqualTo(stockOf(KEYS.getFirst()));
  }

  @Test
  void aShortPinSavesNoVersions() {
    IntStream.range(0, SHARDS).forEach(node.store::create);
    churn(20, SHARDS);
    Stamp pin = new Stamp(1, epoch);
    String pinned = Rows.get(shard().snapshot(pin), STOCK, KEYS.get(500));
    churn(8, SHARDS, pin.epoch());

    assertThat(node.store.usage().pinnedBytes()).isZero();
    assertThat(Rows.get(shard().snapshot(pin), STOCK, KEYS.get(500)))
        .isEqualTo(pinned)
        .isNotEqualTo(stockOf(KEYS.get(500)));
  }

  @Test
  void aReplicaThatGetsNoDeltasDoesNotHoldTheLog() {
    IntStream.range(0, SHARDS).forEach(node.store::create);
    churn(20, SHARDS);
    Shard stuck = node.store.shard(SHARDS - 1);
    Rows.put(stuck, STOCK, "lamp", "not committed");
    Stamp head = stuck.seal(new Stamp(1, ++epoch)).stamp();
    churn(100, SHARDS - 1);
    assertThat(churn(50, SHARDS - 1)).isLessThan(2);

    node.machine.restart();
    assertThat(Rows.get(node.store.shard(SHARDS - 1).snapshot(head), STOCK, "lamp"))
        .isEqualTo("not committed");
  }

  @Test
  void anExportFindsADeltaThatWasLoggedAgainBeforeItsFirstChunk() {
    IntStream.range(0, SHARDS).forEach(node.store::create);
    churn(20, SHARDS);
    Shard stuck = node.store.shard(SHARDS - 1);
    Rows.put(stuck, STOCK, "lamp", "5");
    Stamp head = stuck.seal(new Stamp(1, ++epoch)).stamp();

    try (Shard.Export export = stuck.export(Stamp.ORIGIN, head)) {
      churn(150, SHARDS - 1);
      Shard copy = new TestNode(simulation, "b", ROOMY).store.create(SHARDS - 1);
      TestNode.transfer(export, copy);

      assertThat(Rows.get(copy.snapshot(head), STOCK, "lamp")).isEqualTo("5");
    }
  }

  @Test
  void deletedKeysFreeMemoryAndDisk() {
    fill();
    Rows.putAll(shard(), PRICES, Rows.keys(50_000).subList(10, 50_000), _ -> null);
    commit();
    assertNearlyEmpty();
  }

  @Test
  void droppedTablesFreeMemoryAndDisk() {
    Stamp stamp = fill();
    node.store.retain(
        new Retention(
            stamp,
            stamp.epoch(),
            new long[0],
            table -> table.relation().equals(PRICES.relation())));
    assertNearlyEmpty();
  }

  @Test
  void releasedPinsFreeMemoryAndDisk() {
    Stamp pin = fill();
    Rows.putAll(shard(), PRICES, Rows.keys(50_000), _ -> null);
    commit(pin.epoch());
    settle();
    assertThat(node.store.usage().pinnedBytes()).isGreaterThan(5_000_000);
    commit();
    assertNearlyEmpty();
  }

  private long bytesWrittenBy(Runnable work) {
    long before = node.store.usage().writtenBytes();
    work.run();
    return node.store.usage().writtenBytes() - before;
  }

  private Stamp fill() {
    Rows.putAll(shard(), PRICES, Rows.keys(50_000), _ -> "x".repeat(100));
    Stamp stamp = commit();
    settle();
    assertThat(node.store.usage().memoryBytes()).isGreaterThan(8 << 20);
    return stamp;
  }

  private void assertNearlyEmpty() {
    settle();
    assertThat(node.store.usage().memoryBytes()).isLessThan(2 << 20);
    assertThat(node.machine.disk().usedBytes()).isLessThan(50_000);
  }

  /** Rewrites rows in the first shards, and returns the highest ratio of files to live data. */
  private double churn(int epochs, int shards, long... pins) {
    double worst = 0;
    for (int i = 0; i < epochs; i++) {
      Stamp stamp = new Stamp(1, ++epoch);
      for (int shard = 0; shard < shards; shard++) {
        int from = epoch == 1 ? 0 : (int) (epoch * 20 % KEYS.size());
        List<String> changed = epoch == 1 ? KEYS : KEYS.subList(from, from + 20);
        Rows.putAll(
            node.store.shard(shard),
            STOCK,
            changed,
            _ -> "%020d%020d".formatted(random.nextLong(), random.nextLong()));
        node.store.shard(shard).seal(stamp);
      }
      node.sync();
      node.store.retain(new Retention(stamp, epoch, pins, _ -> false));
      simulation.runFor(Duration.ofMillis(250));
      worst =
          Math.max(
              worst, (double) node.machine.disk().usedBytes() / node.store.usage().liveBytes());
    }
    return worst;
  }
}
