package io.tidemark.storage.table;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Prefetch;
import io.tidemark.types.BytesVector;
import java.util.Arrays;

/**
 * Looks up a batch of keys in passes, first all slots and then all rows, so that their cache misses
 * overlap. The passes leave only a hint for each key, so the map may change in between: a cell that
 * still holds the key is its row, since a freed cell holds none.
 */
public final class Probes {
  /** Small enough for the rows to stay in the first-level cache, and for readers not to notice. */
  public static final int MAX_KEYS = 128;

  private final RowMap map;
  private final BytesVector keys;
  private final Key key;

  /** For each key a cell, or on the way there its home in the index. */
  private final long[] hints;

  private final int[] hashes;
  private int[] hintedStarts = {};
  private int hinted;
  private int searchedSlot;

  public Probes(RowMap map, BytesVector keys) {
    this.map = map;
    this.keys = keys;
    this.key = map.newKey();
    this.hints = new long[keys.size];
    this.hashes = new int[Math.min(keys.size, MAX_KEYS)];
  }

  /** Prepares as many keys as fit from this one on, and returns the index after the last. */
  public int prepare(int first) {
    int end = Math.min(keys.size, first + MAX_KEYS);
    if (end > hinted) {
      Arrays.fill(hints, hinted, Math.max(hinted, first), Row.VACANT);
      findHomes(first, end);
      Prefetch.each(hints, first, end, HashIndex.USUAL_PROBE_BYTES);
      findCells(first, end);
      hinted = end;
    }
    if (end - first > 1) {
      Row.prefetch(hints, first, end);
    }
    return end;
  }

  /** Returns a prepared key's row or tombstone, or {@link Row#NONE}. */
  public long find(int index) {
    long hint = hints[index];
    if (Row.hasKey(hint, keys.data, keys.starts[index], keys.lengths[index])) {
      return hint;
    }
    return search(index);
  }

  /** Returns the key for which {@link #find} has just returned no row. */
  public Key missedKey() {
    return key;
  }

  /** Returns what {@link RowMap#add} needs for that key. */
  public int missedSlot() {
    return searchedSlot;
  }

  /** As {@link #find}, for a key since whose first {@link #prepare} the map has not changed. */
  public long findUnchanged(int index) {
    return hints[index] == Row.VACANT ? Row.NONE : find(index);
  }

  /**
   * Appends the values of prepared keys, for as long as their hints are short rows of versions
   * before the mark. Returns the index of the first other key.
   */
  public int addShortValues(int from, int to, long mark, BytesVector values) {
    values.reserveBytes((to - from) * Row.MAX_SHORT_VALUE + NativeWords.LOAD_SLACK_BYTES);
    int at = values.used;
    int shift = values.size - from;
    int i = from;
    for (; i < to; i++) {
      long row = hints[i];
      long header = Row.header(row);
      int keyLength = keys.lengths[i];
      int length = Row.valueLengthIn(header);
      if (!Row.isShort(keyLength, length)
          || Row.versionIn(header) >= mark
          || !Row.hasShortKey(row, header, keys.data, keys.starts[i], keyLength)) {
        break;
      }
      NativeWords.load(Row.shortValue(row, keyLength), length, values.data, at);
      values.starts[shift + i] = at;
      values.lengths[shift + i] = length;
      at += length;
    }
    values.used = at;
    values.size = shift + i;
    return i;
  }

  /** Returns for each prepared key a readable cell, which is its row if it holds the key. */
  public long[] hints() {
    return hints;
  }

  public BytesVector keys() {
    return keys;
  }

  /** Returns one of the keys, which is good until the next call. */
  public Key keyAt(int index) {
    return key.set(keys, index);
  }

  public boolean isFor(RowMap other) {
    return map == other;
  }

  /** Notes which key each hint is for, so that {@link #reuse} can tell. */
  public void remember() {
    hintedStarts = Arrays.copyOf(keys.starts, hinted);
  }

  /**
   * Tells whether this can serve the keys, which it can if they are the remembered ones less some.
   */
  @SuppressWarnings("ReferenceEquality")
  public boolean reuse(RowMap other, BytesVector otherKeys) {
    if (map != other || keys != otherKeys) {
      return false;
    }
    int kept = 0;
    for (int i = 0; i < hintedStarts.length && kept < keys.size; i++) {
      hints[kept] = hints[i];
      kept += hintedStarts[i] == keys.starts[kept] ? 1 : 0;
    }
    return kept == keys.size;
  }

  private long search(int index) {
    searchedSlot = map.seek(keyAt(index));
    return searchedSlot < 0 ? Row.NONE : map.row(searchedSlot);
  }

  private void findHomes(int first, int end) {
    HashIndex index = map.index;
    for (int i = first; i < end; i++) {
      int hash = Key.hash(map.seed, keys.data, keys.starts[i], keys.lengths[i]);
      hashes[i - first] = hash;
      hints[i] = index.addressOf(index.home(hash));
    }
  }

  private void findCells(int first, int end) {
    HashIndex index = map.index;
    for (int i = first; i < end; i++) {
      int hash = hashes[i - first];
      long entry = index.get(index.seek(hash));
      hints[i] = HashIndex.hashOf(entry) == hash ? map.heap.address((int) entry) : Row.VACANT;
    }
  }
}
