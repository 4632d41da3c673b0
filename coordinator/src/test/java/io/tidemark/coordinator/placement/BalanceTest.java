package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BalanceTest {
  @Test
  void aNodeThatIsStillSlowGetsNothingBackThoughItHasRoom() {
    assertThat(Balance.levelWeight(21, 0.29, 0.25)).isEqualTo(21);
  }

  @Test
  void aNodeThatHasRecoveredGetsWhatMakesItAsBusyAsTheOthers() {
    assertThat(Balance.levelWeight(20, 0.125, 0.375)).isEqualTo(60);
    assertThat(Balance.levelWeight(60, 0.25, 0.375)).isEqualTo(100);
  }

  @Test
  void anIdleClusterSharesEqually() {
    assertThat(Balance.levelWeight(10, 0, 0)).isEqualTo(100);
  }
}
