package io.tidemark.connectors.kafka;

import java.time.Duration;

/** How much the next fetch from one broker may bring, by the link's speed and by its quota. */
final class FetchSize {
  static final int LEAST_BYTES = 64 << 10;
  private static final int MOST_BYTES = 8 << 20;

  /** After a recovery all readers fetch at once, and the first epoch needs something from each. */
  private static final int FIRST_BYTES = 512 << 10;

  /**
   * Fetches are sized to take about this long beyond a round trip, so that events flow evenly over
   * a slow link.
   */
  private static final long FETCH_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * Under a quota they are sized to wait this long. Smaller ones lose more to their cut last batch.
   */
  private static final long THROTTLE_NANOS = Duration.ofSeconds(2).toNanos();

  /** A broker measures a quota over 11 s by default. Until it is used up, fetches seem quick. */
  private static final long QUOTA_NANOS = Duration.ofSeconds(30).toNanos();

  private int bytes = FIRST_BYTES;
  private long growsFromNanos;

  FetchSize(long nowNanos) {
    growsFromNanos = nowNanos;
  }

  /** Returns the size of a fetch for which memory has so much room. */
  int within(long roomBytes) {
    return Math.clamp(roomBytes, LEAST_BYTES, bytes);
  }

  /** Only a fetch that was half full says anything about the link. */
  void answered(long fetchedBytes, long sentNanos, long nowNanos, Duration roundTrip) {
    if (fetchedBytes >= bytes / 2) {
      fit(
          fetchedBytes * (FETCH_NANOS + roundTrip.toNanos()) / Math.max(1, nowNanos - sentNanos),
          nowNanos - growsFromNanos >= 0 ? 4L * bytes : bytes);
    }
  }

  /**
   * A broker sends nothing for a fetch that would pass its quota, but has the reader wait as if it
   * had. The larger the fetch, the more of the quota goes unused.
   */
  void throttled(Duration wait, long nowNanos) {
    fit(bytes * THROTTLE_NANOS / wait.toNanos(), bytes);
    growsFromNanos = nowNanos + wait.toNanos() + QUOTA_NANOS;
  }

  void failed() {
    bytes = LEAST_BYTES;
  }

  private void fit(long fitting, long mostBytes) {
    bytes = Math.clamp(Math.min(fitting, mostBytes), LEAST_BYTES, MOST_BYTES);
  }
}
