package io.tidemark.gateway.subscribe;

import io.tidemark.gateway.admission.Admission;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells feeds that wait behind too many scans from those that wait for a fault to pass: in the
 * first case scans keep ending. It belongs to the subscriptions' thread.
 */
final class ScanPace {
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long WINDOW_NANOS = Admission.MAX_WAIT_NANOS;

  private final LongSupplier clock;
  private long workedNanos;
  private long steadySinceNanos;

  ScanPace(LongSupplier clock) {
    this.clock = clock;
    workedNanos = clock.getAsLong();
    steadySinceNanos = workedNanos;
  }

  /** Notes that a scan has had a turn. */
  void worked() {
    long nanos = clock.getAsLong();
    if (nanos - workedNanos > LONGEST_PAUSE_NANOS) {
      steadySinceNanos = nanos;
    }
    workedNanos = nanos;
  }

  /** Returns whether scans have worked without a pause for some seconds. */
  boolean isSteady() {
    return clock.getAsLong() - workedNanos <= LONGEST_PAUSE_NANOS
        && workedNanos - steadySinceNanos >= WINDOW_NANOS;
  }
}
