package io.tidemark.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RoundPeriodTest {
  private static final long MILLI = 1_000_000;

  private final RoundPeriod period = new RoundPeriod(0);
  private long nowNanos;

  @Test
  void manyGatewaysAreSlowedOnlyWhileTheyAreBusy() {
    assertThat(periodAfterTwoSeconds(3)).isZero();
    assertThat(periodAfterTwoSeconds(24)).isBetween(5 * MILLI, 7 * MILLI);
    assertThat(periodAfterTwoSeconds(1)).isZero();
  }

  /** Each gateway would like a round every millisecond. */
  private long periodAfterTwoSeconds(int gateways) {
    long periodNanos = 0;
    for (long end = nowNanos + 2000 * MILLI; nowNanos < end; ) {
      nowNanos += Math.max(MILLI, periodNanos) / gateways;
      periodNanos = period.afterRound(nowNanos);
    }
    return periodNanos;
  }
}
