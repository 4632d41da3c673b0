package io.tidemark.dataflow.time;

import io.tidemark.dataflow.bytes.Scratch;

/** Changes of a batch's rows that are due at later times. */
public final class TimedChanges {
  int size;
  long[] times = {};
  int[] rows = {};
  long[] weights = {};

  public void clear() {
    size = 0;
  }

  public void add(long timeMicros, int row, long weight) {
    if (size == times.length) {
      times = Scratch.atLeast(times, size + 1);
      rows = Scratch.atLeast(rows, size + 1);
      weights = Scratch.atLeast(weights, size + 1);
    }
    times[size] = timeMicros;
    rows[size] = row;
    weights[size++] = weight;
  }
}
