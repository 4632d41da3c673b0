package io.tidemark.coordinator.epochs;

import io.tidemark.protocol.CommittedEpoch;

/**
 * Numbers a generation's first epoch by the clock. A cluster cannot always know that it has lost
 * commits, and clients hold their numbers as pins. But epochs follow each other more slowly than
 * this clock ticks, so no earlier history has reached its number.
 */
final class EpochNumbers {
  private static final long PER_MILLISECOND = 10;

  private EpochNumbers() {}

  static long firstAfter(CommittedEpoch last, long wallMillis) {
    // Only this helps if the numbers are ahead, because the clocks once were.
    long elapsedMillis = last.wallMillis() == 0 ? 0 : Math.max(0, wallMillis - last.wallMillis());
    return Math.max(
        wallMillis * PER_MILLISECOND, last.epoch() + 1 + elapsedMillis * PER_MILLISECOND);
  }
}
