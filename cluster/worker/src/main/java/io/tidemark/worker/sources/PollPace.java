package io.tidemark.worker.sources;

import java.time.Duration;

/**
 * Keeps the polls of a source whose views are slow short, since a barrier and all other sources
 * wait for each. Safe from any thread.
 */
final class PollPace {
  /** A full batch usually takes a tenth of this. */
  private static final long AIM_NANOS = Duration.ofMillis(25).toNanos();

  private static final long SLOW_NANOS = 4 * AIM_NANOS;
  private static final int LEAST_EVENTS = 16;
  private static final int UNLIMITED = 1 << 20;

  /** Nothing is known of the first events' cost, and a full batch may take many seconds. */
  private volatile int events = LEAST_EVENTS;

  int events() {
    return events;
  }

  void observe(int read, long tookNanos) {
    int limit = events;
    if (tookNanos > SLOW_NANOS && read > LEAST_EVENTS) {
      events = Math.clamp(read * AIM_NANOS / tookNanos, LEAST_EVENTS, UNLIMITED);
    } else if (read >= limit && tookNanos < AIM_NANOS / 2) {
      events = Math.min(UNLIMITED, 4 * limit);
    }
  }
}
