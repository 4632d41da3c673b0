package io.tidemark.coordinator.epochs;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import org.jspecify.annotations.Nullable;

/**
 * The time of a generation's epochs. It rises, except in the first epoch whose catalog resets it.
 */
final class EpochTime {
  /** The agreed time may move by this much within the skew that the clocks are allowed. */
  private static final long LEAST_LEAP_MICROS = 2_000_000;

  private long micros;
  private int resets;
  private long closedMicros;
  private long closedNanos;

  EpochTime(CommittedEpoch last, Catalog itsCatalog, long nowNanos) {
    micros = last.timeMicros();
    closedMicros = micros;
    closedNanos = nowNanos;
    resets = itsCatalog.timeResets();
  }

  /** Returns the time of the next barrier, which is that of the epoch that it closes. */
  long atBarrier(@Nullable UncommittedEpoch closing, long agreedMillis) {
    int resetsNow = closing == null ? resets : closing.planned.catalog().timeResets();
    micros = Math.max(resetsNow == resets ? micros + 1 : 0, agreedMillis * 1000);
    resets = resetsNow;
    return micros;
  }

  /** Gives an epoch the time of the barrier that has just closed it. */
  void close(UncommittedEpoch epoch, long nowNanos) {
    long unseenMicros = micros - closedMicros - (nowNanos - closedNanos) / 1000;
    epoch.closedNanos = nowNanos;
    epoch.timeMicros = micros;
    epoch.leapMicros = unseenMicros > LEAST_LEAP_MICROS ? unseenMicros : 0;
    closedMicros = micros;
    closedNanos = nowNanos;
  }
}
