package io.tidemark.storage.table;

import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an ordered table in key order: sorted leaves off the heap, under two levels of
 * branches. All levels hold the first 16 bytes of their keys, so a search seldom reads a row.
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

  /** A new leaf shifts the branches of its group. */
  private static final int MAX_GROUP_LEAVES = 512;

  private final Memory memory;

  /** One range for each group. Its targets are not used. */
  private final Branches root = new Branches();

  /** The branches that lead to leaves. None is empty. */
  private final List<Branches> groups = new ArrayList<>();

  private int leaves;

  KeyIndex(Memory memory) {
    this.memory = memory;
    root.add(0, new Key(0), 0);
    groups.add(new Branches());
    addLeaf(0, 0, new Key(0));
  }

  /** Adds the key, or points it to another row. The row that it had must still be readable. */
  void put(Key key, long row) {
    int groupAt = root.find(key);
    Branches group = groups.get(groupAt);
    int branch = group.find(key);
    long leaf = group.target(branch);
    int at = search(leaf, key);
    if (at >= 0) {
      Native.putLong(entry(leaf, at) + ROW, row);
      return;
    }
    at = ~at;
    if (count(leaf) == LEAF_ENTRIES) {
      // Keys that come in order leave full leaves behind.
      boolean appends =
          at == LEAF_ENTRIES && branch == group.size() - 1 && groupAt == root.size() - 1;
      int kept = appends ? LEAF_ENTRIES : LEAF_ENTRIES / 2;
      long right =
          addLeaf(groupAt, branch + 1, appends ? key : new Key(0).setFrom(rowAt(leaf, kept)));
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
    int groupAt = root.find(key);
    Branches group = groups.get(groupAt);
    int branch = group.find(key);
    long leaf = group.target(branch);
    shift(leaf, search(leaf, key) + 1, -1);
    if (count(leaf) == 0 && leaves > 1) {
      memory.free(leaf, LEAF_BYTES);
      leaves--;
      group.remove(branch);
      if (group.size() == 0) {
        root.remove(groupAt);
        groups.remove(groupAt);
      }
    }
  }

  /** Adds rows to the page, from one key up to but not including another. */
  void collect(Key from, boolean inclusive, @Nullable Key to, Page page) {
    int groupAt = root.find(from);
    int branch = groups.get(groupAt).find(from);
    int found = search(groups.get(groupAt).target(branch), from);
    int at = found < 0 ? ~found : inclusive ? found : found + 1;
    long high = to == null ? 0 : to.sortWord(0);
    long low = to == null ? 0 : to.sortWord(1);
    for (; groupAt < groups.size(); groupAt++, branch = 0) {
      for (Branches group = groups.get(groupAt); branch < group.size(); branch++, at = 0) {
        long leaf = group.target(branch);
        for (; at < count(leaf); at++) {
          if ((to != null && compare(to, high, low, entry(leaf, at)) <= 0)
              || !page.add(rowAt(leaf, at))) {
            return;
          }
        }
      }
    }
  }

  /** Adds the same rows from the other end. */
  void collectBackward(Key from, @Nullable Key to, Page page) {
    long high = from.sortWord(0);
    long low = from.sortWord(1);
    for (int groupAt = to == null ? groups.size() - 1 : root.find(to); groupAt >= 0; groupAt--) {
      Branches group = groups.get(groupAt);
      for (int branch = to == null ? group.size() - 1 : group.find(to); branch >= 0; branch--) {
        long leaf = group.target(branch);
        int found = to == null ? count(leaf) : search(leaf, to);
        to = null;
        for (int at = (found < 0 ? ~found : found) - 1; at >= 0; at--) {
          if (compare(from, high, low, entry(leaf, at)) > 0 || !page.add(rowAt(leaf, at))) {
            return;
          }
        }
      }
    }
  }

  long bytes() {
    return (long) leaves * LEAF_BYTES;
  }

  void free() {
    for (Branches group : groups) {
      for (int branch = 0; branch < group.size(); branch++) {
        memory.free(group.target(branch), LEAF_BYTES);
      }
    }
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
    int order =
        Branches.compare(high, low, Native.getLong(entry), Native.getLong(entry + Long.BYTES));
    return order != 0 ? order : key.compareTo(Native.getLong(entry + ROW));
  }

  private long addLeaf(int groupAt, int branch, Key bound) {
    long leaf = memory.allocate(LEAF_BYTES);
    Native.putLong(leaf, 0);
    leaves++;
    Branches group = groups.get(groupAt);
    group.add(branch, bound, leaf);
    if (group.size() == MAX_GROUP_LEAVES) {
      Branches upper = group.splitOff();
      root.add(groupAt + 1, upper.bound(0), 0);
      groups.add(groupAt + 1, upper);
    }
    return leaf;
  }

  private static void shift(long leaf, int from, int by) {
    Native.move(
        entry(leaf, from), entry(leaf, from + by), (long) (count(leaf) - from) * ENTRY_BYTES);
    Native.putLong(leaf, (long) count(leaf) + by);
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
