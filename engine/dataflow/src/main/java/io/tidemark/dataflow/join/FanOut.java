package io.tidemark.dataflow.join;

import io.tidemark.dataflow.scratch.Allowance;

/** Adds up how many pairs some changes make, and roughly how many bytes those take. */
final class FanOut {

  private long pairs;
  private long bytes;
  private long widestRowBytes;

  /** Adds the pairs of one key's changes with some rows of the other side. */
  void add(JoinChanges changes, int key, long rows, long rowBytes) {
    pairs += changes.countOf(key) * rows;
    widestRowBytes = Math.max(widestRowBytes, rowBytes / Math.max(1, rows));
    bytes +=
        changes.countOf(key) * (rowBytes + Allowance.ROW_OVERHEAD_BYTES * rows)
            + changes.bytesOf(key) * rows;
  }

  long pairs() {
    return pairs;
  }

  /** Returns the mean size of the other side's rows, for the key where that is largest. */
  long widestRowBytes() {
    return widestRowBytes;
  }

  long bytes() {
    return bytes;
  }
}
