package io.tidemark.gateway.planning;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The values that were used last, up to a number and a size. The newest may have any size. */
public final class RecentValues<K, V> {
  private record Entry<V>(V value, long bytes) {}

  private final int maxCount;
  private final long maxBytes;
  private final LinkedHashMap<K, Entry<V>> byRecency = new LinkedHashMap<>(16, 0.75f, true);
  private long usedBytes;

  public RecentValues(int maxCount, long maxBytes) {
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  public @Nullable V get(K key) {
    Entry<V> entry = byRecency.get(key);
    return entry == null ? null : entry.value;
  }

  public void put(K key, V value, long bytes) {
    Entry<V> replaced = byRecency.remove(key);
    usedBytes += bytes - (replaced == null ? 0 : replaced.bytes);
    while (!byRecency.isEmpty() && (byRecency.size() >= maxCount || usedBytes > maxBytes)) {
      usedBytes -= byRecency.pollFirstEntry().getValue().bytes;
    }
    byRecency.put(key, new Entry<>(value, bytes));
  }
}
