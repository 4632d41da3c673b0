package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Stamp;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

/** Queries skip shards and reuse results on the directory's word, so it must miss no change. */
class TableDirectoryTest extends StoreStory {
  private final TestNode other = new TestNode(simulation, "b", ROOMY);

  @Test
  void aTableChangesOnlyInTheEpochsThatWriteIt() {
    Rows.put(shard(), STOCK, "lamp", "5");
    Stamp first = commit();
    assertThat(shardsWith(node, PRICES).isEmpty()).isTrue();
    Rows.put(shard(), PRICES, "lamp", "9");
    commit();
    commit();
    assertThat(node.store.directory().lastChange(STOCK)).isEqualTo(first.epoch());

    Rows.put(shard(), STOCK, "lamp", null);
    Stamp deleted = commit();
    assertThat(node.store.directory().lastChange(STOCK)).isEqualTo(deleted.epoch());
    assertThat(shardsWith(node, PRICES).stream()).containsExactly(0);
  }

  @Test
  void aReplicaNotesTheDeltasThatItApplies() {
    Shard replica = other.store.create(0);
    for (int epoch = 1; epoch <= 2; epoch++) {
      Rows.put(shard(), STOCK, "lamp", "" + epoch);
      replica.apply(seal());
    }
    replica.apply(seal());
    assertThat(other.store.directory().lastChange(STOCK)).isEqualTo(2);
    assertThat(shardsWith(other, STOCK).stream()).containsExactly(0);
  }

  @Test
  void replicasThatComeWholeAreListedAfterATransferAndAfterARestart() {
    Rows.putAll(shard(), STOCK, Rows.keys(25_000), key -> key.repeat(10));
    Stamp filled = commit();
    commit();
    settle();
    TestNode.transfer(shard(), other.store.create(0), commit());
    for (int life = 0; life < 2; life++) {
      assertThat(shardsWith(other, STOCK).stream()).containsExactly(0);
      assertThat(other.store.directory().lastChange(STOCK)).isGreaterThanOrEqualTo(filled.epoch());
      other.sync();
      other.machine.restart();
    }
  }

  private static BitSet shardsWith(TestNode node, TableId table) {
    BitSet shards = new BitSet();
    node.store.directory().addShardsWith(table, node.store.shard(0).head().epoch(), 4, shards);
    return shards;
  }
}
