package io.tidemark.runtime;

import io.tidemark.types.WorkLimit;
import java.time.Duration;

/**
 * A limit to the CPU time of one stretch of work on one thread, which a pause or a busy machine
 * does not use up. It counts from when it is first asked.
 */
public final class CpuBudget implements WorkLimit {
  /** Asking for the CPU time is a system call. */
  private static final long SAMPLE_NANOS = 1_000_000;

  private final Clock clock;
  private final long limitNanos;
  private boolean asked;
  private long sampledNanos;
  private long firstCpuNanos;
  private boolean spent;

  public CpuBudget(Clock clock, Duration limit) {
    this.clock = clock;
    this.limitNanos = limit.toNanos();
  }

  @Override
  public boolean isReached() {
    long nanos = clock.nanos();
    if (!asked) {
      asked = true;
      sampledNanos = nanos;
      firstCpuNanos = clock.threadCpuNanos();
    } else if (!spent && nanos - sampledNanos >= SAMPLE_NANOS) {
      sampledNanos = nanos;
      spent = clock.threadCpuNanos() - firstCpuNanos > limitNanos;
    }
    return spent;
  }
}
