package io.tidemark.fakes;

import io.tidemark.runtime.Clock;
import java.time.Duration;

/** A clock that moves only when its test says so. */
public final class ManualClock implements Clock {
  private long nanos;

  public void advance(Duration time) {
    nanos += time.toNanos();
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return nanos / 1_000_000;
  }
}
