package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.types.Stamp;
import java.time.Duration;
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

  private void step() {
    commit();
    simulation.runFor(Duration.ofMillis(250));
  }
}
