package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.cuts.CutTaker;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import org.jspecify.annotations.Nullable;

/**
 * The time of a generation's epochs. It rises, except in the first epoch whose catalog resets it.
 */
final class EpochTime {
  /** The agreed time may move by this much within the skew that the clocks are allowed. */
  private static final long LEAST_LEAP_MICROS = 2_000_000;

  private final ClockLeaps leaps;
  private long micros;
  private boolean isHeld;
  private int resets;
  private long closedMicros;
  private long closedNanos;
  private long lookedNanos;

  /** For how long the leader has stood still since the last epoch was closed. */
  private long stoodNanos;

  EpochTime(CommittedEpoch last, Catalog itsCatalog, ClockLeaps leaps, long nowNanos) {
    this.leaps = leaps;
    leaps.continueAfter(last);
    micros = last.timeMicros();
    closedMicros = micros;
    closedNanos = nowNanos;
    lookedNanos = nowNanos;
    resets = itsCatalog.timeResets();
  }

  /** Returns the time of the next barrier, which is that of the epoch that it closes. */
  long atBarrier(@Nullable UncommittedEpoch closing, long agreedMillis) {
    int resetsNow = closing == null ? resets : closing.planned.catalog().timeResets();
    if (resetsNow != resets) {
      leaps.trustClocks();
    }
    long believedMillis = leaps.believedMillis(agreedMillis);
    isHeld = believedMillis < agreedMillis;
    micros = Math.max(resetsNow == resets ? micros + 1 : 0, believedMillis * 1000);
    resets = resetsNow;
    return micros;
  }

  /** Notes that the leader runs. Whatever froze it may have frozen the producers too. */
  void look(long nowNanos) {
    if (nowNanos - lookedNanos > CutTaker.STANDSTILL_NANOS) {
      stoodNanos += nowNanos - lookedNanos;
    }
    lookedNanos = nowNanos;
  }

  /** Gives an epoch the time of the barrier that has just closed it. */
  void close(UncommittedEpoch epoch, long nowNanos) {
    look(nowNanos);
    long unseenMicros = micros - closedMicros - (nowNanos - closedNanos) / 1000;
    epoch.closedNanos = nowNanos;
    epoch.timeMicros = micros;
    epoch.isTimeHeld = isHeld;
    epoch.leapMicros = (unseenMicros > LEAST_LEAP_MICROS ? unseenMicros : 0) + stoodNanos / 1000;
    stoodNanos = 0;
    closedMicros = micros;
    closedNanos = nowNanos;
  }
}
