package io.tidemark.router;

import java.time.Duration;

/**
 * Says how long a read waits for one replica before the next is asked too. Thread-safe: an update
 * that a race loses is one sample of many.
 */
final class Patience {
  /** Shorter delays come from the scheduler, and would hit the next replica as well. */
  private static final long LEAST_NANOS = Duration.ofMillis(2).toNanos();

  private static final long ASK_AGAIN_NANOS = Duration.ofMillis(100).toNanos();

  private volatile long usualNanos;

  /** An answer that came too late counts as just in time, so one slow worker changes little. */
  void answeredAfter(long nanos) {
    long usual = usualNanos;
    usualNanos = usual + (Math.min(nanos, promptNanos()) - usual) / 16;
  }

  /**
   * Returns a few times the usual latency while a replica is left to ask. Then it asks ever more
   * rarely, since that adds to the load which may be the cause.
   *
   * @param asked how often the read has been sent, this time too
   */
  long nanos(int asked, int replicas, long waitedNanos) {
    return asked < replicas ? promptNanos() : Math.max(ASK_AGAIN_NANOS, waitedNanos / 2);
  }

  private long promptNanos() {
    return LEAST_NANOS + 3 * usualNanos;
  }
}
