package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.Stamp;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Epochs that change few of a node's replicas, or none. */
class QuietEpochsTest extends StoreStory {
  private static final int SHARDS = 200;
  private static final int EPOCHS = 30;

  @Test
  void anUnchangedReplicaCostsTheLogAFewBytes() {
    long before = run(-1);

    assertThat(node.store.usage().logBytes() - before).isLessThan(3L * SHARDS * EPOCHS);
  }

  @Test
  void everyEpochIsThereAfterARestartAndAfterATransfer() {
    run(7);
    node.machine.restart();
    TestNode other = new TestNode(simulation, "b", ROOMY);

    for (int shard = 1; shard <= SHARDS; shard++) {
      Shard copy = other.store.create(shard);
      TestNode.transfer(node.store.shard(shard), copy, new Stamp(1, EPOCHS));
      for (int epoch = 1; epoch <= EPOCHS; epoch++) {
        Map<String, String> expected =
            shard % 7 == 0 && shard / 7 <= epoch ? Map.of("lamp", "" + shard / 7) : Map.of();
        assertThat(Rows.scan(node.store.shard(shard).snapshot(new Stamp(1, epoch)), STOCK))
            .isEqualTo(expected);
        assertThat(Rows.scan(copy.snapshot(new Stamp(1, epoch)), STOCK)).isEqualTo(expected);
      }
    }
  }

  /** Changes one shard in each epoch, at this stride, and returns the log's size before. */
  private long run(int stride) {
    for (int shard = 1; shard <= SHARDS; shard++) {
      node.store.create(shard);
    }
    long before = node.store.usage().logBytes();
    for (int epoch = 1; epoch <= EPOCHS; epoch++) {
      for (int shard = 1; shard <= SHARDS; shard++) {
        if (shard == stride * epoch) {
          Rows.put(node.store.shard(shard), STOCK, "lamp", "" + epoch);
        }
        node.store.shard(shard).seal(new Stamp(1, epoch));
      }
      assertThat(node.sync()).isTrue();
    }
    return before;
  }
}
