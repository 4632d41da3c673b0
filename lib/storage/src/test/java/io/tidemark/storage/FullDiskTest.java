package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** However a disk has filled, the store can still commit a DROP, and that frees it. */
class FullDiskTest extends StoreStory {
  private static final int RESERVE_BYTES = 256 << 10;
  private static final int DISK_BYTES = 8 << 20;

  FullDiskTest() {
    super(new StoreLimits(4 << 20, 64 << 20, 0));
    node.machine.disk().setCapacity(DISK_BYTES);
    node.machine.keepDiskReserve(RESERVE_BYTES);
    node.sync();
    node.machine.restart();
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 100, 700})
  void rowsThatOverrunTheDiskLeaveRoomForCommits(int rowsPerEpoch) {
    Rows.put(shard(), STOCK, "lamp", "5");
    Stamp committed = commit();
    while (grow(rowsPerEpoch)) {
      committed = shard().head();
      node.store.retain(new Retention(committed, committed.epoch(), new long[0], _ -> false));
    }
    node.machine.kill();
    node.machine.start();
    shard().rollBackTo(committed.epoch());
    for (int epoch = 0; epoch < 100; epoch++) {
      Rows.put(shard(), STOCK, "note", epoch % 2 == 0 ? "x".repeat(500) : null);
      commit();
    }

    for (int epoch = 0; epoch < 3; epoch++) {
      Stamp stamp = commit();
      node.store.retain(new Retention(stamp, stamp.epoch(), new long[0], PRICES::equals));
      settle();
    }
    assertThat(node.machine.disk().usedBytes()).isLessThan(DISK_BYTES / 4);
    assertThat(stockOf("lamp")).isEqualTo("5");
  }

  @Test
  void rowsThatOnlyTheLogHoldsAreFreedWithWhatIsLeftOfTheReserve() {
    TestNode small = new TestNode(simulation, "b", ROOMY);
    small.machine.disk().setCapacity(2 * RESERVE_BYTES - 1);
    small.machine.keepDiskReserve(RESERVE_BYTES);
    small.machine.restart();
    Shard shard = small.store.create(0);
    Rows.putAll(shard, PRICES, Rows.keys(200), _ -> "x".repeat(1000));
    shard.seal(new Stamp(1, 1));
    assertThat(small.sync()).isTrue();
    small.machine.disk().setCapacity(small.machine.disk().usedBytes() + RESERVE_BYTES / 8);

    for (int epoch = 2; epoch < 6; epoch++) {
      Stamp stamp = shard.seal(new Stamp(1, epoch)).stamp();
      assertThat(small.sync()).isTrue();
      small.store.retain(new Retention(stamp, epoch, new long[0], PRICES::equals));
      settle();
    }
    assertThat(small.machine.disk().usedBytes()).isLessThan(20_000);
  }

  @Test
  void aStoreThatWasOpenedOnAFullDiskSeesItFreed() {
    TestNode full = new TestNode(simulation, "b", ROOMY);
    full.store.create(0).seal(new Stamp(1, 1));
    assertThat(full.sync()).isTrue();
    full.machine.disk().setCapacity(full.machine.disk().usedBytes());
    full.machine.restart();
    assertThat(full.sync()).isFalse();
    settle();
    assertThat(full.store.freeDiskShare()).isZero();

    full.machine.disk().setCapacity(DISK_BYTES);
    settle();
    assertThat(full.store.freeDiskShare()).isGreaterThan(0.9);
  }

  @Test
  void aDropFreesALogThatIsTooShortToBeTrimmedOtherwise() {
    assertThat(grow(1000)).isTrue();
    node.machine.disk().setCapacity(node.machine.disk().usedBytes());

    for (int epoch = 0; epoch < 4; epoch++) {
      Stamp stamp = commit();
      node.store.retain(new Retention(stamp, stamp.epoch(), new long[0], PRICES::equals));
      settle();
    }
    assertThat(node.store.freeDiskBytes()).isGreaterThan(500_000);
  }

  /** The rows lie only in the log, in a resident replica's segment, or in a spilled one's. */
  @ParameterizedTest
  @CsvSource({"64, 8192", "64, 16", "2, 16"})
  void aDropFreesItsRowsBesideALargerTableOnADiskThatOthersHaveFilled(int memoryMib, int logKib) {
    TestNode full = filledByOthers(memoryMib, logKib);
    for (int epoch = 0; epoch < 6; epoch++) {
      commitOn(full, STOCK::equals);
      settle();
    }

    Usage usage = full.store.usage();
    assertThat(usage.segmentBytes() + usage.logBytes()).isLessThan(3_300_000);
    assertThat(full.store.freeDiskBytes()).isGreaterThan(500_000);
    assertKeepsPrices(full);
  }

  @ParameterizedTest
  @CsvSource({"64, 8192", "64, 16", "2, 16"})
  void commitsNeverUseUpADiskThatOthersHaveFilled(int memoryMib, int logKib) {
    TestNode full = filledByOthers(memoryMib, logKib);
    for (int epoch = 0; epoch < 6000; epoch++) {
      Rows.put(full.store.shard(0), STOCK, "note", epoch % 2 == 0 ? "x".repeat(4000) : null);
      commitOn(full, _ -> false);
      simulation.runFor(Duration.ofMillis(80));
      assertThat(full.store.isReserveLow()).as("low in epoch %d", epoch).isFalse();
    }
    assertKeepsPrices(full);
  }

  /** Returns a node with 3 MB of prices and 1 MB of stock, and not a byte free. */
  private TestNode filledByOthers(int memoryMib, int logKib) {
    TestNode full =
        new TestNode(
            simulation, "b", new StoreLimits((long) memoryMib << 20, (long) logKib << 10, 0));
    full.machine.keepDiskReserve(RESERVE_BYTES);
    full.machine.restart();
    Shard shard = full.store.create(0);
    List<String> keys = Rows.keys(4000);
    for (int from = 0; from < keys.size(); from += 50) {
      Rows.putAll(
          shard,
          from < 3000 ? PRICES : STOCK,
          keys.subList(from, from + 50),
          _ -> "x".repeat(1000));
      commitOn(full, _ -> false);
      settle();
    }
    full.machine.disk().setCapacity(full.machine.disk().usedBytes());
    return full;
  }

  private static void commitOn(TestNode node, Predicate<TableId> isDropped) {
    Shard shard = node.store.shard(0);
    Stamp stamp = shard.seal(new Stamp(1, shard.head().epoch() + 1)).stamp();
    assertThat(node.sync()).isTrue();
    node.store.retain(new Retention(stamp, stamp.epoch(), new long[0], isDropped));
  }

  private static void assertKeepsPrices(TestNode node) {
    node.machine.kill();
    node.machine.start();
    Shard shard = node.store.shard(0);
    for (String key : Rows.keys(4000).subList(0, 3000)) {
      assertThat(Rows.get(shard.snapshot(shard.head()), PRICES, key)).hasSize(1000);
    }
  }

  @Test
  void anEvictionThatDoesNotFitIsPutOff() {
    for (int epoch = 0; epoch < 8; epoch++) {
      assertThat(grow(500)).isTrue();
      Stamp head = shard().head();
      node.store.retain(new Retention(head, head.epoch(), new long[0], _ -> false));
      if (epoch == 3) {
        node.machine.disk().setCapacity(node.machine.disk().usedBytes() + 2_200_000);
      }
    }
    settle();
    commit();
  }

  @Test
  void aStoreOpensOnADiskThatOthersHaveFilled() {
    for (int epoch = 0; epoch < 20; epoch++) {
      assertThat(grow(50)).isTrue();
    }
    node.machine.kill();
    node.machine.disk().setCapacity(node.machine.disk().usedBytes());
    node.machine.start();
    commit();
  }

  /** Seals an epoch of new rows of a kilobyte each, and tells whether it is durable. */
  private boolean grow(int rows) {
    long epoch = shard().head().epoch();
    List<String> keys = IntStream.range(0, rows).mapToObj(row -> epoch + " " + row).toList();
    Rows.putAll(shard(), PRICES, keys, _ -> "x".repeat(1000));
    seal();
    return node.sync();
  }
}
