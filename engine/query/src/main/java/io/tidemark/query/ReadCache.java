package io.tidemark.query;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Small results and small tables that a node's queries share. Each entry names the epoch whose rows
 * it was made from, and is given only to those who ask for that very epoch, so nothing is ever
 * invalidated. Safe from any thread.
 *
 * <p>When half of its room is taken it starts a new generation, and forgets the one before. A cache
 * that favoured often used entries would keep those of past epochs.
 */
public final class ReadCache {
  private static final int BYTES_PER_ENTRY = 160;

  private final long generationBytes;
  private final AtomicLong addedBytes = new AtomicLong();
  private volatile Map<Object, Entry> young = new ConcurrentHashMap<>();
  private volatile Map<Object, Entry> old = Map.of();

  private record Entry(long epoch, Object value, long bytes) {}

  public ReadCache(long bytes) {
    generationBytes = bytes / 2;
  }

  /** Returns what has been kept under the key for exactly this epoch. */
  public @Nullable Object get(Object key, long epoch) {
    Entry entry = young.get(key);
    if (entry == null) {
      entry = old.get(key);
      if (entry != null && entry.epoch == epoch) {
        put(key, epoch, entry.value, entry.bytes);
      }
    }
    return entry != null && entry.epoch == epoch ? entry.value : null;
  }

  /** Keeps a value, unless the key has one of a later epoch. */
  public void put(Object key, long epoch, Object value, long bytes) {
    Entry added = new Entry(epoch, value, bytes);
    long[] growth = {BYTES_PER_ENTRY + bytes};
    young.merge(
        key,
        added,
        (known, _) -> {
          Entry kept = known.epoch > epoch ? known : added;
          growth[0] = kept.bytes - known.bytes;
          return kept;
        });
    if (addedBytes.addAndGet(growth[0]) > generationBytes) {
      startGeneration();
    }
  }

  private synchronized void startGeneration() {
    if (addedBytes.get() > generationBytes) {
      old = young;
      young = new ConcurrentHashMap<>();
      addedBytes.set(0);
    }
  }
}
