package io.tidemark.dataflow.accumulator;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.dataflow.bytes.Words;
import io.tidemark.dataflow.exchange.Records;
import io.tidemark.storage.ShardWriter;
import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Counts;
import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Hashing;
import io.tidemark.types.codec.Varints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Large multisets of byte strings that know their smallest, in a table without order. Adding or
 * removing a key of an ordered table costs each copy several times what changing a value does.
 *
 * <p>Each set is a trie by the strings' hashes. A key is the group's, and then a byte for each step
 * down. A leaf holds some strings with their counts, and a branch the smallest string under each of
 * its children. Most changes therefore write one leaf and nothing else.
 */
final class ValueTries {
  private static final byte LEAF = 0;
  private static final byte BRANCH = 1;
  private static final int STEP_BITS = 3;
  private static final int CHILDREN = 1 << STEP_BITS;
  private static final int MAX_DEPTH = Long.SIZE / STEP_BITS;
  private static final int MAX_LEAF_BYTES = 320;

  /** Each change searches its leaf, so more than this go further down. */
  private static final int MAX_CHANGES_PER_LEAF = 48;

  /** Each change reads several branches, and each of those has a string for every child. */
  private static final int MAX_CHANGED_BYTES = 256 << 10;

  private static final int NONE = -1;

  /** Hears what has become of a group's set. */
  interface Outcome {
    void resized(int group, int moreValues);

    void smallestChanged(int group, byte @Nullable [] smallest);
  }

  /** A node that changes reach. */
  private static final class Visit {
    final int number;
    final int group;
    final @Nullable Visit parent;
    final int depth;
    final int step;
    int firstChange = NONE;
    int changeCount;

    /** A branch's smallest strings, once one of them has changed. An empty one stands for none. */
    byte @Nullable [][] smallest;

    Visit(int number, int group, @Nullable Visit parent, int step) {
      this.number = number;
      this.group = group;
      this.parent = parent;
      this.step = step;
      depth = parent == null ? 0 : parent.depth + 1;
    }
  }

  private final List<Visit> visits = new ArrayList<>();

  /** By visit: the node's key and its stored value. */
  private final Records nodes = new Records();

  private final BytesVector level = new BytesVector();
  private final Records written = new Records();
  private final byte[] stepByte = new byte[1];

  private final BytesVector changes = new BytesVector();
  private long[] weights = {};
  private int[] nextChange = {};

  /** The leaf at hand, as slices of its stored value or of the changes. */
  private byte[][] arrays = new byte[0][];

  private int[] starts = {};
  private int[] lengths = {};
  private long[] counts = {};
  private int size;

  /** Adds a change. Those of one group come together, and no string is empty. */
  void add(BytesVector groupKeys, int group, byte[] data, int start, int length, long weight) {
    if (visits.isEmpty() || visits.getLast().group != group) {
      visits.add(new Visit(visits.size(), group, null, 0));
      nodes.keys.addFrom(groupKeys, group);
    }
    add(visits.getLast(), data, start, length, weight);
  }

  /** Returns whether the changes had better be applied before more are added. */
  boolean isFull() {
    return changes.used >= MAX_CHANGED_BYTES;
  }

  private void add(Visit to, byte[] data, int start, int length, long weight) {
    weights = Scratch.atLeast(weights, changes.size + 1);
    nextChange = Scratch.atLeast(nextChange, changes.size + 1);
    weights[changes.size] = weight;
    link(changes.size, to);
    changes.add(data, start, length);
  }

  private void link(int change, Visit to) {
    nextChange[change] = to.firstChange;
    to.firstChange = change;
    to.changeCount++;
  }

