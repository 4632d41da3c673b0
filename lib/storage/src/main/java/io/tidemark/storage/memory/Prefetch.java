package io.tidemark.storage.memory;

/**
 * Java has no prefetch instruction. A tight loop of loads that do not depend on each other does the
 * same, since the processor has dozens of their misses in flight at once. It also pays before
 * stores, whose misses are served nearly one by one.
 */
public final class Prefetch {
  /** Written now and then, so that the compiler cannot drop the loads. */
  static long sink;

  private static final long UNLIKELY = 0x5bd1e995L;

  private Prefetch() {}

  /** Fetches up to a cache line's worth of bytes from each address. */
  public static void each(long[] addresses, int from, int to, int bytes) {
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += Native.getLong(addresses[i]);
    }
    if (bytes > Long.BYTES) {
      for (int i = from; i < to; i++) {
        sum += Native.getLong(addresses[i] + bytes - Long.BYTES);
      }
    }
    consume(sum);
  }

  /** Fetches the cache lines of some bytes. */
  public static void range(long address, int bytes) {
    long sum = 0;
    for (int done = 0; done < bytes; done += Memory.CACHE_LINE_BYTES) {
      sum += Native.getLong(address + done);
    }
    consume(sum);
  }

  /** Takes the sum of a loop's loads, so that they are not dropped. */
  public static void consume(long sum) {
    if (sum == UNLIKELY) {
      sink = sum;
    }
  }
}
