package io.tidemark.storage.table;

import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;

/**
 * Java has no prefetch instruction. A tight loop of loads that do not depend on each other does the
 * same, since the processor has dozens of their misses in flight at once.
 */
final class Prefetch {
  /** Written now and then, so that the compiler cannot drop the loads. */
  static long sink;

  private static final long UNLIKELY = 0x5bd1e9955bd1e995L;

  private Prefetch() {}

  static void rows(long[] rows, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum +=
          Native.getLong(rows[i])
              + Native.getLong(rows[i] + Memory.CACHE_LINE_BYTES - 2 * Long.BYTES);
    }
    consume(sum);
  }

  static void homes(HashIndex index, int[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int home = index.home(hashes[i]);
      sum += index.get(home) + index.get(home + 2);
    }
    consume(sum);
  }

  private static void consume(long sum) {
    if (sum == UNLIKELY) {
      sink = sum;
    }
  }
}