  /** Stores all changes, a level of all tries at a time, so that their look-ups overlap. */
  void apply(ShardWriter state, TableId table, Outcome outcome) {
    if (visits.isEmpty()) {
      return;
    }
    for (int from = 0, to; from < visits.size(); from = to) {
      to = visits.size();
      level.clear();
      for (int visit = from; visit < to; visit++) {
        level.addFrom(nodes.keys, visit);
      }
      state.get(table, level, nodes.values);
      for (int visit = from; visit < to; visit++) {
        descend(visit, table, outcome);
      }
    }
    for (int visit = visits.size() - 1; visit >= 0; visit--) {
      byte[][] smallest = visits.get(visit).smallest;
      if (smallest != null) {
        writeBranch(visit, smallest, outcome);
      }
    }
    state.put(table, written.keys, written.values);
    visits.clear();
    nodes.clear();
    changes.clear();
    written.clear();
  }

  private void descend(int number, TableId table, Outcome outcome) {
    Visit visit = visits.get(number);
    BytesVector stored = nodes.values;
    if (!stored.isNull(number) && stored.data[stored.starts[number]] == BRANCH) {
      distribute(number);
      return;
    }
    readLeaf(number);
    int oldSize = size;
    if (visit.changeCount <= MAX_CHANGES_PER_LEAF || visit.depth == MAX_DEPTH) {
      byte[] before = smallestOfLeaf();
      for (int change = visit.firstChange; change != NONE; change = nextChange[change]) {
        merge(change);
      }
      if (settle(table) <= MAX_LEAF_BYTES || size == 1 || visit.depth == MAX_DEPTH) {
        writeLeaf(number);
        outcome.resized(visit.group, size - oldSize);
        byte[] after = smallestOfLeaf();
        if (!Arrays.equals(before, after)) {
          report(visit, after, outcome);
        }
        return;
      }
      visit.firstChange = NONE;
    }
    outcome.resized(visit.group, -oldSize);
    for (int entry = 0; entry < size; entry++) {
      add(visit, arrays[entry], starts[entry], lengths[entry], counts[entry]);
    }
    visit.smallest = new byte[CHILDREN][0];
    distribute(number);
  }

  private void distribute(int number) {
    Visit visit = visits.get(number);
    Visit[] children = new Visit[CHILDREN];
    for (int change = visit.firstChange, next; change != NONE; change = next) {
      next = nextChange[change];
      long hash = Hashing.hash(changes.data, changes.starts[change], changes.lengths[change]);
      int step = (int) (hash >>> (STEP_BITS * visit.depth)) & (CHILDREN - 1);
      if (children[step] == null) {
        children[step] = new Visit(visits.size(), visit.group, visit, step);
        visits.add(children[step]);
        stepByte[0] = (byte) step;
        Words.appendJoined(nodes.keys, nodes.keys, number, stepByte, 0, 1);
      }
      link(change, children[step]);
    }
  }

  private void readLeaf(int number) {
    size = 0;
    BytesVector stored = nodes.values;
    byte[] data = stored.data;
    int end = stored.isNull(number) ? 0 : stored.starts[number] + stored.lengths[number];
    for (int at = stored.starts[number] + 1; at < end; ) {
      int start = Varints.skip(data, at);
      int length = (int) Varints.read(data, at);
      append(data, start, length, Varints.read(data, start + length));
      at = Varints.skip(data, start + length);
    }
  }

  private void append(byte[] data, int start, int length, long count) {
    if (size == arrays.length) {
      arrays = Arrays.copyOf(arrays, 2 * size + 1);
      starts = Arrays.copyOf(starts, arrays.length);
      lengths = Arrays.copyOf(lengths, arrays.length);
      counts = Arrays.copyOf(counts, arrays.length);
    }
    arrays[size] = data;
    starts[size] = start;
    lengths[size] = length;
    counts[size++] = count;
  }

  private void merge(int change) {
    int start = changes.starts[change];
    int length = changes.lengths[change];
    for (int entry = 0; entry < size; entry++) {
      if (lengths[entry] == length
          && Words.equal(arrays[entry], starts[entry], changes.data, start, length)) {
        counts[entry] = Math.addExact(counts[entry], weights[change]);
        return;
      }
    }
    append(changes.data, start, length, weights[change]);
  }

