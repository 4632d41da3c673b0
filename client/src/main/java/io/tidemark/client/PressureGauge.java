package io.tidemark.client;

import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;

/** Tells from the epochs and the workers' answers whether ingest is short of time. Thread-safe. */
final class PressureGauge {
  /** Half of the promised freshness, so that queries give way before the promise is broken. */
  private static final long BEHIND_MILLIS = 1000;

  private static final long BEHIND_FOR_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long STRAINED_FOR_NANOS = Duration.ofMillis(10).toNanos();

  private final Clock clock;
  private Map<RelationId, SourceProgress> previous = Map.of();
  private volatile long behindUntilNanos;
  private volatile long strainedUntilNanos;

  PressureGauge(Clock clock) {
    this.clock = clock;
    behindUntilNanos = clock.nanos();
    strainedUntilNanos = behindUntilNanos;
  }

  /** Takes the newest epoch's progress. No CPU would help a source that stands still. */
  synchronized void observe(Map<RelationId, SourceProgress> sources) {
    sources.forEach((id, progress) -> {
      SourceProgress before = previous.get(id);
      long lagMillis = clock.wallMillis() - Math.max(0, progress.completeMillis());
      if (before != null
          && lagMillis > BEHIND_MILLIS
          && !Arrays.equals(progress.offsets(), before.offsets())) {
        behindUntilNanos = clock.nanos() + BEHIND_FOR_NANOS;
      }
    });
    previous = sources;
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
