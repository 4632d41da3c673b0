package io.tidemark.storage;

import static io.tidemark.storage.Rows.PRICES;
import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.NodeId;
import io.tidemark.types.SqlException;
import io.tidemark.types.Stamp;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A serving node's store, which here keeps the stock and not the prices. */
class ServingStoreTest extends StoreStory {
  private static final List<String> KEYS = Rows.keys(25_000);

  private Store serving;

  @Test
  void otherTablesAreNotStoredAndNeverReadAsEmpty() {
    Shard replica = open(1 << 30);
    Rows.put(shard(), STOCK, "lamp", "5");
    Rows.putAll(shard(), PRICES, KEYS, _ -> "9");
    Rows.put(shard(), STOCK, "desk", "2");

    replica.apply(seal());

    ShardReader reader = replica.snapshot(replica.head());
    assertThat(Rows.scan(reader, STOCK)).isEqualTo(Map.of("lamp", "5", "desk", "2"));
    assertThat(serving.usage().logBytes()).isLessThan(1000);
    assertThatThrownBy(() -> Rows.get(reader, PRICES, "item 1")).isInstanceOf(SqlException.class);
    assertThatThrownBy(() -> Rows.scan(reader, PRICES)).isInstanceOf(SqlException.class);
    BitSet scanned = new BitSet();
    serving.directory().addShardsWith(PRICES, replica.head().epoch(), 1, scanned);
    assertThat(scanned.stream()).as("the shards that a scan visits").containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1 << 30, 2 << 20})
  void aHeldEpochOutlastsTheImportOfAWholeReplica(int memoryBytes) {
    Shard replica = open(memoryBytes);
    Stamp held = fill("a");
    serving.retain(holding(held, held));
    TestNode.transfer(shard(), replica, held);
    fill("b");
    fill("c");
    fill("a");
    Rows.put(shard(), STOCK, "item 7", "sold");
    Stamp latest = commit();
    serving.retain(holding(held, latest));

    TestNode.transfer(shard(), replica, latest);
    var _ = serving.sync();
    settle();

    assertThat(replica.horizon().epoch()).isGreaterThan(held.epoch());
    assertThat(Rows.scan(replica.snapshot(held), STOCK).values())
        .hasSameSizeAs(KEYS)
        .containsOnly("a".repeat(100));
    assertThat(Rows.scan(replica.snapshot(latest).changedSince(held.epoch(), false), STOCK))
        .isEqualTo(Map.of("item 7", "sold"));
    serving.retain(new Retention(latest, latest.epoch(), new long[0], _ -> false));
    settle();
    assertThat(replica.snapshot(held)).isNull();
  }

  private Shard open(long memoryBytes) {
    simulation
        .addNode(
            new NodeId("b"),
            platform -> serving = Stores.servingOpener(platform, memoryBytes, STOCK::equals).get())
        .start();
    return serving.create(0);
  }

  @CanIgnoreReturnValue
  private Stamp fill(String letter) {
    Rows.putAll(shard(), STOCK, KEYS, _ -> letter.repeat(100));
    commit();
    Stamp stamp = commit();
    settle();
    return stamp;
  }

  private static Retention holding(Stamp held, Stamp latest) {
    return new Retention(
        latest,
        latest.epoch(),
        new long[] {held.epoch()},
        _ -> false,
        epoch -> epoch == held.epoch());
  }
}