  /**
   * Drops the strings that are gone, and returns about how many bytes are left. The last takes each
   * one's place, since a delta holds only the bytes that differ.
   */
  private int settle(TableId table) {
    int bytes = 0;
    for (int entry = size - 1; entry >= 0; entry--) {
      if (Counts.sum(0, counts[entry], table) > 0) {
        bytes += lengths[entry] + 2;
      } else {
        size--;
        arrays[entry] = arrays[size];
        starts[entry] = starts[size];
        lengths[entry] = lengths[size];
        counts[entry] = counts[size];
      }
    }
    return bytes;
  }

  private byte[] smallestOfLeaf() {
    int best = 0;
    long bestWord = Long.MAX_VALUE;
    for (int entry = 0; entry < size; entry++) {
      long word = Words.sortable(arrays[entry], starts[entry], lengths[entry]);
      if (word < bestWord || (word == bestWord && precedes(entry, best))) {
        best = entry;
        bestWord = word;
      }
    }
    return size == 0
        ? new byte[0]
        : Arrays.copyOfRange(arrays[best], starts[best], starts[best] + lengths[best]);
  }

  private boolean precedes(int a, int b) {
    return Arrays.compareUnsigned(
            arrays[a],
            starts[a],
            starts[a] + lengths[a],
            arrays[b],
            starts[b],
            starts[b] + lengths[b])
        < 0;
  }

  private void writeLeaf(int number) {
    BytesVector out = written.values;
    written.keys.addFrom(nodes.keys, number);
    if (size == 0) {
      out.addNull();
      return;
    }
    int room = 1 + Words.SLACK;
    for (int entry = 0; entry < size; entry++) {
      room += lengths[entry] + 2 * Varints.MAX_BYTES;
    }
    out.reserveBytes(room);
    int at = out.used;
    out.data[at++] = LEAF;
    for (int entry = 0; entry < size; entry++) {
      at = Varints.write(out.data, at, lengths[entry]);
      Words.copy(arrays[entry], starts[entry], out.data, at, lengths[entry]);
      at = Varints.write(out.data, at + lengths[entry], counts[entry]);
    }
    out.addWritten(at - out.used);
  }

  /** Tells a node's parent, or the group, of its new smallest string. */
  private void report(Visit visit, byte[] smallest, Outcome outcome) {
    Visit parent = visit.parent;
    if (parent == null) {
      outcome.smallestChanged(visit.group, smallest.length == 0 ? null : smallest);
      return;
    }
    if (parent.smallest == null) {
      parent.smallest = readBranch(parent.number);
    }
    parent.smallest[visit.step] = smallest;
  }

  private byte[][] readBranch(int number) {
    byte[][] smallest = new byte[CHILDREN][];
    byte[] data = nodes.values.data;
    int at = nodes.values.starts[number] + 1;
    for (int child = 0; child < CHILDREN; child++) {
      int start = Varints.skip(data, at);
      at = start + (int) Varints.read(data, at);
      smallest[child] = Arrays.copyOfRange(data, start, at);
    }
    return smallest;
  }

  private void writeBranch(int number, byte[][] smallest, Outcome outcome) {
    BytesVector out = written.values;
    byte[] best = {};
    int room = 1;
    for (byte[] string : smallest) {
      room += Varints.MAX_BYTES + string.length;
      if (string.length > 0 && (best.length == 0 || Arrays.compareUnsigned(string, best) < 0)) {
        best = string;
      }
    }
    out.reserveBytes(room);
    int at = out.used;
    out.data[at++] = BRANCH;
    for (byte[] string : smallest) {
      at = Varints.write(out.data, at, string.length);
      System.arraycopy(string, 0, out.data, at, string.length);
      at += string.length;
    }
    written.keys.addFrom(nodes.keys, number);
    if (best.length == 0) {
      out.addNull();
    } else {
      out.addWritten(at - out.used);
    }
    Visit visit = visits.get(number);
    if (visit.parent == null || !Arrays.equals(best, storedSmallest(visit.parent, visit.step))) {
      report(visit, best, outcome);
    }
  }

  private byte[] storedSmallest(Visit branch, int child) {
    return (branch.smallest == null ? readBranch(branch.number) : branch.smallest)[child];
  }
}
