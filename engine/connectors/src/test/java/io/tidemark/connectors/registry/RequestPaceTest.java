package io.tidemark.connectors.registry;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RequestPaceTest {
  private final RequestPace pace = new RequestPace(0);
  private long nowNanos;

  @Test
  void aRefusalHalvesTheRateWhichComesBackSlowly() {
    assertThat(pollsInASecond(1000)).isEqualTo(1000);
    assertThat(pollsInASecond(100)).isEqualTo(100);
    long sentNanos = nowNanos - 1;
    pace.refused(sentNanos, nowNanos, 0);
    pace.refused(sentNanos, nowNanos, 0);

    assertThat(pollsInASecond(1000)).isZero();
    assertThat(pollsInASecond(1000)).isBetween(45, 55);
    nowNanos += Duration.ofMinutes(2).toNanos();
    assertThat(pollsInASecond(1000)).isBetween(90, 110);
    nowNanos += Duration.ofMinutes(8).toNanos();
    assertThat(pollsInASecond(1000)).isEqualTo(1000);
  }

  @Test
  void aRefusalJustAfterThePauseHalvesItAgain() {
    assertThat(pollsInASecond(100)).isEqualTo(100);
    pace.refused(nowNanos, nowNanos, 2);
    assertThat(pollsInASecond(100) + pollsInASecond(100)).isZero();
    pace.refused(nowNanos, nowNanos, 0);

    assertThat(pollsInASecond(1000)).isZero();
    assertThat(pollsInASecond(1000)).isBetween(23, 27);
  }

  @Test
  void lookUpsGoAheadOfPollsAtTheirCost() {
    assertThat(pollsInASecond(100)).isEqualTo(100);
    pace.refused(nowNanos, nowNanos, 0);
    assertThat(pace.tryTake(nowNanos, false)).isPositive();
    assertThat(pollsInASecond(100)).isZero();

    for (int i = 0; i < 30; i++) {
      assertThat(pace.tryTake(nowNanos, false)).isZero();
    }
    assertThat(pollsInASecond(1000)).isBetween(18, 22);
  }

  private int pollsInASecond(int wanted) {
    int taken = 0;
    for (int i = 0; i < wanted; i++) {
      taken += pace.tryTake(nowNanos, true) == 0 ? 1 : 0;
      nowNanos += Duration.ofSeconds(1).dividedBy(wanted).toNanos();
    }
    return taken;
  }
}
