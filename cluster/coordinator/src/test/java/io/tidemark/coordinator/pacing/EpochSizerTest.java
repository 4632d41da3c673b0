package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.state.ReviewNeed;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.EpochTimes;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EpochSizerTest {
  private final EpochSizer sizer = new EpochSizer();
  private final List<Long> epochMillis = new ArrayList<>();
  private long nowNanos;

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

  @ParameterizedTest
  @CsvSource({"390, false", "1000, false", "1000, true"})
  void epochsThatAreSlowWhateverTheirSizeStillTakeInTheLoad(long fixedMillis, boolean bystanders) {
    assertThat(lagMillisAfterLoad(fixedMillis, 100, bystanders)).isLessThan(5 * fixedMillis);
  }

  @Test
  void epochsThatAreSlowForTheirEventsStayShortUnderOverload() {
    assertThat(lagMillisAfterLoad(10, 10, false)).isGreaterThan(60_000);
    assertThat(epochMillis.subList(20, epochMillis.size())).allMatch(millis -> millis < 1100);
  }

  /** Offers a lane 20 events a millisecond for five minutes. */
  private long lagMillisAfterLoad(long fixedMillis, int eventsPerMilli, boolean bystanders) {
    long waiting = 0;
    while (nowNanos < Duration.ofMinutes(5).toNanos()) {
      int events = (int) Math.min(waiting, eventsPerLane());
      long millis = fixedMillis + events / eventsPerMilli;
      sizer.bystanders(bystanders, 1, nowNanos);
      seal(events, millis);
      waiting += 20 * millis - events;
      sizer.trailing(waiting / 20, Timings.DIRECT, nowNanos);
    }
    return waiting / 20;
  }

  private void seal(int events, long millis) {
    long closedNanos = nowNanos;
    nowNanos += Duration.ofMillis(millis).toNanos();
    epochMillis.add(millis);
    sizer.observe(
        closedNanos,
        nowNanos,
        List.of(
            new EpochResult(
                1,
                List.of(),
                List.of(),
                events,
                false,
                ReadingEffort.NONE,
                1,
                new TreeMap<>(),
                List.of(),
                new TreeMap<>(),
                ReviewNeed.NONE,
                EpochTimes.NONE)),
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
              ReadingEffort.NONE,
              1,
              new TreeMap<>(),
              List.of(),
              new TreeMap<>(),
              ReviewNeed.NONE,
              EpochTimes.NONE);
      sizer.observe(0, 0, List.of(result), plan, Duration.ZERO);
      sizer.trailing(60_000, Timings.DIRECT, 0);
    }
    return sizer.leastLength(Timings.DIRECT);
  }
}
