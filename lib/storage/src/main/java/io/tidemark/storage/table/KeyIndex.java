package io.tidemark.storage.table;

import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.memory.Prefetch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an ordered table in key order: sorted leaves off the heap, under two levels of
 * branches. A leaf holds 16 bytes of each key, so a search seldom reads a row. Those are the first,
 * unless that leaves keys that look alike. It then holds the words that all its keys start with
 * once, and the next two of each.
 *
 * <pre>
 * leaf: count: 8 | number of shared words: 8 | shared sort words: 48 | entries of (sort word: 8 | sort word: 8 | row: 8)
 * </pre>
 */
final class KeyIndex {
  private static final int LEAF_BYTES = 1024;
  private static final int HEADER_BYTES = 64;
  private static final int DEPTH = 8;
  private static final int SHARED = 16;
  private static final int MAX_DEPTH = (HEADER_BYTES - SHARED) / Long.BYTES;
  private static final int ENTRY_BYTES = 24;
  private static final int ROW = 16;
  private static final int LEAF_ENTRIES = (LEAF_BYTES - HEADER_BYTES) / ENTRY_BYTES;

  /** A new leaf shifts the branches of its group. */
  private static final int MAX_GROUP_LEAVES = 512;

  private final Memory memory;

  /** One range for each group. Its targets are not used. */
  final Branches root = new Branches();

  /** The branches that lead to leaves. None is empty. */
  final List<Branches> groups = new ArrayList<>();

  private int leaves;

  KeyIndex(Memory memory) {
    this.memory = memory;
    root.add(0, new Key(0), 0);
    groups.add(new Branches());
    addLeaf(0, 0, new Key(0));
  }

  /** Adds the key, or points it to another row. The row that it had must still be readable. */
  void put(Key key, long row) {
    int groupAt = root.findFrom(key.place / MAX_GROUP_LEAVES, key);
    Branches group = groups.get(groupAt);
    int branch = group.findFrom(key.place % MAX_GROUP_LEAVES, key);
    long leaf = group.target(branch);
    int at = search(leaf, key);
    if (at >= 0) {
      Native.putLong(entry(leaf, at) + ROW, row);
      return;
    }
    insert(groupAt, branch, ~at, key, row);
  }

  /** Returns the {@link Key#place} of a leaf. */
  static int placeOf(int groupAt, int branch) {
    return groupAt * MAX_GROUP_LEAVES + branch;
  }

  /** Fetches the entries of some leaves. */
  static void prefetch(long[] leaves, int count) {
    Prefetch.each(leaves, 0, count, Long.BYTES);
    for (int i = 0; i < count; i++) {
      Prefetch.range(entry(leaves[i], 0), count(leaves[i]) * ENTRY_BYTES);
    }
  }

  /** Adds a key that is greater than all others, of which none has been removed. */
  void append(Key key, long row) {
    Branches group = groups.getLast();
    insert(groups.size() - 1, group.size() - 1, count(group.target(group.size() - 1)), key, row);
  }

  private void insert(int groupAt, int branch, int at, Key key, long row) {
    Branches group = groups.get(groupAt);
    long leaf = group.target(branch);
    if (count(leaf) == LEAF_ENTRIES) {
      // Keys that come in order leave full leaves behind.
      boolean appends =
          at == LEAF_ENTRIES && branch == group.size() - 1 && groupAt == root.size() - 1;
      int kept = appends ? LEAF_ENTRIES : LEAF_ENTRIES / 2;
      long right =
          addLeaf(groupAt, branch + 1, appends ? key : new Key(0).setFrom(rowAt(leaf, kept)));
      Native.move(entry(leaf, kept), entry(right, 0), (long) (LEAF_ENTRIES - kept) * ENTRY_BYTES);
      Native.move(leaf, right, HEADER_BYTES);
      Native.putLong(leaf, kept);
      Native.putLong(right, LEAF_ENTRIES - kept);
      deepen(leaf);
      deepen(right);
      if (appends || at > kept) {
        leaf = right;
        at -= kept;
      }
    }
    for (int shared = sharedWords(leaf, key); depth(leaf) > shared; ) {
      raise(leaf);
    }
    shift(leaf, at, 1);
    Native.putLong(entry(leaf, at), key.sortWord(depth(leaf)));
    Native.putLong(entry(leaf, at) + Long.BYTES, key.sortWord(depth(leaf) + 1));
    Native.putLong(entry(leaf, at) + ROW, row);
  }

  /** Skips the words that all of a leaf's keys share, for as long as some keys look alike. */
  private static void deepen(long leaf) {
    while (depth(leaf) < MAX_DEPTH
        && hasTies(leaf)
        && Native.getLong(entry(leaf, 0)) == Native.getLong(entry(leaf, count(leaf) - 1))) {
      int depth = depth(leaf);
      Native.putLong(sharedWord(leaf, depth), Native.getLong(entry(leaf, 0)));
      Native.putLong(leaf + DEPTH, depth + 1L);
      for (int at = 0; at < count(leaf); at++) {
        Native.putLong(entry(leaf, at), Native.getLong(entry(leaf, at) + Long.BYTES));
        Native.putLong(entry(leaf, at) + Long.BYTES, Key.sortWordOf(rowAt(leaf, at), depth + 2));
      }
    }
  }

