package io.tidemark.coordinator.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SettingsWatchTest {
  private static final long COMMITTED = 100_000;

  private final SettingsWatch watch = new SettingsWatch();

  @Test
  void aQuickChangeOfLeaderLeavesNoTimeUnwatched() {
    assertThat(watch.unwatchedMillis(COMMITTED, 101_000)).isZero();
    watch.see(102_000);
    assertThat(watch.unwatchedMillis(0, 102_100)).isZero();
  }

  @Test
  void anOutageCountsFromTheFirstEpochAfterIt() {
    assertThat(watch.unwatchedMillis(COMMITTED, 160_000)).isEqualTo(Long.MAX_VALUE);
    watch.see(161_000);
    watch.see(163_000);
    assertThat(watch.unwatchedMillis(163_000, 163_100)).isEqualTo(161_000);
  }

  @Test
  void soDoesOneInWhichTheClocksWereSetBack() {
    watch.see(50_000);
    assertThat(watch.unwatchedMillis(COMMITTED, 50_100)).isEqualTo(50_000);
  }

  @Test
  void soDoesATimeWithoutAnswers() {
    watch.see(101_000);
    watch.see(130_000);
    assertThat(watch.unwatchedMillis(COMMITTED, 130_100)).isEqualTo(130_000);
  }
}
