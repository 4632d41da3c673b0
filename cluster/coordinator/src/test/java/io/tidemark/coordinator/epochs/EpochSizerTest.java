package io.tidemark.coordinator.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochSizerTest {
  private final EpochSizer sizer = new EpochSizer();

  @Test
  void aBacklogMakesEpochsLongOnlyWhileTheyHaveRoomForMore() {
    Duration usual = Timings.DIRECT.epoch();

    assertThat(lengthAfterEpochs(/* full= */ false)).isEqualTo(usual.multipliedBy(5));
    assertThat(lengthAfterEpochs(/* full= */ true)).isEqualTo(usual);
    assertThat(lengthAfterEpochs(/* full= */ false)).isEqualTo(usual.multipliedBy(5));
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 100000", "true, 1, 71428", "true, 0.1, 75000"})
  void bystandersMakeEpochsSmaller(boolean exist, double busy, int events) {
    sizer.bystanders(exist, busy, 0);
    seal(100_000, 350);

    assertThat(eventsPerLane()).isEqualTo(events);
  }

  @Test
  void aSourceThatJoinsOthersStartsWithAboutTheirEvents() {
    sizer.sourceJoined();
    assertThat(eventsPerLane()).isEqualTo(100_000);

    seal(500, 10);
    sizer.sourceJoined();
    assertThat(eventsPerLane()).isEqualTo(5000);
  }

  private void seal(int events, long millis) {
    sizer.observe(
        0,
        Duration.ofMillis(millis).toNanos(),
        List.of(
            new EpochResult(
                1,
                List.of(),
                List.of(),
                events,
                false,
                1,
                new TreeMap<>(),
                List.of(),
                new TreeMap<>())),
        new EpochPlan(new Stamp(1, 1), null, 1000, List.of(), List.of()),
        Duration.ZERO);
  }

  private int eventsPerLane() {
    return sizer.eventsPerLane(
        new ToCoordinator.Strain(0, 0, 0, 1, Long.MAX_VALUE, false), List.of());
  }

  private Duration lengthAfterEpochs(boolean full) {
    EpochPlan plan = new EpochPlan(new Stamp(1, 1), null, 1000, List.of(), List.of());
    for (int epoch = 0; epoch < 30; epoch++) {
      EpochResult result =
          new EpochResult(
              epoch,
              List.of(),
              List.of(),
              100,
              full,
              1,
              new TreeMap<>(),
              List.of(),
              new TreeMap<>());
      sizer.observe(0, 0, List.of(result), plan, Duration.ZERO);
      sizer.trailing(60_000, Timings.DIRECT, 0);
    }
    return sizer.leastLength(Timings.DIRECT);
  }
}
