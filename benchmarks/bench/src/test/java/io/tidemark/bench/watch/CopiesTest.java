package io.tidemark.bench.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;

class CopiesTest {
  private static final int BEFORE_THE_RUN = -1;

  private final Copies copies = new Copies(Instant.EPOCH);

  @Test
  void aNodeThatIsLeftOutWithNoFaultFailsTheRun() {
    look(1, 48, BEFORE_THE_RUN);
    look(2, 32, BEFORE_THE_RUN);
    look(3, 48, BEFORE_THE_RUN);

    assertThat(copies.wereKept()).isFalse();
    assertThat(copies.describe()).contains("TOO FEW in 1 of 3", "32 of 48");
  }

  @Test
  void theStartOfTheClusterExcusesNothing() {
    look(1, 32, BEFORE_THE_RUN);

    assertThat(copies.wereKept()).isFalse();
  }

  @Test
  void aFaultExcusesOnlyUntilAllCopiesAreBack() {
    look(1, 48, 1);
    look(2, 32, 2);
    look(20, 40, 10);
    look(21, 48, 10);
    assertThat(copies.wereKept()).isTrue();
    assertThat(copies.describe()).contains("for up to 10 s after");

    look(22, 32, 10);
    assertThat(copies.wereKept()).isFalse();
  }

  @Test
  void copiesMustComeBackAfterAFault() {
    look(2, 32, 2);
    look(10 + Copies.REBUILD.toSeconds(), 32, 10);

    assertThat(copies.wereKept()).isFalse();
  }

  @Test
  void aClusterThatNeverAnsweredFailsTheRun() {
    assertThat(copies.wereKept()).isFalse();
  }

  private void look(long second, long inSync, long troubledUntil) {
    copies.add(
        new Copies.Look(
            Instant.ofEpochSecond(second), inSync, 48, Instant.ofEpochSecond(troubledUntil)));
  }
}
