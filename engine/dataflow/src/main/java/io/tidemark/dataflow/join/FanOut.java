package io.tidemark.dataflow.join;

import io.tidemark.dataflow.budget.TurnBudget;

/** Adds up how many pairs some changes make, and roughly how many bytes those take. */
final class FanOut {

  private long pairs;
  private long bytes;
  private long widestRowBytes;
  private long mostRowBytes;

  /** Adds the pairs of one key's changes with some rows of the other side. */
  void add(JoinChanges changes, int key, long rows, long rowBytes) {
    pairs += changes.countOf(key) * rows;
    mostRowBytes = Math.max(mostRowBytes, rowBytes);
    widestRowBytes = Math.max(widestRowBytes, rowBytes / Math.max(1, rows));
    bytes +=
        changes.countOf(key) * (rowBytes + TurnBudget.ROW_OVERHEAD_BYTES * rows)
            + changes.bytesOf(key) * rows;
  }

  long pairs() {
    return pairs;
  }

  void noteRow(int rowBytes) {
    widestRowBytes = Math.max(widestRowBytes, rowBytes);
  }

  /** Returns the most bytes of rows that were added together, which none of them can exceed. */
  long mostRowBytes() {
    return mostRowBytes;
  }

  /** Returns the size of the widest row that was noted, or else the largest mean size for a key. */
  long widestRowBytes() {
    return widestRowBytes;
  }

  long bytes() {
    return bytes;
  }
}
