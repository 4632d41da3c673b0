package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that takes so much of its disk that there is no room to write it a second time. */
class LargeReplicaTest extends StoreStory {
  private static final int DISK_BYTES = 6_000_000;
  private static final List<String> MANY_KEYS = Rows.keys(6000);
  private static final List<String> KEYS = MANY_KEYS.subList(0, 3200);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLogIsStillTrimmed(boolean grewOnALargerDisk) {
    if (!grewOnALargerDisk) {
      node.machine.disk().setCapacity(DISK_BYTES);
    }
    for (List<String> some : Lists.partition(KEYS, 32)) {
      Rows.putAll(shard(), PRICES, some, _ -> "x".repeat(1000));
      step();
    }
    if (grewOnALargerDisk) {
      Rows.putAll(shard(), PRICES, KEYS, _ -> "y".repeat(1000));
      step();
      step();
      settle();
      node.machine.disk().setCapacity(DISK_BYTES);
      node.machine.restart();
    }

    for (int round = 0; round < 300; round++) {
      String value = "%04d".formatted(round).repeat(250);
      Rows.putAll(shard(), STOCK, KEYS.subList(0, 100), _ -> value);
      Rows.put(shard(), PRICES, KEYS.get(round), null);
      step();
      assertThat(node.store.freeDiskShare()).isGreaterThan(0.1);
    }

    node.machine.restart();
    assertThat(Rows.scan(shard().snapshot(shard().head()), PRICES)).hasSize(KEYS.size() - 300);
    assertThat(stockOf(KEYS.getFirst())).startsWith("0299");
  }

  @Test
  void aCheckpointNeedsRoomForRowsThatWereDeletedAfterItsEpoch() {
    Rows.putAll(shard(), PRICES, KEYS, _ -> "x".repeat(1000));
    Stamp full = seal().stamp();
    KEYS.forEach(key -> Rows.put(shard(), PRICES, key, null));
    Stamp emptied = seal().stamp();
    assertThat(node.sync()).isTrue();
    node.machine.disk().setCapacity(DISK_BYTES);
    node.store.retain(new Retention(emptied, full.epoch(), new long[0], _ -> false));
    settle();

    for (int round = 0; round < 20; round++) {
      Rows.putAll(shard(), STOCK, KEYS.subList(0, 100), _ -> "y".repeat(100));
      step();
    }
    assertThat(node.store.freeDiskShare()).isGreaterThan(0.8);
  }

  @Test
  void aReplicaOnTwoFifthsOfTheDiskCanBeRewrittenAgainAndAgain() {
    List<String> keys = load(2400);
    for (int round = 0; round < 5; round++) {
      for (List<String> some : Lists.partition(keys, 32)) {
        rewrite(some);
        step();
        assertThat(node.store.freeDiskBytes()).isPositive();
      }
    }
  }

