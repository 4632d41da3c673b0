package io.tidemark.storage.table;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.memory.Prefetch;
import io.tidemark.types.BytesVector;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;

/**
 * Looks up a batch of keys in passes, first all slots and then all rows, so that their cache misses
 * overlap. The passes leave only a hint for each key, so the map may change in between: a cell that
 * still holds the key is its row, since a freed cell holds none.
 */
public final class Probes {
  /** Small enough for the rows to stay in the first-level cache, and for readers not to notice. */
  public static final int MAX_KEYS = 128;

  private static final int[] NO_PLACES = {};
  private static final int MAX_BORROWED_KEYS = 32 * MAX_KEYS;
  private static final ThreadLocal<long[]> HINTS_OF_THREAD =
      ThreadLocal.withInitial(() -> new long[MAX_BORROWED_KEYS]);

  /** A {@link Probe} for each of the keys that the thread has last prepared. */
  private static final ThreadLocal<MemorySegment> PROBES_OF_THREAD =
      ThreadLocal.withInitial(
          () -> Arena.ofAuto().allocate((long) MAX_KEYS * Probe.BYTES, Long.BYTES));

  private final RowMap map;
  private final BytesVector keys;
  private final Key key;

  /** For each key a cell, or on the way there its home in the index. */
  private final long[] hints;

  private long firstProbe;
  private int missing;

  /** See {@link Key#place}. */
  private int[] places = NO_PLACES;

  private int firstHashed;
  private int[] hintedStarts = {};
  private int hinted;
  private int searchedSlot;

  public Probes(RowMap map, BytesVector keys) {
    this(map, keys, new long[keys.size]);
  }

  private Probes(RowMap map, BytesVector keys, long[] hints) {
    this.map = map;
    this.keys = keys;
    this.key = map.newKey();
    this.hints = hints;
  }

  /** Returns probes that last until this thread's next call, and whose arrays are in its cache. */
  public static Probes borrow(RowMap map, BytesVector keys) {
    if (keys.size > MAX_BORROWED_KEYS) {
      return new Probes(map, keys);
    }
    return new Probes(map, keys, HINTS_OF_THREAD.get());
  }

  /**
   * Prepares as many keys as fit from this one on, and returns the index after the last. They last
   * until this thread prepares others.
   */
  public int prepare(int first) {
    int end = Math.min(keys.size, first + MAX_KEYS);
    if (end > hinted) {
      Arrays.fill(hints, hinted, Math.max(hinted, first), Row.VACANT);
      firstProbe = PROBES_OF_THREAD.get().address();
      firstHashed = first;
      for (int i = hashShort(first, end); i < end; i = hashShort(i + 1, end)) {
        hashAny(i);
      }
      Prefetch.each(hints, first, end, Long.BYTES);
      findLines(first, end);
      findCells(first, end);
      hinted = end;
    }
    if (map.isNearlyAllCompact()) {
      Prefetch.each(hints, first, end, Long.BYTES);
    } else if (end - first > 1) {
      Row.prefetch(hints, first, end);
    }
    return end;
  }

