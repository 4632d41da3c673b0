package io.tidemark.storage.table;

import io.tidemark.types.BytesVector;

/**
 * Looks up a batch of keys in passes, first all slots and then all rows, so that their cache misses
 * overlap. The passes leave only hints, so the map may change between one key and the next.
 */
public final class Probes {
  /** Small enough for the rows to stay in the first-level cache, and for readers not to notice. */
  public static final int MAX_KEYS = 128;

  private final RowMap map;
  private final BytesVector keys;
  private final Key key;
  private final int[] hashes;
  private final int[] slots;
  private final long[] rows;
  private int first;

  public Probes(RowMap map, BytesVector keys) {
    int capacity = Math.min(keys.size, MAX_KEYS);
    this.map = map;
    this.keys = keys;
    this.key = map.newKey();
    this.hashes = new int[capacity];
    this.slots = new int[capacity];
    this.rows = new long[capacity];
  }

  /** Prepares as many keys as fit from this one on, and returns the index after the last. */
  public int prepare(int first) {
    this.first = first;
    int count = Math.min(keys.size - first, hashes.length);
    for (int i = 0; i < count; i++) {
      hashes[i] = Key.hash(map.seed, keys.data, keys.starts[first + i], keys.lengths[first + i]);
    }
    HashIndex index = map.index;
    Prefetch.homes(index, hashes, count);
    int hits = 0;
    for (int i = 0; i < count; i++) {
      slots[i] = index.seek(hashes[i]);
      long entry = index.get(slots[i]);
      if (HashIndex.hashOf(entry) == hashes[i]) {
        rows[hits++] = map.heap.address((int) entry);
      }
    }
    Prefetch.rows(rows, hits);
    return first + count;
  }

  /** As {@link RowMap#seek}, for a prepared key, which also becomes {@link #key}. */
  public int seek(int index) {
    key.point(keys.data, keys.starts[index], keys.lengths[index], hashes[index - first]);
    int slot = slots[index - first];
    boolean hit = HashIndex.hashOf(map.index.get(slot)) == key.hash && key.matches(map.row(slot));
    return hit ? slot : map.seek(key);
  }

  public boolean isFor(RowMap other) {
    return map == other;
  }

  public Key key() {
    return key;
  }
}
