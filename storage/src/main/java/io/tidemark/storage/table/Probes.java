package io.tidemark.storage.table;

import io.tidemark.storage.memory.Prefetch;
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
  private final long[] entries;
  private int first;
  private long row;

  public Probes(RowMap map, BytesVector keys) {
    int capacity = Math.min(keys.size, MAX_KEYS);
    this.map = map;
    this.keys = keys;
    this.key = map.newKey();
    this.hashes = new int[capacity];
    this.slots = new int[capacity];
    this.entries = new long[capacity];
    this.rows = new long[capacity];
  }

  /** Prepares as many keys as fit from this one on, and returns the index after the last. */
  public int prepare(int first) {
    this.first = first;
    int count = Math.min(keys.size - first, hashes.length);
    HashIndex index = map.index;
    for (int i = 0; i < count; i++) {
      hashes[i] = Key.hash(map.seed, keys.data, keys.starts[first + i], keys.lengths[first + i]);
      rows[i] = index.addressOf(index.home(hashes[i]));
    }
    Prefetch.each(rows, count, HashIndex.USUAL_PROBE_BYTES);
    long nowhere = index.addressOf(0);
    for (int i = 0; i < count; i++) {
      slots[i] = index.seek(hashes[i]);
      entries[i] = index.get(slots[i]);
      rows[i] =
          HashIndex.hashOf(entries[i]) == hashes[i] ? map.heap.address((int) entries[i]) : nowhere;
    }
    Prefetch.each(rows, count, Row.USUAL_BYTES);
    return first + count;
  }

  /** As {@link RowMap#seek}, for a prepared key. It also sets {@link #key} and {@link #row}. */
  public int seek(int index) {
    int i = index - first;
    key.point(keys.data, keys.starts[index], keys.lengths[index], hashes[i]);
    int slot = slots[i];
    long entry = entries[i];
    row = rows[i];
    if (HashIndex.hashOf(entry) != key.hash || map.index.get(slot) != entry || !key.matches(row)) {
      slot = map.seek(key);
      row = slot < 0 ? Row.NONE : map.row(slot);
    }
    return slot;
  }

  public long row() {
    return row;
  }

  public boolean isFor(RowMap other) {
    return map == other;
  }

  public Key key() {
    return key;
  }
}
