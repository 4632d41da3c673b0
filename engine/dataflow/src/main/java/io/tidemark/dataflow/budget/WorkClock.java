package io.tidemark.dataflow.budget;

import io.tidemark.runtime.Clock;
import java.util.function.LongSupplier;

/**
 * The times by which views are paced and charged. Both come from the platform, so that a simulation
 * does not depend on the machine that runs it.
 *
 * @param cpuNanos that of the calling thread, or 0 where it is not measured
 */
public record WorkClock(LongSupplier nanos, LongSupplier cpuNanos) {
  /** No time passes on it. */
  public static final WorkClock STILL = new WorkClock(() -> 0, () -> 0);

  public static WorkClock of(Clock clock) {
    return new WorkClock(clock::nanos, clock::threadCpuNanos);
  }
}
