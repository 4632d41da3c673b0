package io.tidemark.worker.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class EpochBudgetShareTest {
  private final EpochBudgetShare pace = new EpochBudgetShare();

  private double shareAfter(long millis, long changedBytes) {
    pace.observe(Duration.ofMillis(millis).toNanos(), changedBytes);
    return pace.share();
  }

  @Test
  void budgetsShrinkWhileLargeEpochsAreSlowAndThenGrowAgain() {
    assertThat(shareAfter(400, 30 << 20)).isEqualTo(1);
    assertThat(shareAfter(2400, 30 << 20)).isEqualTo(0.25);
    assertThat(shareAfter(60_000, 30 << 20)).isEqualTo(1.0 / 16);
    for (int epoch = 0; epoch < 6; epoch++) {
      assertThat(shareAfter(10, 0)).isLessThan(1);
    }
    assertThat(shareAfter(10, 0)).isEqualTo(1);
  }

  @Test
  void aSmallEpochThatIsSlowChangesNothing() {
    assertThat(shareAfter(5000, 1000)).isEqualTo(1);
  }
}
