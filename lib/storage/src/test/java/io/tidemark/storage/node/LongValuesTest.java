package io.tidemark.storage.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.storage.Retention;
import io.tidemark.storage.Rows;
import io.tidemark.storage.TestNode;
import io.tidemark.storage.format.Input;
import io.tidemark.storage.format.Output;
import io.tidemark.storage.segment.MergingIterator;
import io.tidemark.storage.segment.RecordReader;
import io.tidemark.storage.shard.Checkpoint;
import io.tidemark.storage.shard.Horizon;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A value of megabytes that keeps changing has a version in each segment. */
class LongValuesTest {
  private static final String LONG = "w".repeat(3 << 20);

  private int heldBlocks;

  /** A segment with a short value and then a long one. */
  private final class OneBlock implements RecordReader.Blocks {
    private final int version;
    private boolean isRead;

    OneBlock(int version) {
      this.version = version;
    }

    private Input read() {
      heldBlocks++;
      Output out = new Output();
      List.of("a", "" + version, "b", version + LONG).forEach(s -> out.bytes(s.getBytes(UTF_8)));
      return out.read();
    }

    @Override
    public @Nullable Input next() {
      Input block = isRead ? null : read();
      isRead = true;
      return block;
    }

    @Override
    public Supplier<Input> release() {
      heldBlocks--;
      return this::read;
    }
  }

  @Test
  void aMergeHoldsOnlyTheVersionThatItTakes() {
    MergingIterator merge = new MergingIterator(Rows.PRICES);
    for (int version = 8; version > 0; version--) {
      merge.add(new RecordReader(new OneBlock(version), 0));
    }
    BytesVector values = new BytesVector();
    while (merge.next()) {
      assertThat(merge.append(Long.MAX_VALUE, new BytesVector(), values)).isTrue();
    }
    assertThat(List.of(values.text(0), values.text(1))).containsExactly("8", 8 + LONG);
    assertThat(heldBlocks).isEqualTo(1);
  }

  @Test
  void theVersionsThatAreNeededOutlastMerges(@TempDir Path folder) {
    Map<Stamp, Map<String, String>> pinned = new HashMap<>();
    try (SystemPlatform platform = TestNode.realPlatform(folder, "here");
        NodeStore store =
            (NodeStore) new StoreOpener(platform, new StoreLimits(1 << 30, 1L << 32, 0)).get()) {
      NodeShard shard = (NodeShard) store.create(0);
      Map<String, String> rows = new HashMap<>();
      for (int epoch = 1; epoch <= 6; epoch++) {
        Map<String, String> changes =
            Map.of(
                "a" + epoch,
                "short",
                "b",
                epoch + LONG,
                "c" + epoch % 2,
                epoch + LONG,
                "d",
                "" + epoch);
        changes.forEach((key, value) -> Rows.put(shard, Rows.PRICES, key, value));
        rows.putAll(changes);
        Stamp stamp = shard.seal(new Stamp(1, epoch)).stamp();
        if (epoch % 2 == 0) {
          pinned.put(stamp, Map.copyOf(rows));
        }
        long[] pins = pinned.keySet().stream().mapToLong(Stamp::epoch).sorted().toArray();
        store.retain(new Retention(stamp, epoch, pins, _ -> false));
        store.sync().join();
        shard.replica.state.collect(new Horizon(epoch, pins), _ -> false);
        checkpoint(store, shard, epoch < 6 ? Checkpoint.Reason.SPILL : Checkpoint.Reason.REWRITE);
        pinned.forEach((pin, seen) ->
            assertThat(Rows.scan(shard.snapshot(pin), Rows.PRICES).equals(seen))
                .as("%s", pin)
                .isTrue());
      }
    }
  }

  private static void checkpoint(NodeStore store, NodeShard shard, Checkpoint.Reason reason) {
    AtomicBoolean done = new AtomicBoolean();
    while (!done.get()) {
      shard.replica.ifUnclaimed(
          () -> store.checkpointer.write(shard.replica, reason, () -> done.set(true)));
    }
  }
}
