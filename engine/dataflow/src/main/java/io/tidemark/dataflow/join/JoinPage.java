package io.tidemark.dataflow.join;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.types.BytesVector;
import java.util.function.Predicate;

/** Some stored rows of one side. A page is bounded, so one key may have any number of rows. */
final class JoinPage {
  static final int CAPACITY = 1024;

  /** Each is a join key and the rest of a row. */
  final BytesVector rows = new BytesVector();

  /** For each row, the number of its key among those that were asked for. */
  int[] keys = {};

  long[] counts = {};
  long[] storedMatches = {};
  long[] matches = {};

  /** The size of the pairs that the rows make, for a reader that counts it. */
  long pairBytes;

  int size() {
    return rows.size;
  }

  /** Sets all but the string of a row. */
  void describe(int row, int key, long count, long matchCount) {
    if (row == keys.length) {
      keys = Scratch.atLeast(keys, row + 1);
      counts = Scratch.atLeast(counts, row + 1);
      storedMatches = Scratch.atLeast(storedMatches, row + 1);
      matches = Scratch.atLeast(matches, row + 1);
    }
    keys[row] = key;
    counts[row] = count;
    storedMatches[row] = matchCount;
    matches[row] = matchCount;
  }

  /** Returns where the rows end that have the same key as a row and follow it. */
  int endOfKey(int first) {
    int end = first;
    while (end < size() && keys[end] == keys[first]) {
      end++;
    }
    return end;
  }

  /** Empties the page into a reader, and returns whether that wants more. */
  boolean handOver(Predicate<JoinPage> reader) {
    boolean wantsMore = size() == 0 || reader.test(this);
    rows.clear();
    pairBytes = 0;
    return wantsMore;
  }
}
