package io.tidemark.connectors.kafka.gaps;

import io.tidemark.runtime.Clock;

/** A reading of both of this node's clocks. */
public record Moment(long nanos, long wallMillis) {
  public static Moment now(Clock clock) {
    return new Moment(clock.nanos(), clock.wallMillis());
  }

  /**
   * The longer time counts: the wall clock may be set back, and the other stands still in sleep.
   */
  long ageMillis(Clock clock) {
    return Math.max((clock.nanos() - nanos) / 1_000_000, clock.wallMillis() - wallMillis);
  }
}
