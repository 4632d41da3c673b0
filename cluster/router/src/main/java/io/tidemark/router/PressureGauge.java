package io.tidemark.router;

import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Timings;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Tells from the epochs and the workers' answers whether ingest is short of time. Thread-safe. */
final class PressureGauge {
  private static final long STRAINED_FOR_NANOS = Duration.ofMillis(10).toNanos();

  private final Clock clock;
  private final AtomicLong observedEpoch = new AtomicLong();
  private volatile long behindUntilNanos;
  private volatile long strainedUntilNanos;

  PressureGauge(Clock clock) {
    this.clock = clock;
    behindUntilNanos = clock.nanos();
    strainedUntilNanos = behindUntilNanos;
  }

  /** Takes the newest commit's word on whether ingest is behind. */
  void observe(CommittedEpoch epoch, Timings timings) {
    if (observedEpoch.getAndSet(epoch.epoch()) != epoch.epoch()
        && timings.isBehind(epoch.lagMillis())) {
      behindUntilNanos = clock.nanos() + timings.silence().toNanos();
    }
  }

  void workerIsStrained() {
    strainedUntilNanos = clock.nanos() + STRAINED_FOR_NANOS;
  }

  Pressure pressure() {
    long now = clock.nanos();
    if (now - behindUntilNanos >= 0) {
      return Pressure.NONE;
    }
    return now - strainedUntilNanos >= 0 ? Pressure.BEHIND : Pressure.STRAINED;
  }
}
