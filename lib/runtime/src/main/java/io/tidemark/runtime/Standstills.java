package io.tidemark.runtime;

import java.time.Duration;

/**
 * Measures for how long this process has lately stood still, by how late a timer fires on a loop
 * that does nothing else. So no amount of work counts, but only pauses and the lack of a CPU. Safe
 * from any thread.
 */
public final class Standstills {
  private static final Duration PULSE = Duration.ofMillis(20);
  private static final long TOLERATED_NANOS = Duration.ofMillis(10).toNanos();

  private final Clock clock;
  private final Loop loop;
  private final HeldTime held;
  private long watchedUntilNanos;
  private boolean isWatching;

  public Standstills(Platform platform) {
    clock = platform.clock();
    loop = platform.newLoop("standstills");
    held = new HeldTime(clock);
  }

  /** Measures for the next second. Without such calls, a node at rest is not woken. */
  public synchronized void watch() {
    watchedUntilNanos = clock.nanos() + Duration.ofSeconds(1).toNanos();
    if (!isWatching) {
      pulse(clock.nanos());
    }
  }

  /** See {@link HeldTime#nanos}. */
  public long nanos() {
    return held.nanos();
  }

  private synchronized void pulse(long dueNanos) {
    held.overdueSince(dueNanos + TOLERATED_NANOS);
    isWatching = dueNanos - watchedUntilNanos < 0;
    if (isWatching) {
      long next = clock.nanos() + PULSE.toNanos();
      loop.schedule(PULSE, () -> pulse(next));
    }
  }
}
