package io.tidemark.storage.table;

import io.tidemark.storage.memory.Native;
import io.tidemark.storage.memory.Prefetch;
import io.tidemark.types.BytesVector;

/** Finds the rows of keys that each lie in a map of their own, in passes as {@link Probes} does. */
public final class ScatteredProbes {
  private ScatteredProbes() {}

  /**
   * Returns each key's row or tombstone, or {@link Row#NONE}. The first {@code count} maps are of
   * one table, go with the keys whose indexes are given, and must not change.
   */
  public static long[] find(RowMap[] maps, BytesVector keys, int[] indexes, int count) {
    int[] hashes = new int[count];
    long[] places = new long[count];
    for (int i = 0; i < count; i++) {
      int key = indexes[i];
      hashes[i] = Key.hash(maps[0].seed, keys.data, keys.starts[key], keys.lengths[key]);
    }
    for (int i = 0; i < count; i++) {
      places[i] = maps[i].index.addressOfHome(hashes[i]);
    }
    Prefetch.each(places, 0, count, Long.BYTES);
    for (int i = 0; i < count; i++) {
      places[i] = Native.getLong(HashIndex.seekFrom(places[i], hashes[i]));
    }
    for (int i = 0; i < count; i++) {
      long entry = places[i];
      places[i] =
          HashIndex.hashOf(entry) == hashes[i] ? maps[i].heap.address((int) entry) : Row.VACANT;
    }
    Row.prefetch(places, 0, count);
    for (int i = 0; i < count; i++) {
      int key = indexes[i];
      if (places[i] == Row.VACANT) {
        places[i] = Row.NONE;
      } else if (!Row.hasKey(places[i], keys.data, keys.starts[key], keys.lengths[key])) {
        int slot = maps[i].seek(maps[i].newKey().set(keys, key));
        places[i] = slot < 0 ? Row.NONE : maps[i].row(slot);
      }
    }
    return places;
  }
}
