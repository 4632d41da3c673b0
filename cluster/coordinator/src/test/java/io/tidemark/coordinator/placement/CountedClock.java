package io.tidemark.coordinator.placement;

import io.tidemark.runtime.Clock;
import java.util.function.LongSupplier;

/** Shows the time that a test has counted. */
record CountedClock(LongSupplier counter) implements Clock {
  @Override
  public long nanos() {
    return counter.getAsLong();
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
