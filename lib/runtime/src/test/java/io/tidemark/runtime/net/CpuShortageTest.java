package io.tidemark.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuShortageTest {
  private long nowMillis;
  private long waitedMillis = 60_000;
  private long ranMillis;
  private final CpuShortage shortage =
      new CpuShortage(
          () -> nowMillis * 1_000_000, () -> waitedMillis * 1_000_000, () -> ranMillis * 1_000_000);

  @Test
  void onlyLongWaitsOfLateCountAndThoseForAFewSeconds() {
    assertThat(shortage.exists()).isFalse();
    assertThat(after(1000, 100)).isFalse();
    assertThat(after(1000, 400)).isTrue();
    assertThat(after(4000, 0)).isTrue();
    assertThat(after(2000, 0)).isFalse();
  }

  @Test
  void aWaitBehindTheProcessesOwnThreadsIsNoShortage() {
    assertThat(shortage.exists()).isFalse();
    ranMillis += 590;
    assertThat(after(1000, 300)).as("a new leader compiles its code").isFalse();
    ranMillis += 1000;
    assertThat(after(1000, 500)).as("it catches up").isFalse();
    ranMillis += 333;
    assertThat(after(1000, 300)).as("three nodes share the processors").isTrue();
  }

  private boolean after(long millis, long ofWhichWaiting) {
    nowMillis += millis;
    waitedMillis += ofWhichWaiting;
    return shortage.exists();
  }
}
