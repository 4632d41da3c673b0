package io.tidemark.coordinator.builds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class BackfillRaceTest {
  @Test
  void oneBurstEndsNoBackfillWheneverItComes() {
    for (int first = 1; first < 200; first++) {
      int start = first;
      IntToLongFunction gap =
          second -> 10_000 - 10L * second + 1000L * Math.clamp(second - start, 0, 5);
      assertThat(lostAt(gap, _ -> 0)).as("from second %d", start).isEmpty();
      assertThat(lostAt(_ -> 0, gap)).as("from second %d", start).isEmpty();
    }
  }

  @Test
  void aSteadyLossEndsItAfterAMinute() {
    assertThat(lostAt(second -> 100 + second, _ -> 0)).hasValue(60);
    assertThat(lostAt(_ -> 0, second -> 100 + second)).hasValue(60);
  }

  @Test
  void soDoBatchesThatItNeverWorksOff() {
    for (int period : new int[] {12, 45, 150}) {
      IntToLongFunction gap = second -> 1000 + 2L * period * (second / period) - second;
      assertThat(lostAt(gap, _ -> 0)).isPresent();
      assertThat(lostAt(_ -> 0, gap)).isPresent();
    }
  }

  @Test
  void whatStaysTheSameIsNoLoss() {
    assertThat(lostAt(_ -> 100, _ -> 0)).isEmpty();
    assertThat(lostAt(_ -> 0, _ -> 100)).isEmpty();
  }

  private static OptionalInt lostAt(IntToLongFunction events, IntToLongFunction storedBytes) {
    BackfillRace race = new BackfillRace();
    for (int second = 0; second < 900; second++) {
      long gap = events.applyAsLong(second);
      if (race.isLost(
          new BackfillRace.Gap(second * 1_000_000_000L, gap, gap),
          storedBytes.applyAsLong(second))) {
        return OptionalInt.of(second);
      }
    }
    return OptionalInt.empty();
  }
}
