package io.tidemark.coordinator.topic;

import io.tidemark.protocol.ToCoordinator.KeyPage;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the keys that an upsert source has from some partitions, on the thread of its
 * {@link KeyComparison}. Each page is of the latest epoch, and any replica in sync can give it.
 */
final class StoredKeys {
  private static final int SHARDS_AT_ONCE = 16;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Asked(int shard, byte @Nullable [] after, long nanos) {}

  private final KeyComparison.Means means;
  private final RandomGenerator random;
  private final KeyComparison comparison;
  private final List<Integer> partitions;
  private final boolean named;
  private final Map<Long, Asked> open = new HashMap<>();
  private int nextShard;

  StoredKeys(
      KeyComparison.Means means,
      KeyComparison comparison,
      List<Integer> partitions,
      boolean named) {
    this.means = means;
    this.comparison = comparison;
    this.partitions = partitions;
    this.named = named;
    random = means.random();
  }

  boolean hasNext() {
    return !open.isEmpty() || nextShard < shardCount();
  }

  private int shardCount() {
    return comparison.latest().placement().shards().size();
  }

  /** Waits for a page of any shard. */
  KeyPage next() {
    while (open.size() < SHARDS_AT_ONCE && nextShard < shardCount()) {
      ask(random.nextLong(), nextShard++, null);
    }
    while (true) {
      KeyPage page = comparison.awaitPage();
      Asked answered = page == null ? null : open.remove(page.id());
      if (page != null && answered != null) {
        if (page.last() != null) {
          ask(random.nextLong(), answered.shard, page.last());
        }
        return page;
      }
      Map.copyOf(open)
          .forEach((id, asked) -> {
            if (means.clock().nanos() - asked.nanos > PATIENCE_NANOS) {
              ask(id, asked.shard, asked.after);
            }
          });
    }
  }

  private void ask(long id, int shard, byte @Nullable [] after) {
    open.put(id, new Asked(shard, after, means.clock().nanos()));
    KeyComparison.Latest latest = comparison.latest();
    List<NodeId> replicas = latest.placement().shards().get(shard).inSync();
    if (!replicas.isEmpty()) {
      means
          .network()
          .send(
              replicas.get(random.nextInt(replicas.size())),
              Channel.WORKER,
              new ToWorker.ListKeys(
                  id, latest.stamp(), shard, comparison.source, partitions, after, named));
    }
  }
}
