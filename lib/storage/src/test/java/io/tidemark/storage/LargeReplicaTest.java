package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that takes so much of its disk that there is no room to write it a second time. */
class LargeReplicaTest extends StoreStory {
  private static final int DISK_BYTES = 6_000_000;
  private static final List<String> KEYS = Rows.keys(3200);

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

  private List<String> load(int rows) {
    node.machine.disk().setCapacity(DISK_BYTES);
    for (List<String> some : Lists.partition(KEYS.subList(0, rows), 32)) {
      rewrite(some);
      step();
    }
    return KEYS.subList(0, rows);
  }

  private void rewrite(List<String> keys) {
    Rows.putAll(shard(), PRICES, keys, _ -> "%05d".formatted(shard().head().epoch()).repeat(200));
  }

  private void step(long... pins) {
    commit(pins);
    simulation.runFor(Duration.ofMillis(250));
  }
}
