package io.tidemark.worker.sources;

import io.tidemark.dataflow.budget.EpochScheduler;
import io.tidemark.runtime.Clock;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An epoch's time for opening the readers of new sources. Each also starts work on other threads
 * and on the brokers, so hundreds at once would stop all commits for seconds. Safe from any thread.
 */
final class OpeningTime {
  private static final long UNUSED = Long.MIN_VALUE;

  private final Clock clock;
  private final AtomicLong firstNanos = new AtomicLong(UNUSED);

  OpeningTime(Clock clock) {
    this.clock = clock;
  }

  void renew() {
    firstNanos.set(UNUSED);
  }

  /** Returns whether another reader may open. The first of each epoch always may. */
  boolean isLeft() {
    long now = clock.nanos();
    return firstNanos.compareAndSet(UNUSED, now)
        || now - firstNanos.get() < EpochScheduler.SLICE_NANOS;
  }
}
