package io.tidemark.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;

/** A few longs for each key from 0 to a count, which many threads may change at once. */
public final class Counters {
  private final AtomicLongArray cells;
  private final int keys;
  private final int width;

  public Counters(int keys, int width) {
    this.keys = keys;
    this.width = width;
    cells = new AtomicLongArray(Math.multiplyExact(keys, width));
  }

  public int keys() {
    return keys;
  }

  public long get(int key, int counter) {
    return cells.getPlain(key * width + counter);
  }

  /** Brings a key's counters into the cache, and returns a number that means nothing. */
  long touch(int key) {
    return get(key, 0) + get(key, width - 1);
  }

  public void add(int key, int counter, long amount) {
    cells.addAndGet(key * width + counter, amount);
  }

  // Reading first spares a hot key's cache line a write that would change nothing.
  public void raise(int key, int counter, long value) {
    if (get(key, counter) < value) {
      cells.accumulateAndGet(key * width + counter, value, Math::max);
    }
  }

  void setBit(int key, int counter, long bit) {
    if ((get(key, counter) & (1L << bit)) == 0) {
      cells.accumulateAndGet(key * width + counter, 1L << bit, (a, b) -> a | b);
    }
  }
}
