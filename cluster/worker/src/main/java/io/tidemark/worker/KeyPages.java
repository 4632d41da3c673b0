package io.tidemark.worker;

import io.tidemark.dataflow.upsert.UpsertKeys;
import io.tidemark.protocol.ToCoordinator.KeyPage;
import io.tidemark.protocol.ToWorker;
import io.tidemark.storage.ShardReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Tells the leader which keys an upsert source has in a shard. */
final class KeyPages {
  private KeyPages() {}

  /** Returns null if the shard cannot tell yet. */
  static @Nullable KeyPage of(ToWorker.ListKeys order, ShardReader shard) {
    UpsertKeys keys = new UpsertKeys(order.source(), shard);
    if (keys.areIncomplete()) {
      return null;
    }
    Set<Integer> partitions = Set.copyOf(order.partitions());
    LongStream.Builder prints = LongStream.builder();
    List<KeyPage.NamedKey> names = new ArrayList<>();
    byte[] last =
        keys.list(
            order.after(),
            (print, partition, key) -> {
              if (partitions.contains(partition)) {
                prints.add(print);
                if (order.named()) {
                  names.add(new KeyPage.NamedKey(partition, key.get()));
                }
              }
            });
    return new KeyPage(order.id(), order.source().id(), prints.build().toArray(), names, last);
  }
}
