package io.tidemark.storage.table;

import java.util.Arrays;

/**
 * Guesses the leaves of a batch of keys in a {@link KeyIndex}, and fetches them. All keys take each
 * step of their binary searches together, so that the cache misses overlap.
 */
final class LeafSearch {
  private static final ThreadLocal<LeafSearch> OF_THREAD = ThreadLocal.withInitial(LeafSearch::new);
  private static final long[] NO_WORDS = {};

  private final int[] indexes = new int[Probes.MAX_KEYS];
  private final long[] highs = new long[Probes.MAX_KEYS];
  private final long[] lows = new long[Probes.MAX_KEYS];
  private final int[] groups = new int[Probes.MAX_KEYS];
  private final long[][] words = new long[Probes.MAX_KEYS][];
  private final int[] branches = new int[Probes.MAX_KEYS];
  private final int[] lastBranches = new int[Probes.MAX_KEYS];
  private final long[] leaves = new long[Probes.MAX_KEYS];
  private int size;

  private LeafSearch() {}

  /** Returns the thread's search, emptied. */
  static LeafSearch begin() {
    LeafSearch search = OF_THREAD.get();
    search.size = 0;
    return search;
  }

  int size() {
    return size;
  }

  void add(int index, Key key) {
    indexes[size] = index;
    highs[size] = key.sortWord(0);
    lows[size++] = key.sortWord(1);
  }

  /** Sets each key's {@link Key#place} at its index. */
  void run(KeyIndex order, int[] places) {
    int mostBranches = 0;
    for (int i = 0; i < size; i++) {
      groups[i] = order.root.guess(highs[i], lows[i]);
      Branches group = order.groups.get(groups[i]);
      words[i] = group.words();
      branches[i] = 0;
      lastBranches[i] = group.size() - 1;
      mostBranches |= lastBranches[i];
    }
    for (int step = Integer.highestOneBit(mostBranches); step > 0; step >>>= 1) {
      advanceAll(step);
    }
    int count = 0;
    for (int i = 0; i < size; i++) {
      places[indexes[i]] = KeyIndex.placeOf(groups[i], branches[i]);
      leaves[count] = Branches.target(words[i], branches[i]);
      count += count > 0 && leaves[count] == leaves[count - 1] ? 0 : 1;
    }
    Arrays.fill(words, 0, size, NO_WORDS);
    KeyIndex.prefetch(leaves, count);
  }

  private void advanceAll(int step) {
    long[][] words = this.words;
    int[] branches = this.branches;
    int[] lastBranches = this.lastBranches;
    long[] highs = this.highs;
    long[] lows = this.lows;
    for (int i = 0, end = size; i < end; i++) {
      int branch = branches[i];
      branches[i] =
          Branches.advance(
              words[i], branch, Math.min(branch + step, lastBranches[i]), highs[i], lows[i]);
    }
  }
}
