package io.tidemark.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.Cpus;
import org.junit.jupiter.api.Test;

class HeadroomTest {
  private final Headroom headroom = new Headroom();
  private long busy;
  private long idle;
  private long heavy;

  @Test
  void fullCpusNeverHaveEnough() {
    assertThat(after(100, 0, 60)).isFalse();
  }

  @Test
  void starvationEndsItAtOnceAndForAsLongAsItLasts() {
    assertThat(after(40, 70, 20)).isTrue();
    assertThat(after(3, 0, 1)).isFalse();
    for (int i = 0; i < 50; i++) {
      assertThat(after(1, 0, 25)).isFalse();
    }
    assertThat(after(10, 30, 25)).isTrue();
  }

  @Test
  void heavyWorkMayFillTheCpusForAScanButNotForLong() {
    assertThat(after(40, 30, 20)).isTrue();
    assertThat(after(20, 0, 25)).isTrue();
    assertThat(after(10, 0, 25)).isFalse();
  }

  private boolean after(int periods, int idlePercent, int heavyPercent) {
    boolean enough = false;
    for (int i = 0; i < periods; i++) {
      busy += 100 - idlePercent;
      idle += idlePercent;
      heavy += heavyPercent;
      enough = headroom.isEnough(new Cpus.Times(busy, idle), heavy);
    }
    return enough;
  }
}