  @Test
  void pinsCannotTakeTheRoomThatItTakesToFreeThem() {
    List<String> keys = load(1200);

    List<Long> pins = new ArrayList<>();
    for (int turn = 0; node.store.freeDiskShare() > 0.05; turn++) {
      if (turn % 12 == 0) {
        pins.add(shard().head().epoch());
      }
      int first = turn % 40 * 30;
      rewrite(keys.subList(first, first + 30));
      step(Longs.toArray(pins));
    }
    for (int turn = 0; turn < 20; turn++) {
      step();
    }
    assertThat(node.store.freeDiskShare()).isGreaterThan(0.5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReplicaOnTwoThirdsOfTheDiskCanBeRewrittenAgainAndAgain(boolean inOrder) {
    List<String> keys = new ArrayList<>(load(4000));
    for (int round = 0; round < 3; round++) {
      Collections.shuffle(keys, simulation.random());
      for (List<String> some :
          Lists.partition(inOrder ? keys.stream().sorted().toList() : keys, 32)) {
        rewrite(some);
        step();
        awaitRoom();
      }
    }
    Map<String, String> rows = Rows.scan(shard().snapshot(shard().head()), PRICES);
    node.machine.restart();
    assertThat(Rows.scan(shard().snapshot(shard().head()), PRICES)).hasSize(4000).isEqualTo(rows);
  }

  @Test
  void aTableThatIsDroppedFromAFullDiskGivesItsSpaceBack() {
    node.machine.disk().setCapacity(DISK_BYTES);
    for (List<String> some : Lists.partition(MANY_KEYS.subList(0, 1500), 32)) {
      Rows.putAll(shard(), STOCK, some, _ -> "x".repeat(1000));
      step();
    }
    int rows = 0;
    for (; node.store.freeDiskShare() > 0.03; rows += 32) {
      rewrite(MANY_KEYS.subList(rows, rows + 32));
      step();
    }

    Stamp dropped = commit();
    node.store.retain(new Retention(dropped, dropped.epoch(), new long[0], STOCK::equals));
    settle();

    assertThat(node.store.freeDiskBytes()).isGreaterThan(1_200_000);
    node.machine.restart();
    assertThat(Rows.scan(shard().snapshot(shard().head()), PRICES)).hasSize(rows);
  }

  @Test
  void deletedRowsLeaveNeitherTheirKeysNorMoreAndMoreFiles() {
    load(3600);
    List<String> queue = Rows.keys(12_000).stream().map(key -> key + "k".repeat(500)).toList();
    List<List<String>> batches = Lists.partition(queue, 64);
    for (int turn = 0; turn < batches.size(); turn++) {
      Rows.putAll(shard(), STOCK, batches.get(turn), _ -> "waiting");
      if (turn >= 20) {
        Rows.putAll(shard(), STOCK, batches.get(turn - 20).subList(1, 64), _ -> null);
      }
      step();
      awaitRoom();
    }
    assertThat(node.machine.disk().paths()).hasSizeLessThan(100);
  }

  @Test
  void rowsThatWereDeletedUnderAPinStartNoMergeThatCannotFit() {
    node.machine.disk().setCapacity(DISK_BYTES);
    List<List<String>> batches =
        Lists.partition(Rows.keys(2200).stream().map(key -> key + "k".repeat(1000)).toList(), 32);
    for (List<String> some : batches) {
      Rows.putAll(shard(), PRICES, some, _ -> "x");
      step();
    }
    Stamp pin = shard().head();
    for (List<String> some : batches) {
      Rows.putAll(shard(), PRICES, some, _ -> null);
      step(pin.epoch());
    }

    long before = node.store.usage().writtenBytes();
    for (int turn = 0; turn < 700; turn++) {
      Rows.put(shard(), STOCK, "a", "b" + turn);
      step(pin.epoch());
    }

    assertThat(node.store.usage().writtenBytes() - before).isLessThan(DISK_BYTES);
    assertThat(Rows.scan(shard().snapshot(pin), PRICES)).hasSize(2200);
    for (int turn = 0; turn < 40; turn++) {
      step();
    }
    assertThat(node.store.freeDiskShare()).isGreaterThan(0.9);
  }

  /** Each power cut comes a little later in the store's work on its files. */
  @Test
  void pinsAndPowerCutsLoseNothingWhileOldVersionsGo() {
    List<String> keys = new ArrayList<>(load(3400));
    Map<String, String> rows = Rows.scan(shard().snapshot(shard().head()), PRICES);
    NavigableMap<Stamp, Map<String, String>> pinned =
        new TreeMap<>(Comparator.comparingLong(Stamp::epoch));
    for (int turn = 0; turn < 240; turn++) {
      Collections.shuffle(keys, simulation.random());
      for (String key : keys.subList(0, 32)) {
        String value =
            simulation.random().nextInt(8) == 0 ? null : "%04d".formatted(turn).repeat(280);
        Rows.put(shard(), PRICES, key, value);
        rows.compute(key, (_, _) -> value);
      }
      long[] pins = pinned.keySet().stream().mapToLong(Stamp::epoch).toArray();
      Stamp head = commit(pins);
      if (turn % 3 == 0) {
        node.machine.crashAtDiskChange(1 + turn / 3);
        settle();
        node.machine.restart();
        node.store.retain(new Retention(head, head.epoch(), pins, _ -> false));
      }
      settle();
      if (turn % 8 == 0) {
        pinned.put(head, Map.copyOf(rows));
        pinned.forEach((pin, seen) -> assertHolds(pin, keys, seen));
      }
      if (pinned.size() > 2) {
        pinned.pollFirstEntry();
      }
    }
    assertThat(node.store.freeDiskBytes()).isPositive();
  }

  private void assertHolds(Stamp epoch, List<String> keys, Map<String, String> rows) {
    ShardReader reader = shard().snapshot(epoch);
    assertThat(Rows.scan(reader, PRICES)).isEqualTo(rows);
    keys.subList(0, 200)
        .forEach(key -> assertThat(Rows.get(reader, PRICES, key)).isEqualTo(rows.get(key)));
  }

  /** Writers wait likewise, since the cluster refuses them. */
  private void awaitRoom() {
    simulation.await("room", Duration.ofSeconds(30), () -> node.store.freeDiskBytes() > 0);
  }

  private List<String> load(int rows) {
    node.machine.disk().setCapacity(DISK_BYTES);
    for (List<String> some : Lists.partition(MANY_KEYS.subList(0, rows), 32)) {
      rewrite(some);
      step();
    }
    return MANY_KEYS.subList(0, rows);
  }

  private void rewrite(List<String> keys) {
    Rows.putAll(shard(), PRICES, keys, _ -> "%05d".formatted(shard().head().epoch()).repeat(200));
  }

  private void step(long... pins) {
    commit(pins);
    simulation.runFor(Duration.ofMillis(250));
  }
}