  /** Fetches what else changes if the prepared keys that have no value come or go. */
  public void prefetchForChange(int first, int end) {
    map.heap.prefetch(missing);
    KeyIndex order = map.order;
    if (order == null || end - first == 1) {
      return;
    }
    LeafSearch search = LeafSearch.begin();
    for (int i = first; i < end; i++) {
      // A long key's row seldom changes other than by going, which moves it to a smaller cell.
      if (hints[i] == Row.VACANT
          || Row.isDeleted(hints[i])
          || keys.lengths[i] > Row.MAX_SHORT_KEY) {
        search.add(i, key.set(keys.data, keys.starts[i], keys.lengths[i], 0));
      }
    }
    if (search.size() > 0) {
      places = places.length > 0 ? places : new int[keys.size];
      search.run(order, places);
    }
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

  /**
   * Returns the {@link Probe} of a prepared key, or the end of the last. They must not have been
   * reused.
   */
  public long probe(int index) {
    return firstProbe + (long) (index - firstHashed) * Probe.BYTES;
  }

  public BytesVector keys() {
    return keys;
  }

  /** Returns one of the keys, which is good until the next call. */
  public Key keyAt(int index) {
    if (index >= firstHashed && index < hinted) {
      key.set(keys.data, keys.starts[index], keys.lengths[index], Probe.hash(probe(index)));
    } else {
      key.set(keys, index);
    }
    key.place = index < places.length ? places[index] : 0;
    return key;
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

  /** Takes the words and hashes of keys, up to the first that is not short or ends the array. */
  private int hashShort(int from, int to) {
    byte[] data = keys.data;
    int[] starts = keys.starts;
    int[] lengths = keys.lengths;
    long seed = map.seed;
    HashIndex index = map.index;
    long[] hints = this.hints;
    long lastEnd = data.length - (Long.BYTES - 1L);
    long probe = probe(from);
    int i = from;
    for (; i < to; i++, probe += Probe.BYTES) {
      int length = lengths[i];
      long at = Integer.toUnsignedLong(starts[i]);
      if (length < 1 || length > Row.MAX_SHORT_KEY || at + length > lastEnd) {
        break;
      }
      Native.putInt(probe, length);
      long state = Key.begin(seed, length);
      long place = probe + Probe.WORDS;
      if (length > 8) {
        state = take(state, Native.getLong(data, at), place);
        if (length > 16) {
          state = take(state, Native.getLong(data, at + 8), place + 8);
        }
        at += (length - 1) & -Long.BYTES;
        place += (length - 1) & -Long.BYTES;
      }
      long last = Native.getLong(data, at) & (-1L >>> (-Byte.SIZE * length));
      int hash = Key.finish(take(state, last, place));
      Native.putInt(probe + Probe.HASH, hash);
      hints[i] = index.addressOfHome(hash);
    }
    return i;
  }

  private static long take(long state, long word, long place) {
    Native.putLong(place, word);
    return Key.mix(state, word);
  }

  private void hashAny(int index) {
    long probe = probe(index);
    int length = keys.lengths[index];
    boolean isShort = length > 0 && length <= Row.MAX_SHORT_KEY;
    Native.putInt(probe, isShort ? length : Probe.NOT_SHORT);
    Native.putInt(probe + Probe.HASH, Key.hash(map.seed, keys.data, keys.starts[index], length));
    hints[index] = map.index.addressOfHome(Probe.hash(probe));
    if (isShort) {
      NativeWords.store(keys.data, keys.starts[index], length, probe + Probe.WORDS);
    }
  }

  /** Goes on to the next line for the few keys whose home is full, and fetches that. */
  private void findLines(int first, int end) {
    long[] hints = this.hints;
    long probe = firstProbe;
    long sum = 0;
    for (int i = first; i < end; i++, probe += Probe.BYTES) {
      long line = HashIndex.lineFrom(hints[i], Probe.hash(probe));
      hints[i] = line;
      sum += Native.getLong(line);
    }
    Prefetch.consume(sum);
  }

  private void findCells(int first, int end) {
    long[] hints = this.hints;
    long[] blocks = map.heap.blocks();
    long probe = firstProbe;
    long misses = 0;
    for (int i = first; i < end; i++, probe += Probe.BYTES) {
      int hash = Probe.hash(probe);
      long entry = Native.getLong(HashIndex.seekFrom(hints[i], hash));
      long ifMissing = (hash - HashIndex.hashOf(entry)) >> (Long.SIZE - 1);
      long cell = RowHeap.address(blocks, entry & ~ifMissing);
      cell ^= (cell ^ Row.VACANT) & ifMissing;
      misses -= ifMissing;
      Native.putLong(probe + Probe.CELL, cell);
      hints[i] = cell;
    }
    missing = (int) misses;
  }
}
