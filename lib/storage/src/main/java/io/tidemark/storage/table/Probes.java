package io.tidemark.storage.table;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Native;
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

  /** A short key's length and its three words. */
  private static final int WORDS_PER_KEY = 1 + Row.MAX_SHORT_KEY / Long.BYTES;

  private static final long NOT_SHORT = -1;

  private static final int MAX_BORROWED_KEYS = 32 * MAX_KEYS;
  private static final ThreadLocal<Room> ROOM_OF_THREAD =
      ThreadLocal.withInitial(() -> new Room(MAX_BORROWED_KEYS));

  private record Room(long[] hints, int[] hashes, long[] keyWords) {
    Room(int keyCount) {
      int batch = Math.min(keyCount, MAX_KEYS);
      this(new long[keyCount], new int[batch], new long[WORDS_PER_KEY * batch]);
    }
  }

  private final RowMap map;
  private final BytesVector keys;
  private final Key key;

  /** For each key a cell, or on the way there its home in the index. */
  private final long[] hints;

  // Of the keys that were last searched for, each at its index modulo MAX_KEYS.
  private final int[] hashes;
  private final long[] keyWords;

  private int firstHashed;
  private int[] hintedStarts = {};
  private int hinted;
  private int searchedSlot;

  public Probes(RowMap map, BytesVector keys) {
    this(map, keys, new Room(keys.size));
  }

  private Probes(RowMap map, BytesVector keys, Room room) {
    this.map = map;
    this.keys = keys;
    this.key = map.newKey();
    this.hints = room.hints;
    this.hashes = room.hashes;
    this.keyWords = room.keyWords;
  }

  /** Returns probes that last until this thread's next call, and whose arrays are in its cache. */
  public static Probes borrow(RowMap map, BytesVector keys) {
    if (keys.size > MAX_BORROWED_KEYS) {
      return new Probes(map, keys);
    }
    return new Probes(map, keys, ROOM_OF_THREAD.get());
  }

  /** Prepares as many keys as fit from this one on, and returns the index after the last. */
  public int prepare(int first) {
    int end = Math.min(keys.size, first + MAX_KEYS);
    if (end > hinted) {
      Arrays.fill(hints, hinted, Math.max(hinted, first), Row.VACANT);
      if (!hashShort(first, end)) {
        hashOthers(first, end);
      }
      findHomes(first, end);
      Prefetch.each(hints, first, end, HashIndex.USUAL_PROBE_BYTES);
      findCells(first, end);
      firstHashed = first;
      hinted = end;
    }
    if (map.isNearlyAllCompact()) {
      Prefetch.each(hints, first, end, Long.BYTES);
    } else if (end - first > 1) {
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
      NativeWords.loadShort(Row.shortValue(row, keyLength), length, values.data, at);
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

  /** Returns what {@link #holds} needs, for probes that have not been reused. */
  public long[] keyWords() {
    return keyWords;
  }

  /** Tells whether one of the last prepared keys is short, and a cell holds it. */
  public static boolean holds(long cell, long header, long[] keyWords, int index) {
    int at = placeOf(index) * WORDS_PER_KEY;
    long length = keyWords[at];
    long key = cell + Row.HEADER_BYTES;
    long difference = (Row.keyLengthIn(header) ^ length) | (Native.getLong(key) ^ keyWords[at + 1]);
    if (length > Long.BYTES) {
      difference |= Native.getLong(key + 8) ^ keyWords[at + 2];
      difference |= (Native.getLong(key + 16) ^ keyWords[at + 3]) & ((16 - length) >> 63);
    }
    return difference == 0;
  }

  private static int placeOf(int index) {
    return index & (MAX_KEYS - 1);
  }

  public BytesVector keys() {
    return keys;
  }

  /** Returns one of the keys, which is good until the next call. */
  public Key keyAt(int index) {
    return index >= firstHashed && index < hinted
        ? key.set(keys.data, keys.starts[index], keys.lengths[index], hashes[placeOf(index)])
        : key.set(keys, index);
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
    firstHashed = hinted;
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

  /** Takes the words and hashes of the short keys, and returns whether all are. */
  private boolean hashShort(int first, int end) {
    byte[] data = keys.data;
    int[] starts = keys.starts;
    int[] lengths = keys.lengths;
    long[] words = keyWords;
    int[] hashes = this.hashes;
    long seed = map.seed;
    boolean allShort = true;
    for (int i = first; i < end; i++) {
      int length = lengths[i];
      int at = placeOf(i) * WORDS_PER_KEY;
      if (length == 0 || length > Row.MAX_SHORT_KEY) {
        words[at] = NOT_SHORT;
        allShort = false;
        continue;
      }
      words[at] = length;
      long state = Key.begin(seed, length);
      int start = starts[i];
      long word = NativeWords.read(data, start, length);
      words[at + 1] = word;
      if (length > 8) {
        state = Key.mix(state, word);
        word = NativeWords.read(data, start + 8, length - 8);
        words[at + 2] = word;
        if (length > 16) {
          state = Key.mix(state, word);
          word = NativeWords.read(data, start + 16, length - 16);
          words[at + 3] = word;
        }
      }
      hashes[placeOf(i)] = Key.finish(Key.mix(state, word));
    }
    return allShort;
  }

  private void hashOthers(int first, int end) {
    for (int i = first; i < end; i++) {
      if (keyWords[placeOf(i) * WORDS_PER_KEY] == NOT_SHORT) {
        hashes[placeOf(i)] = Key.hash(map.seed, keys.data, keys.starts[i], keys.lengths[i]);
      }
    }
  }

  private void findHomes(int first, int end) {
    HashIndex index = map.index;
    long[] hints = this.hints;
    int[] hashes = this.hashes;
    for (int i = first; i < end; i++) {
      hints[i] = index.addressOf(index.home(hashes[placeOf(i)]));
    }
  }

  private void findCells(int first, int end) {
    long[] hints = this.hints;
    int[] hashes = this.hashes;
    RowHeap heap = map.heap;
    for (int i = first; i < end; i++) {
      int hash = hashes[placeOf(i)];
      long entry = Native.getLong(HashIndex.seekFrom(hints[i], hash));
      hints[i] = HashIndex.hashOf(entry) == hash ? entry : HashIndex.EMPTY;
    }
    heap.resolve(hints, first, end);
  }
}
