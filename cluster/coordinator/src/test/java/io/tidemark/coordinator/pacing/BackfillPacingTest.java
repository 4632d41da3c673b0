package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Timings;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackfillPacingTest {
  private final EpochSizer pacing = new EpochSizer();

  @Test
  void buildsStandStillWhileLiveEventsCatchUp() {
    pacing.trailing(1200, Timings.DIRECT, second(0));
    assertThat(pacing.replayBudget()).isZero();
    assertThat(pacing.shardsPerLoad()).isZero();

    pacing.trailing(0, Timings.DIRECT, second(2));
    assertThat(pacing.replayBudget()).isPositive();
    assertThat(pacing.shardsPerLoad()).isPositive();
  }

  @Test
  void buildsDoNotWaitForEverForLiveEventsThatStayBehind() {
    pacing.trailing(1200, Timings.DIRECT, second(0));
    pacing.trailing(1200, Timings.DIRECT, second(11));
    assertThat(pacing.replayBudget()).isPositive();
    assertThat(pacing.shardsPerLoad()).isPositive();
  }

  @Test
  void buildsWaitForAsLongAsLiveEventsGainGround() {
    for (int at = 0; at < 16; at++) {
      pacing.trailing(17_000 - 1000 * at, Timings.DIRECT, second(at));
      assertThat(pacing.replayBudget()).isZero();
    }
  }

  @Test
  void buildsWaitAgainOnceLiveEventsGainGround() {
    pacing.trailing(5000, Timings.DIRECT, second(0));
    pacing.trailing(20_000, Timings.DIRECT, second(15));
    assertThat(pacing.replayBudget()).isPositive();

    pacing.trailing(18_000, Timings.DIRECT, second(20));
    assertThat(pacing.replayBudget()).isZero();
  }

  @Test
  void buildsDoNotWaitForADeepBacklog() {
    pacing.trailing(60_000, Timings.DIRECT, second(0));
    assertThat(pacing.replayBudget()).isPositive();
  }

  private static long second(int second) {
    return Duration.ofSeconds(second).toNanos();
  }
}