  /** Gives the last shared word back to each key. */
  private static void raise(long leaf) {
    int depth = depth(leaf) - 1;
    Native.putLong(leaf + DEPTH, depth);
    for (int at = 0; at < count(leaf); at++) {
      Native.putLong(entry(leaf, at) + Long.BYTES, Native.getLong(entry(leaf, at)));
      Native.putLong(entry(leaf, at), Native.getLong(sharedWord(leaf, depth)));
    }
  }

  private static boolean hasTies(long leaf) {
    for (int at = 1; at < count(leaf); at++) {
      long entry = entry(leaf, at);
      if (Native.getLong(entry) == Native.getLong(entry - ENTRY_BYTES)
          && Native.getLong(entry + Long.BYTES)
              == Native.getLong(entry - ENTRY_BYTES + Long.BYTES)) {
        return true;
      }
    }
    return false;
  }

  /** Counts the leaf's shared words that the key starts with too. */
  private static int sharedWords(long leaf, Key key) {
    int shared = 0;
    while (shared < depth(leaf)
        && key.sortWord(shared) == Native.getLong(sharedWord(leaf, shared))) {
      shared++;
    }
    return shared;
  }

  void remove(Key key) {
    int groupAt = root.findFrom(key.place / MAX_GROUP_LEAVES, key);
    Branches group = groups.get(groupAt);
    int branch = group.findFrom(key.place % MAX_GROUP_LEAVES, key);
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
  void collect(Key from, boolean inclusive, @Nullable Key to, RowPage page) {
    int groupAt = root.find(from);
    int branch = groups.get(groupAt).find(from);
    int found = search(groups.get(groupAt).target(branch), from);
    int at = found < 0 ? ~found : inclusive ? found : found + 1;
    for (; groupAt < groups.size(); groupAt++, branch = 0) {
      for (Branches group = groups.get(groupAt); branch < group.size(); branch++, at = 0) {
        long leaf = group.target(branch);
        int end = to == null ? count(leaf) : countBelow(leaf, to);
        for (; at < end; at++) {
          if (!page.add(rowAt(leaf, at))) {
            return;
          }
        }
        if (end < count(leaf)) {
          return;
        }
      }
    }
  }

  /** Adds the same rows from the other end. */
  void collectBackward(Key from, @Nullable Key to, RowPage page) {
    for (int groupAt = to == null ? groups.size() - 1 : root.find(to); groupAt >= 0; groupAt--) {
      Branches group = groups.get(groupAt);
      for (int branch = to == null ? group.size() - 1 : group.find(to); branch >= 0; branch--) {
        long leaf = group.target(branch);
        int first = countBelow(leaf, from);
        int end = to == null ? count(leaf) : countBelow(leaf, to);
        to = null;
        for (int at = end - 1; at >= first; at--) {
          if (!page.add(rowAt(leaf, at))) {
            return;
          }
        }
        if (first > 0) {
          return;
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

  private static int countBelow(long leaf, Key key) {
    int found = search(leaf, key);
    return found < 0 ? ~found : found;
  }

  /** Returns the key's place in the leaf, or the complement of where it belongs. */
  private static int search(long leaf, Key key) {
    int shared = sharedWords(leaf, key);
    long high = key.sortWord(shared);
    if (shared < depth(leaf)) {
      return high < Native.getLong(sharedWord(leaf, shared)) ? ~0 : ~count(leaf);
    }
    long low = key.sortWord(shared + 1);
    int first = countBefore(leaf, high);
    int end = first;
    while (end < count(leaf) && Native.getLong(entry(leaf, end)) == high) {
      end++;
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

  /**
   * Counts the entries with a lower first word: every third, and then the two in between. With no
   * jump to wait for, all the leaf's cache lines are fetched at once.
   */
  private static int countBefore(long leaf, long high) {
    int count = count(leaf);
    int before = 0;
    for (long entry = entry(leaf, 2), end = entry(leaf, count);
        entry < end;
        entry += 3 * ENTRY_BYTES) {
      before += 3 & (int) Branches.ifBelow(Native.getLong(entry), high);
    }
    return before + isBefore(leaf, before, high) + isBefore(leaf, before + 1, high);
  }

  private static int isBefore(long leaf, int at, long high) {
    return ((at - count(leaf)) & (int) Branches.ifBelow(Native.getLong(entry(leaf, at)), high))
        >>> (Integer.SIZE - 1);
  }

  private static int compare(Key key, long high, long low, long entry) {
    int order =
        Branches.compare(high, low, Native.getLong(entry), Native.getLong(entry + Long.BYTES));
    return order != 0 ? order : key.compareTo(Native.getLong(entry + ROW));
  }

  private long addLeaf(int groupAt, int branch, Key bound) {
    long leaf = memory.allocate(LEAF_BYTES);
    Native.putLong(leaf, 0);
    Native.putLong(leaf + DEPTH, 0);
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

  private static int depth(long leaf) {
    return (int) Native.getLong(leaf + DEPTH);
  }

  private static long sharedWord(long leaf, int index) {
    return leaf + SHARED + (long) index * Long.BYTES;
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
