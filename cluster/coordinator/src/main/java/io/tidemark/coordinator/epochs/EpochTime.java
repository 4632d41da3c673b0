package io.tidemark.coordinator.epochs;

import io.tidemark.plan.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import org.jspecify.annotations.Nullable;

/**
 * The time of a generation's epochs. It rises, except in the first epoch whose catalog resets it.
 */
final class EpochTime {
  private long micros;
  private int resets;

  EpochTime(CommittedEpoch last, Catalog itsCatalog) {
    micros = last.timeMicros();
    resets = itsCatalog.timeResets();
  }

  /** Returns the time of the next barrier, which is that of the epoch that it closes. */
  long atBarrier(@Nullable UncommittedEpoch closing, long agreedMillis) {
    int resetsNow = closing == null ? resets : closing.planned.catalog().timeResets();
    micros = Math.max(resetsNow == resets ? micros + 1 : 0, agreedMillis * 1000);
    resets = resetsNow;
    return micros;
  }
}
