package io.tidemark.storage.table;

import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an ordered table in key order: sorted leaves off the heap, under one sorted array.
 * Both levels hold the first 16 bytes of their keys, so a search seldom reads a row.
 *
 * <pre>
 * leaf: count: 8 | unused: 8 | entries of (sort word: 8 | sort word: 8 | row: 8)
 * </pre>
 */
final class KeyIndex {
  private static final int LEAF_BYTES = 1024;
  private static final int HEADER_BYTES = 16;
  private static final int ENTRY_BYTES = 24;
  private static final int ROW = 16;
  private static final int LEAF_ENTRIES = (LEAF_BYTES - HEADER_BYTES) / ENTRY_BYTES;
  private static final int BRANCH_WORDS = 3;

  private final Memory memory;

  /** For each leaf, the lowest key that belongs in it. That of the first leaf is not used. */
  private final List<byte[]> bounds = new ArrayList<>();

  /** For each leaf, two sort words of its bound, and its address. */
  private long[] branches = new long[BRANCH_WORDS];

  KeyIndex(Memory memory) {
    this.memory = memory;
    addLeaf(0, new Key(0));
  }

  /** Adds the key, or points it to another row. The row that it had must still be readable. */
  void put(Key key, long row) {
    int branch = branchOf(key);
    long leaf = leaf(branch);
    int at = search(leaf, key);
    if (at >= 0) {
      Native.putLong(entry(leaf, at) + ROW, row);
      return;
    }
    at = ~at;
    if (count(leaf) == LEAF_ENTRIES) {
      // Keys that come in order leave full leaves behind.
      boolean appends = at == LEAF_ENTRIES && branch == bounds.size() - 1;
      int kept = appends ? LEAF_ENTRIES : LEAF_ENTRIES / 2;
      long right = addLeaf(branch + 1, appends ? key : new Key(0).setFrom(rowAt(leaf, kept)));
      Native.move(entry(leaf, kept), entry(right, 0), (long) (LEAF_ENTRIES - kept) * ENTRY_BYTES);
      Native.putLong(leaf, kept);
      Native.putLong(right, LEAF_ENTRIES - kept);
      if (appends || at > kept) {
        leaf = right;
        at -= kept;
      }
    }
    shift(leaf, at, 1);
    Native.putLong(entry(leaf, at), key.sortWord(0));
    Native.putLong(entry(leaf, at) + Long.BYTES, key.sortWord(1));
    Native.putLong(entry(leaf, at) + ROW, row);
  }

  void remove(Key key) {
    int branch = branchOf(key);
    long leaf = leaf(branch);
    shift(leaf, search(leaf, key) + 1, -1);
    if (count(leaf) == 0 && bounds.size() > 1) {
      memory.free(leaf, LEAF_BYTES);
      bounds.remove(branch);
      int at = branch * BRANCH_WORDS;
      System.arraycopy(
          branches, at + BRANCH_WORDS, branches, at, bounds.size() * BRANCH_WORDS - at);
    }
  }

  /** Adds rows to the page, from one key up to but not including another. */
  void collect(Key from, boolean inclusive, @Nullable Key to, Page page) {
    int branch = branchOf(from);
    int found = search(leaf(branch), from);
    int at = found < 0 ? ~found : inclusive ? found : found + 1;
    long high = to == null ? 0 : to.sortWord(0);
    long low = to == null ? 0 : to.sortWord(1);
    for (; branch < bounds.size(); branch++, at = 0) {
      long leaf = leaf(branch);
      for (; at < count(leaf); at++) {
        if ((to != null && compare(to, high, low, entry(leaf, at)) <= 0)
            || !page.add(rowAt(leaf, at))) {
          return;
        }
      }
    }
  }

  long bytes() {
    return (long) bounds.size() * LEAF_BYTES;
  }

  void free() {
    for (int branch = 0; branch < bounds.size(); branch++) {
      memory.free(leaf(branch), LEAF_BYTES);
    }
  }

  private int branchOf(Key key) {
    long high = key.sortWord(0);
    long low = key.sortWord(1);
    int first = 0;
    for (int last = bounds.size() - 1; first < last; ) {
      int middle = (first + last + 1) >>> 1;
      int order =
          compare(high, low, branches[middle * BRANCH_WORDS], branches[middle * BRANCH_WORDS + 1]);
      if ((order != 0 ? order : key.compareTo(bounds.get(middle))) >= 0) {
        first = middle;
      } else {
        last = middle - 1;
      }
    }
    return first;
  }

  /** Returns the key's place in the leaf, or the complement of where it belongs. */
  private static int search(long leaf, Key key) {
    long high = key.sortWord(0);
    long low = key.sortWord(1);
    // Counting has no branch to wait for, so all the leaf's cache lines are fetched at once.
    int first = 0;
    int end = 0;
    for (long entry = entry(leaf, 0), last = entry(leaf, count(leaf));
        entry != last;
        entry += ENTRY_BYTES) {
      long word = Native.getLong(entry);
      first += word < high ? 1 : 0;
      end += word <= high ? 1 : 0;
    }
    while (first < end) {
      int middle = (first + end) >>> 1;
      int order = compare(key, high, low, entry(leaf, middle));
      if (order == 0) {
        return middle;
      } else if (order > 0) {
        first = middle + 1;
      } else {
        end = middle;
      }
    }
    return ~first;
  }

  private static int compare(Key key, long high, long low, long entry) {
    int order = compare(high, low, Native.getLong(entry), Native.getLong(entry + Long.BYTES));
    return order != 0 ? order : key.compareTo(Native.getLong(entry + ROW));
  }

  private static int compare(long high, long low, long otherHigh, long otherLow) {
    return high != otherHigh ? Long.compare(high, otherHigh) : Long.compare(low, otherLow);
  }

  private long addLeaf(int branch, Key bound) {
    int used = bounds.size() * BRANCH_WORDS;
    if (used == branches.length) {
      branches = Arrays.copyOf(branches, used * 2);
    }
    int at = branch * BRANCH_WORDS;
    System.arraycopy(branches, at, branches, at + BRANCH_WORDS, used - at);
    long leaf = memory.allocate(LEAF_BYTES);
    Native.putLong(leaf, 0);
    branches[at] = bound.sortWord(0);
    branches[at + 1] = bound.sortWord(1);
    branches[at + 2] = leaf;
    bounds.add(branch, bound.bytes());
    return leaf;
  }

  private static void shift(long leaf, int from, int by) {
    Native.move(
        entry(leaf, from), entry(leaf, from + by), (long) (count(leaf) - from) * ENTRY_BYTES);
    Native.putLong(leaf, (long) count(leaf) + by);
  }

  private long leaf(int branch) {
    return branches[branch * BRANCH_WORDS + 2];
  }

  private static int count(long leaf) {
    return (int) Native.getLong(leaf);
  }

  private static long entry(long leaf, int index) {
    return leaf + HEADER_BYTES + (long) index * ENTRY_BYTES;
  }

  private static long rowAt(long leaf, int index) {
    return Native.getLong(entry(leaf, index) + ROW);
  }
}
