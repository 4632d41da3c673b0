package io.tidemark.storage.table;

import io.tidemark.storage.memory.Prefetch;
import io.tidemark.types.BytesVector;

/**
 * Fetches the rows of keys that each lie in a map of their own, in passes as {@link Probes} does.
 */
public final class ScatteredProbes {
  private ScatteredProbes() {}

  /** The first {@code count} maps go with the keys whose indexes are given, and must not change. */
  public static void prefetch(RowMap[] maps, BytesVector keys, int[] indexes, int count) {
    int[] hashes = new int[count];
    long[] places = new long[count];
    for (int i = 0; i < count; i++) {
      int key = indexes[i];
      hashes[i] = Key.hash(maps[0].seed, keys.data, keys.starts[key], keys.lengths[key]);
    }
    for (int i = 0; i < count; i++) {
      HashIndex index = maps[i].index;
      places[i] = index.addressOf(index.home(hashes[i]));
    }
    Prefetch.each(places, 0, count, Long.BYTES);
    for (int i = 0; i < count; i++) {
      HashIndex index = maps[i].index;
      places[i] = index.get(index.seek(hashes[i]));
    }
    for (int i = 0; i < count; i++) {
      long entry = places[i];
      places[i] =
          HashIndex.hashOf(entry) == hashes[i] ? maps[i].heap.address((int) entry) : Row.VACANT;
    }
    Row.prefetch(places, 0, count);
  }
}
