package io.tidemark.dataflow.join;

import io.tidemark.types.BytesVector;
import java.util.function.Consumer;

/** Some stored rows of one side. A page is bounded, so one key may have any number of rows. */
final class Page {
  static final int CAPACITY = 1024;

  /** Each is a join key and the rest of a row. */
  final BytesVector rows = new BytesVector();

  /** For each row, the number of its key among those that were asked for. */
  final int[] keys = new int[CAPACITY];

  final long[] counts = new long[CAPACITY];
  final long[] storedMatches = new long[CAPACITY];
  final long[] matches = new long[CAPACITY];

  int size() {
    return rows.size;
  }

  /** Sets all but the string of a row. */
  void describe(int row, int key, long count, long matchCount) {
    keys[row] = key;
    counts[row] = count;
    storedMatches[row] = matchCount;
    matches[row] = matchCount;
  }

  void handOver(Consumer<Page> consumer) {
    if (size() > 0) {
      consumer.accept(this);
      rows.clear();
    }
  }
}
