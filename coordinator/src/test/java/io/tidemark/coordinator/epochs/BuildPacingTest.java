package io.tidemark.coordinator.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BuildPacingTest {
  private final BuildPacing pacing = new BuildPacing();

  @Test
  void buildsStandStillWhileLiveEventsCatchUp() {
    pacing.trailing(1200, second(0));
    assertThat(pacing.replayBudget()).isZero();
    assertThat(pacing.shardsPerLoad()).isZero();

    pacing.trailing(100, second(2));
    assertThat(pacing.replayBudget()).isPositive();
    assertThat(pacing.shardsPerLoad()).isPositive();
  }

  @Test
  void buildsDoNotWaitForEverForLiveEventsThatStayBehind() {
    pacing.trailing(1200, second(0));
    pacing.trailing(1200, second(11));
    assertThat(pacing.replayBudget()).isPositive();
    assertThat(pacing.shardsPerLoad()).isPositive();
  }

  @Test
  void buildsDoNotWaitForADeepBacklog() {
    pacing.trailing(60_000, second(0));
    assertThat(pacing.replayBudget()).isPositive();
  }

  private static long second(int second) {
    return Duration.ofSeconds(second).toNanos();
  }
}
