package io.tidemark.coordinator.reads;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeId;
import org.junit.jupiter.api.Test;

class RoundPeriodTest {
  private static final long ROUND_TRIP_NANOS = 50_000;

  @Test
  void aFewGatewaysAreNeverSlowed() {
    assertThat(periodOf(3)).isZero();
  }

  @Test
  void aHundredGatewaysShareEightThousandRoundsASecond() {
    assertThat(100 * 1e9 / periodOf(100)).isBetween(6000.0, 10_000.0);
  }

  /** Has each gateway ask as often as it may, for some seconds. */
  private static long periodOf(int gateways) {
    RoundPeriod period = new RoundPeriod(0);
    long periodNanos = 0;
    int asker = 0;
    for (long nanos = 0; nanos < 5_000_000_000L; ) {
      nanos += Math.max(ROUND_TRIP_NANOS, periodNanos) / gateways;
      periodNanos = period.afterRound(new NodeId("gateway" + asker++ % gateways), nanos);
    }
    return periodNanos;
  }
}
