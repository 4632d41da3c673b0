package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.KeyTable;
import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.types.BytesVector;
import java.util.Arrays;

/** A multiset of byte strings for each group. Each distinct string of a group is an entry. */
final class ValueCounts {
  static final int NO_ENTRY = -1;

  /** An entry's key is its group's number and then its value. */
  private final KeyTable entries = new KeyTable();

  private final BytesVector stagedKeys = new BytesVector();
  private long clearings;
  private long[] stagedCounts = {};
  private int[] stagedEntries = {};
  private long[] counts = {};
  private int[] nexts = {};

  /** Each group's newest entry plus one. */
  private int[] heads = {};

  /** For each group, its entries whose count is not zero, and the length of their values. */
  private int[] sizes = {};

  private int[] bytes = {};

  void reserve(int groupCount) {
    heads = Scratch.atLeast(heads, groupCount);
    sizes = Scratch.atLeast(sizes, groupCount);
    bytes = Scratch.atLeast(bytes, groupCount);
  }

  void clear(int groupCount) {
    Arrays.fill(heads, 0, groupCount, 0);
    Arrays.fill(sizes, 0, groupCount, 0);
    Arrays.fill(bytes, 0, groupCount, 0);
    entries.clear();
    clearings++;
  }

  long clearings() {
    return clearings;
  }

  /** Notes a value for the next {@link #addStaged}. */
  void stage(int group, byte[] data, int start, int length, long count) {
    stagedCounts = Scratch.atLeast(stagedCounts, stagedKeys.size + 1);
    stagedCounts[stagedKeys.size] = count;
    stagedKeys.reserveBytes(Integer.BYTES + length + Words.SLACK);
    Words.store(stagedKeys.data, stagedKeys.used, group);
    Words.copy(data, start, stagedKeys.data, stagedKeys.used + Integer.BYTES, length);
    stagedKeys.addWritten(Integer.BYTES + length);
  }

  void addStaged() {
    int known = entries.size();
    stagedEntries = Scratch.atLeast(stagedEntries, stagedKeys.size);
    entries.intern(stagedKeys, stagedEntries);
    counts = Scratch.atLeast(counts, entries.size());
    nexts = Scratch.atLeast(nexts, entries.size());
    for (int entry = known; entry < entries.size(); entry++) {
      int group = groupOf(entry);
      counts[entry] = 0;
      nexts[entry] = heads[group] - 1;
      heads[group] = entry + 1;
    }
    for (int i = 0; i < stagedKeys.size; i++) {
      int entry = stagedEntries[i];
      long before = counts[entry];
      counts[entry] += stagedCounts[i];
      int change = (Long.signum(counts[entry]) & 1) - (Long.signum(before) & 1);
      int group = groupOf(entry);
      sizes[group] += change;
      bytes[group] += change * length(entry);
    }
    stagedKeys.clear();
  }

  private int groupOf(int entry) {
    return (int) Words.load(data(), entries.keys().starts[entry]);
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
    return entries.keys().data;
  }

  int start(int entry) {
    return entries.keys().starts[entry] + Integer.BYTES;
  }

  int length(int entry) {
    return entries.keys().lengths[entry] - Integer.BYTES;
  }

  byte[] value(int entry) {
    return Arrays.copyOfRange(data(), start(entry), start(entry) + length(entry));
  }
}
