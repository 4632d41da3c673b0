package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.types.InvariantViolation;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionsTest extends StoreStory {
  @Test
  void aSnapshotOfAnotherGenerationIsRefused() {
    seal();
    assertThat(shard().snapshot(new Stamp(1, 1))).isNotNull();
    assertThat(shard().snapshot(new Stamp(2, 1))).isNull();
    assertThat(shard().snapshot(new Stamp(1, 2))).isNull();
  }

  @Test
  void aReaderOfACollectedEpochFailsAndOneOfAPinnedEpochGoesOn() {
    Rows.put(shard(), STOCK, "lamp", "5");
    ShardReader pinned = shard().snapshot(commit());
    Rows.put(shard(), STOCK, "lamp", "4");
    ShardReader collected = shard().snapshot(commit(1));
    Rows.put(shard(), STOCK, "lamp", null);
    commit(1);
    settle();

    assertThat(Rows.get(pinned, STOCK, "lamp")).isEqualTo("5");
    assertThatThrownBy(() -> Rows.get(collected, STOCK, "lamp")).isInstanceOf(EpochGone.class);
  }

  @Test
  void aCommitOfAnotherGenerationCollectsNothing() {
    Rows.put(shard(), STOCK, "lamp", "5");
    seal();
    Rows.put(shard(), STOCK, "lamp", "rolled back elsewhere");
    seal();
    node.store.retain(new Retention(new Stamp(2, 2), 2, new long[0], _ -> false));
    settle();

    shard().rollBackTo(1);
    assertThat(stockOf("lamp")).isEqualTo("5");
  }

  @Test
  void aReplicaThatAlwaysTrailsTheCommitsStillCollects() {
    for (int epoch = 1; epoch <= 20; epoch++) {
      node.store.retain(new Retention(new Stamp(1, epoch + 3), epoch + 3, new long[0], _ -> false));
      seal();
    }
    assertThat(shard().snapshot(new Stamp(1, 10))).isNull();
  }

  @Test
  void aCommittedEpochCannotBeRolledBack() {
    commit();
    assertThatThrownBy(() -> shard().rollBackTo(0)).isInstanceOf(InvariantViolation.class);
  }

  @Test
  void aDamagedOrMisplacedDeltaChangesNothing() {
    Shard replica = new TestNode(simulation, "b", ROOMY).store.create(0);
    Rows.put(shard(), STOCK, "lamp", "5");
    Delta first = seal();
    byte[] damaged = first.changes().clone();
    damaged[damaged.length - 2]++;

    assertThatThrownBy(() -> replica.apply(seal())).isInstanceOf(InvariantViolation.class);
    assertThatThrownBy(
            () -> replica.apply(new Delta(0, first.predecessor(), first.stamp(), damaged)))
        .isInstanceOf(StorageFailure.class);
    replica.apply(first);
    assertThat(Rows.scan(replica.snapshot(first.stamp()), STOCK)).isEqualTo(Map.of("lamp", "5"));
  }

  @Test
  void aDeltaHoldsOnlyTheBytesThatChanged() {
    Rows.put(shard(), STOCK, "lamp", "x".repeat(80) + 1);
    seal();
    Rows.put(shard(), STOCK, "lamp", "x".repeat(80) + 1);
    int unchanged = seal().changes().length;
    Rows.put(shard(), STOCK, "lamp", "x".repeat(80) + 2);

    assertThat(unchanged)
        .isEqualTo(seal().changes().length - 22)
        .isEqualTo(seal().changes().length);
  }

  @Test
  void scanOrderDependsOnTheKeysAlone() {
    Shard other = node.store.create(1);
    List<String> kept = Rows.keys(100_000);
    Rows.putAll(shard(), STOCK, kept, _ -> "1");
    Rows.putAll(other, STOCK, Rows.keys(300_000).reversed(), _ -> "1");
    Rows.putAll(other, STOCK, Rows.keys(300_000).subList(kept.size(), 300_000), _ -> null);

    assertThat(List.copyOf(Rows.scan(other.writer(), STOCK).keySet()))
        .isEqualTo(List.copyOf(Rows.scan(shard().writer(), STOCK).keySet()));
  }

  @Test
  void aTableCanBeEmptiedInScanOrderUnderAPin() {
    for (TableId table : List.of(STOCK, PRICES)) {
      Rows.putAll(shard(), table, Rows.keys(50_000), key -> key);
      Stamp pin = commit();
      Map<String, String> rows = Rows.scan(shard().writer(), table);
      Rows.putAll(shard(), table, List.copyOf(rows.keySet()), _ -> null);
      commit(pin.epoch());
      settle();

      assertThat(Rows.scan(shard().writer(), table)).isEmpty();
      assertThat(Rows.scan(shard().snapshot(pin), table)).isEqualTo(rows);
    }
  }

  @Test
  void aRemovedReplicaAnswersNoMore() {
    Rows.put(shard(), STOCK, "lamp", "5");
    ShardReader reader = shard().snapshot(commit());
    node.store.remove(0);
    assertThatThrownBy(() -> Rows.get(reader, STOCK, "lamp")).isInstanceOf(EpochGone.class);
  }
}
