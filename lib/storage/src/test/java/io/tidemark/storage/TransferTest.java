package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransferTest extends StoreStory {
  private final TestNode other = new TestNode(simulation, "b", ROOMY);
  private final Shard target = other.store.create(0);

  @Test
  void aReplicaThatWasAwayBrieflyGetsOnlyItsMissingDeltas() {
    assertThat(TestNode.transfer(shard(), target, fill())).isGreaterThan(2_000_000);
    Rows.put(shard(), STOCK, "lamp", "5");
    commit();
    Stamp latest = commit();
    settle();

    assertThat(TestNode.transfer(shard(), target, latest)).isLessThan(300);
    assertThat(Rows.scan(target.snapshot(latest), STOCK))
        .isEqualTo(Rows.scan(shard().snapshot(latest), STOCK));
  }

  @Test
  void aNewReplicaGetsThePinnedVersionsAndKeepsThemThroughARestart() {
    Rows.put(shard(), STOCK, "item 1", "old");
    Stamp pin = commit();
    TestNode.transfer(shard(), target, fill(pin.epoch()));
    other.sync();
    other.machine.restart();

    assertThat(Rows.scan(other.store.shard(0).snapshot(pin), STOCK))
        .isEqualTo(Map.of("item 1", "old"));
  }

  @Test
  void anAbandonedImportLeavesNothingBehind() {
    Stamp latest = fill();
    try (Shard.Export export = shard().export(Stamp.ORIGIN, latest);
        Shard.Import receiver = target.beginImport()) {
      receiver.accept(export.next());
      assertThatThrownBy(receiver::finish).isInstanceOf(StorageFailure.class);
    }
    assertThat(target.head()).isEqualTo(Stamp.ORIGIN);
    assertThat(other.machine.disk().usedBytes()).isLessThan(100);
  }

  @Test
  void anImportThatDoesNotFitIsRefusedAndTheStoreGoesOn() {
    Stamp latest = fill();
    other.machine.disk().setCapacity(1_500_000);
    assertThatThrownBy(() -> TestNode.transfer(shard(), target, latest)).isInstanceOf(NoRoom.class);
    assertThat(other.sync()).isTrue();
    assertThat(other.machine.disk().usedBytes()).isLessThan(1000);

    other.machine.disk().setCapacity(Long.MAX_VALUE);
    TestNode.transfer(shard(), target, latest);
    assertThat(target.head()).isEqualTo(latest);
  }

  @Test
  void aLostChunkIsNoticed() {
    Stamp latest = fill();
    try (Shard.Export export = shard().export(Stamp.ORIGIN, latest);
        Shard.Import receiver = target.beginImport()) {
      export.next();
      assertThatThrownBy(() -> receiver.accept(export.next())).isInstanceOf(StorageFailure.class);
    }
  }

  @Test
  void aDamagedSegmentIsNotSentAndIsWrittenAgainFromMemory() {
    Stamp latest = fill();
    node.machine.disk().flipRandomByte(path -> path.endsWith(".segment"));
    assertThatThrownBy(() -> TestNode.transfer(shard(), target, latest))
        .isInstanceOf(StorageFailure.class);

    Stamp next = commit();
    settle();
    TestNode.transfer(shard(), target, next);
    assertThat(Rows.scan(target.snapshot(next), STOCK)).hasSize(25_000);
  }

  /** Writes so much that the rows end up in a segment, and the start of the log is deleted. */
  private Stamp fill(long... pins) {
    for (String letter : List.of("a", "b", "c")) {
      Rows.putAll(shard(), STOCK, Rows.keys(25_000), _ -> letter.repeat(100));
      commit(pins);
      settle();
    }
    return shard().head();
  }
}
