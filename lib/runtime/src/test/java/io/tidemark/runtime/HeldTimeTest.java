package io.tidemark.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class HeldTimeTest implements Clock {
  private static final Duration ALLOWANCE = Duration.ofMillis(100);

  private final HeldTime held = new HeldTime(this);
  private long millis = -1000;

  @Test
  void waitsThatEndInTimeCountForNothing() {
    for (int wait = 0; wait < 30; wait++) {
      waitFor(99);
    }
    assertThat(held.nanos()).isZero();
  }

  @Test
  void oneLongWaitCountsInFullOnlyWhileItLasts() {
    long due = held.begin(ALLOWANCE);
    millis += 1000;
    assertThat(heldMillis()).isEqualTo(400);
    millis += 1000;
    assertThat(heldMillis()).isEqualTo(1900);
    held.end(due);
    assertThat(heldMillis()).isEqualTo(400);
  }

  @Test
  void waitsAddUpUntilTheyLeaveTheWindow() {
    waitFor(400);
    waitFor(300);
    assertThat(heldMillis()).isEqualTo(500);
    millis += 2400;
    assertThat(heldMillis()).isEqualTo(100);
  }

  @Test
  void onlyTheLongestOfSeveralIsForgiven() {
    waitFor(800);
    waitFor(900);
    assertThat(heldMillis()).isEqualTo(700 + 400);
  }

  @Test
  void anAnswerAlsoEndsTheWaitForOneThatWasLost() {
    var _ = held.begin(ALLOWANCE);
    millis += 100;
    waitFor(20);
    millis += 1000;
    assertThat(heldMillis()).isEqualTo(20);
  }

  private void waitFor(long length) {
    long due = held.begin(ALLOWANCE);
    millis += length;
    held.end(due);
  }

  private long heldMillis() {
    return held.nanos() / 1_000_000;
  }

  @Override
  public long nanos() {
    return millis * 1_000_000;
  }

  @Override
  public long wallMillis() {
    return millis;
  }
}
