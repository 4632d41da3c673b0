package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import java.util.Arrays;

/** A multiset of byte strings for each group. Each distinct string of a group is an entry. */
final class ValueCounts {
  static final int NO_ENTRY = -1;

  /** An entry's key is its group's number and then its value. */
  private final KeyTable entries = new KeyTable();

  private byte[] key = {};
  private long[] counts = {};
  private int[] nexts = {};

  /** Each group's newest entry plus one. */
  private int[] heads = {};

  void reserve(int groupCount) {
    heads = Scratch.atLeast(heads, groupCount);
  }

  void clear(int groupCount) {
    Arrays.fill(heads, 0, groupCount, 0);
    entries.clear();
  }

  void add(int group, byte[] data, int start, int length, long count) {
    key = Scratch.atLeast(key, Long.BYTES + length + Words.SLACK);
    Words.store(key, 0, group);
    Words.copy(data, start, key, Long.BYTES, length);
    int fresh = entries.size();
    int entry = entries.intern(key, 0, Long.BYTES + length);
    if (entry == fresh) {
      counts = Scratch.atLeast(counts, fresh + 1);
      nexts = Scratch.atLeast(nexts, fresh + 1);
      counts[entry] = 0;
      nexts[entry] = heads[group] - 1;
      heads[group] = entry + 1;
    }
    counts[entry] += count;
  }

  /** Empties a group, which must not be added to again before the next {@link #clear}. */
  void drop(int group) {
    heads[group] = 0;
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
    int size = 0;
    for (int entry = first(group); entry != NO_ENTRY; entry = next(entry)) {
      size++;
    }
    return size;
  }

  /** Returns the length of all the group's values, with {@code overhead} more for each. */
  int bytes(int group, int overhead) {
    int bytes = 0;
    for (int entry = first(group); entry != NO_ENTRY; entry = next(entry)) {
      bytes += length(entry) + overhead;
    }
    return bytes;
  }

  long count(int entry) {
    return counts[entry];
  }

  byte[] data() {
    return entries.keys().data;
  }

  int start(int entry) {
    return entries.keys().starts[entry] + Long.BYTES;
  }

  int length(int entry) {
    return entries.keys().lengths[entry] - Long.BYTES;
  }

  byte[] value(int entry) {
    return Arrays.copyOfRange(data(), start(entry), start(entry) + length(entry));
  }
}
