package io.tidemark.runtime.system;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.TimeSlice;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
  @Override
  public long nanos() {
    return System.nanoTime();
  }

  @Override
  public long threadCpuNanos() {
    return TimeSlice.cpuNanos();
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }
}
