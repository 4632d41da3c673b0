package io.tidemark.gateway.subscribe;

import io.tidemark.gateway.admission.Admission;
import java.time.Duration;

/**
 * Tells feeds that wait behind too many scans from those that wait for a fault to pass: in the
 * first case scans keep ending. It belongs to the subscriptions' thread.
 */
final class ScanPace {
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long WINDOW_NANOS = Admission.MAX_WAIT_NANOS;

  private long workedNanos = System.nanoTime();
  private long steadySinceNanos = workedNanos;

  /** Notes that a scan has had a turn. */
  void worked() {
    long nanos = System.nanoTime();
    if (nanos - workedNanos > LONGEST_PAUSE_NANOS) {
      steadySinceNanos = nanos;
    }
    workedNanos = nanos;
  }

  /** Returns whether scans have worked without a pause for some seconds. */
  boolean isSteady() {
    return System.nanoTime() - workedNanos <= LONGEST_PAUSE_NANOS
        && workedNanos - steadySinceNanos >= WINDOW_NANOS;
  }
}
