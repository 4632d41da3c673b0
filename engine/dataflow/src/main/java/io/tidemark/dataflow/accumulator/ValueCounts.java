package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Hashing;
import java.util.Arrays;
import java.util.function.LongConsumer;

/** A multiset of byte strings for each group. Each distinct string of a group is an entry. */
final class ValueCounts {
  static final int NO_ENTRY = -1;

  /** Most sets are tiny, and searching their chains costs less than a hash table does. */
  private static final int MAX_UNINDEXED = 4;

  private static final int MIN_SLOTS = 16;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
  private static final long MIXER = 0x9e3779b97f4a7c15L;

  /** An entry's share of the arrays and the slots, which grow ahead, and of a result's work. */
  private static final int ENTRY_BYTES = 96;

  /** Hears of the memory that a new entry is about to take. */
  LongConsumer meter = _ -> {};

  private final BytesVector strings = new BytesVector();
  private long clearings;

  /** For each entry: a short string itself with its length, or a long one's hash made negative. */
  private long[] prints = {};

  private long[] counts = {};
  private int[] groups = {};
  private int[] nexts = {};

  /** The entries of large sets, each plus one, by the hash of their group and print. */
  private int[] slots = new int[MIN_SLOTS];

  private int mask = MIN_SLOTS - 1;
  private int indexed;

  /** For each group, the length of its chain. */
  private int[] lengths = {};

  /** Each group's newest entry plus one. */
  private int[] heads = {};

  /** For each group, its entries whose count is not zero, and the length of their values. */
  private int[] sizes = {};

  private int[] bytes = {};

  void reserve(int groupCount) {
    heads = Scratch.atLeast(heads, groupCount);
    lengths = Scratch.atLeast(lengths, groupCount);
    sizes = Scratch.atLeast(sizes, groupCount);
    bytes = Scratch.atLeast(bytes, groupCount);
  }

  void clear(int groupCount) {
    Arrays.fill(heads, 0, groupCount, 0);
    Arrays.fill(sizes, 0, groupCount, 0);
    Arrays.fill(bytes, 0, groupCount, 0);
    Arrays.fill(lengths, 0, groupCount, 0);
    Arrays.fill(slots, 0, mask + 1, 0);
    indexed = 0;
    mask = MIN_SLOTS - 1;
    strings.clear();
    clearings++;
  }

  long clearings() {
    return clearings;
  }

  void add(int group, byte[] data, int start, int length, long count) {
    long print = printOf(data, start, length);
    int entry = find(group, print, data, start, length);
    if (entry == NO_ENTRY) {
      entry = append(group, print, data, start, length);
    }
    long before = counts[entry];
    counts[entry] += count;
    int change = (Long.signum(counts[entry]) & 1) - (Long.signum(before) & 1);
    sizes[group] += change;
    bytes[group] += change * length;
  }

  /** Removes a value from a group that may have it. */
  void cancel(int group, byte[] data, int start, int length) {
    int entry = find(group, printOf(data, start, length), data, start, length);
    if (entry != NO_ENTRY && counts[entry] != 0) {
      counts[entry] = 0;
      sizes[group]--;
      bytes[group] -= length;
    }
  }

  private static long printOf(byte[] data, int start, int length) {
    return length < Long.BYTES
        ? Words.prefix(data, start, length) | (long) length << LENGTH_SHIFT
        : Hashing.hash(data, start, length) | Long.MIN_VALUE;
  }

  private int find(int group, long print, byte[] data, int start, int length) {
    if (lengths[group] <= MAX_UNINDEXED) {
      int entry = heads[group] - 1;
      while (entry != NO_ENTRY && !holds(entry, print, data, start, length)) {
        entry = nexts[entry];
      }
      return entry;
    }
    for (int slot = slotOf(group, print); ; slot = (slot + 1) & mask) {
      int entry = slots[slot] - 1;
      if (entry == NO_ENTRY
          || (holds(entry, print, data, start, length) && groups[entry] == group)) {
        return entry;
      }
    }
  }

  private boolean holds(int entry, long print, byte[] data, int start, int length) {
    return prints[entry] == print
        && (print >= 0
            || (length(entry) == length && Words.equal(data(), start(entry), data, start, length)));
  }

  private int append(int group, long print, byte[] data, int start, int length) {
    meter.accept(ENTRY_BYTES + 2L * length);
    int entry = strings.size;
    if (entry == prints.length) {
      prints = Scratch.atLeast(prints, entry + 1);
      counts = Scratch.atLeast(counts, entry + 1);
      groups = Scratch.atLeast(groups, entry + 1);
      nexts = Scratch.atLeast(nexts, entry + 1);
    }
    strings.reserveBytes(length + Words.SLACK);
    Words.copy(data, start, strings.data, strings.used, length);
    strings.addWritten(length);
    prints[entry] = print;
    counts[entry] = 0;
    groups[entry] = group;
    nexts[entry] = heads[group] - 1;
    heads[group] = entry + 1;
    if (++lengths[group] > MAX_UNINDEXED) {
      index(entry, lengths[group] == MAX_UNINDEXED + 1 ? lengths[group] : 1);
    }
    return entry;
  }

  /** Puts the first entries of a chain into the slots, which stay at most a quarter full. */
  private void index(int first, int count) {
    indexed += count;
    if (indexed <= (mask + 1) / 4) {
      for (int entry = first, left = count; left > 0; entry = nexts[entry], left--) {
        place(entry);
      }
      return;
    }
    Arrays.fill(slots, 0, mask + 1, 0);
    mask = 16 * Integer.highestOneBit(indexed) - 1;
    slots = Scratch.atLeast(slots, mask + 1);
    for (int entry = 0; entry < strings.size; entry++) {
      if (lengths[groups[entry]] > MAX_UNINDEXED) {
        place(entry);
      }
    }
  }

  private void place(int entry) {
    int slot = slotOf(groups[entry], prints[entry]);
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = entry + 1;
  }

  private int slotOf(int group, long print) {
    long both = print + group * MIXER;
    return (int)
            (((Math.unsignedMultiplyHigh(both, MIXER) ^ (both * MIXER)) * MIXER) >>> Integer.SIZE)
        & mask;
  }

  /** Empties a group, which must not be added to again before the next {@link #clear}. */
  void drop(int group) {
    heads[group] = 0;
    sizes[group] = 0;
    bytes[group] = 0;
  }

  /** Returns the group's first entry whose count is not zero, or {@link #NO_ENTRY}. */
  int first(int group) {
    return skipCancelled(heads[group] - 1);
  }

  int next(int entry) {
    return skipCancelled(nexts[entry]);
  }

  private int skipCancelled(int from) {
    int entry = from;
    while (entry != NO_ENTRY && counts[entry] == 0) {
      entry = nexts[entry];
    }
    return entry;
  }

  int size(int group) {
    return sizes[group];
  }

  /** Returns the length of all the group's values, with {@code overhead} more for each. */
  int bytes(int group, int overhead) {
    return bytes[group] + overhead * sizes[group];
  }

  long count(int entry) {
    return counts[entry];
  }

  byte[] data() {
    return strings.data;
  }

  int start(int entry) {
    return strings.starts[entry];
  }

  int length(int entry) {
    return strings.lengths[entry];
  }

  byte[] value(int entry) {
    return Arrays.copyOfRange(data(), start(entry), start(entry) + length(entry));
  }
}
