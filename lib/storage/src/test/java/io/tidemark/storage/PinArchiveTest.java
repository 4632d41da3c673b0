package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pins on rows that change fast, which get a checkpoint as their archive. */
class PinArchiveTest extends StoreStory {
  private static final List<String> KEYS = Rows.keys(2000);

  PinArchiveTest() {
    super(new StoreLimits(64 << 20, 8 << 20, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void oneFileKeepsThePinsThroughRestartsAndTransfersAndGoesWithThem(int count) {
    Rows.putAll(shard(), Rows.PRICES, Rows.keys(20_000), _ -> valueIn(0));
    List<Stamp> pins = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      pins.add(rewriteAll(pins));
    }
    while (node.machine.disk().paths().stream().noneMatch(path -> path.endsWith(".segment"))) {
      assertThat(node.store.usage().pinnedBytes()).isZero();
      rewriteAll(pins);
    }
    assertThat(node.machine.disk().paths())
        .filteredOn(path -> path.endsWith(".segment"))
        .hasSize(1);

    for (int round = 0; round < 3; round++) {
      node.machine.restart();
      Stamp committed = rewriteAll(pins);
      TestNode other = new TestNode(simulation, "b" + round, ROOMY);
      TestNode.transfer(shard(), other.store.create(0), committed);
      for (Shard copy : List.of(shard(), other.store.shard(0))) {
        for (Stamp pin : pins) {
          assertThat(Rows.get(copy.snapshot(pin), STOCK, KEYS.getLast()))
              .isEqualTo(valueIn(pin.epoch()));
        }
      }
      for (int i = 0; i < 80; i++) {
        rewriteAll(pins);
      }
      assertThat(node.store.holdings())
          .filteredOn(held -> held.purpose() == Holding.Purpose.PINNED_VERSIONS)
          .allMatch(held -> held.memoryBytes() < 20_000);
    }

    rewriteAll(List.of());
    settle();
    assertThat(shard().snapshot(pins.getFirst())).isNull();
    assertThat(node.machine.disk().paths())
        .filteredOn(path -> path.endsWith(".segment"))
        .hasSize(1);
  }

  @Test
  void noEpochOutlivesItsTablesWhileTheHorizonWaitsAtAPin() {
    Rows.putAll(shard(), Rows.PRICES, Rows.keys(20_000), _ -> valueIn(0));
    commit();
    long[] pins = {commit(2).epoch()};
    Rows.put(shard(), STOCK, "item", "12");
    Stamp withStock = commit(pins);

    for (int i = 0; i < 5; i++) {
      Stamp head = seal().stamp();
      node.store.retain(new Retention(head, head.epoch(), pins, STOCK::equals));
    }

    assertThat(shard().snapshot(shard().head()).tables()).containsExactly(Rows.PRICES);
    assertThat(shard().snapshot(withStock)).isNull();
  }

  @Test
  void deletionsThatWereHeldBackAreCollectedOverSeveralEpochs() {
    List<String> keys = Rows.keys(300_000);
    Rows.putAll(shard(), STOCK, keys, _ -> "1");
    commit();
    List<Stamp> deleting = new ArrayList<>();
    for (int first = 0; first < keys.size(); first += 30_000) {
      Rows.putAll(shard(), STOCK, keys.subList(first, first + 30_000), _ -> null);
      deleting.add(seal().stamp());
    }

    commit();
    commit();
    assertThat(shard().snapshot(deleting.getFirst())).isNull();
    assertThat(shard().snapshot(deleting.getLast())).isNotNull();
    deleting.forEach(_ -> commit());
    assertThat(shard().snapshot(deleting.getLast())).isNull();
  }

  private Stamp rewriteAll(List<Stamp> pins) {
    String value = valueIn(shard().head().epoch() + 1);
    Rows.putAll(shard(), STOCK, KEYS, _ -> value);
    Stamp stamp = commit(pins.stream().mapToLong(Stamp::epoch).toArray());
    simulation.runFor(Duration.ofMillis(100));
    return stamp;
  }

  private static String valueIn(long epoch) {
    return "%08d".formatted(epoch).repeat(6);
  }
}
