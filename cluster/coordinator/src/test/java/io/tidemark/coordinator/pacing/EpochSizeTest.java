package io.tidemark.coordinator.pacing;

import static io.tidemark.coordinator.pacing.ModelWorker.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ReadingEffort;
import io.tidemark.protocol.Timings;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The size and the length of epochs on a model of one lane. */
class EpochSizeTest {
  private final ModelWorker worker = new ModelWorker();
  private final List<Long> epochMillis = new ArrayList<>();
  private final Deque<Integer> budgets = new ArrayDeque<>(List.of(0, 0, 0));
  private long waiting;

  @Test
  void aBacklogMakesEpochsLongOnlyWhileTheyHaveRoomForMore() {
    Duration usual = Timings.DIRECT.epoch();
    assertThat(lengthAfterEpochsOfRoom(0.01)).isEqualTo(usual.multipliedBy(5));
    assertThat(lengthAfterEpochsOfRoom(1)).isEqualTo(usual);
    assertThat(lengthAfterEpochsOfRoom(0.01)).isEqualTo(usual.multipliedBy(5));
  }

  @ParameterizedTest
  @CsvSource({"false, 350, 0, 114285", "true, 350, 0, 71428", "true, 35, 315, 400000"})
  void bystandersMakeEpochsSmaller(boolean exist, long busyMillis, long waitMillis, int events) {
    worker.steering.bystanders(sources(exist), 0);
    seal(100_000, busyMillis, waitMillis);
    worker.steering.workChanged();
    assertThat(eventsPerLane()).isEqualTo(events);
  }

  @Test
  void aSourceThatJoinsOthersStartsWithAboutTheirEvents() {
    worker.steering.workChanged();
    assertThat(eventsPerLane()).isEqualTo(100_000);
    seal(100_000, 100, 0);
    seal(500, 10, 0);
    assertThat(eventsPerLane()).as("after a trickle").isEqualTo(400_000);
    worker.steering.workChanged();
    assertThat(eventsPerLane()).isEqualTo(4000);
  }

  @Test
  void eventsAreNotHeldToThePriceOfAViewThatIsNowPaced() {
    seal(1000, 800, 0);
    assertThat(eventsPerLane()).isEqualTo(500);
    worker.steering.relieved();
    assertThat(eventsPerLane()).isEqualTo(100_000);
  }

  @Test
  void aColdEpochIsForgottenOnceALargerOneWasQuick() {
    seal(1000, 2000, 0);
    seal(4000, 80, 0);
    assertThat(eventsPerLane()).isEqualTo(20_000);
  }

  @Test
  void aFewCheapEventsDoNotHideWhatOthersCost() {
    seal(1000, 800, 0);
    seal(100, 1, 0);
    assertThat(eventsPerLane()).isLessThan(600);
  }

  @Test
  void aSteadyTrickleKeepsTheWholeFloor() {
    for (int epoch = 0; epoch < 2 * Price.EPOCHS; epoch++) {
      seal(5, 60, 0);
    }
    assertThat(eventsPerLane()).isEqualTo(250);
  }

  @Test
  void oneStallIsSoonForgotten() {
    seal(20_000, 3000, 0);
    for (int epoch = 0; epoch < Price.EPOCHS; epoch++) {
      seal(2000, 2, 0);
    }
    assertThat(eventsPerLane()).isEqualTo(16_000);
  }

  @ParameterizedTest
  @CsvSource({"390, false", "1000, false", "1000, true"})
  void epochsThatAreSlowWhateverTheirSizeStillTakeInTheLoad(long fixedMillis, boolean bystanders) {
    assertThat(lagMillisAfterLoad(0, fixedMillis, 100, bystanders)).isLessThan(5 * fixedMillis);
  }

  @ParameterizedTest
  @CsvSource({"390, false", "390, true", "1000, false", "1000, true", "2000, false"})
  void soDoThoseWhoseLanesHaveAFixedCost(long fixedMillis, boolean bystanders) {
    assertThat(lagMillisAfterLoad(fixedMillis, 0, 100, bystanders)).isLessThan(5 * fixedMillis);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void aFixedCostMayComeLaterAndGrow(boolean bystanders) {
    for (long fixedMillis = 10; fixedMillis < 1000; fixedMillis += fixedMillis / 4) {
      var _ = lagMillisAfterLoad(fixedMillis, 0, 200, bystanders);
    }
    assertThat(lagMillisAfterLoad(1000, 0, 200, bystanders)).isLessThan(5000);
  }

  @Test
  void eventsThatGetDearerAreNotTakenForAFixedCost() {
    assertThat(lagMillisAfterLoad(0, 10, 25, false)).isLessThan(1000);
    var _ = lagMillisAfterLoad(0, 10, 3, false);
    assertThat(epochMillis.subList(20, epochMillis.size())).allMatch(millis -> millis < 1100);
  }

  @Test
  void epochsThatAreSlowForTheirEventsStayShortUnderOverload() {
    assertThat(lagMillisAfterLoad(0, 10, 10, false)).isGreaterThan(60_000);
    assertThat(epochMillis.subList(20, epochMillis.size())).allMatch(millis -> millis < 1100);
  }

  @Test
  void waitsThatGrowWithTheEventsAreBoundedToo() {
    for (int epoch = 0; epoch < 30; epoch++) {
      int events = eventsPerLane();
      seal(events, events / 1000, events / 10);
      worker.trail(60_000);
    }
    assertThat(epochMillis.subList(Price.EPOCHS, 30)).allMatch(millis -> millis <= 3000);
  }

  /** Offers a lane 20 events a millisecond for five minutes. Budgets come three epochs late. */
  private long lagMillisAfterLoad(
      long busyMillis, long waitMillis, int eventsPerMilli, boolean bystanders) {
    epochMillis.clear();
    long endNanos = worker.nowNanos + Duration.ofMinutes(5).toNanos();
    while (worker.nowNanos < endNanos) {
      budgets.add(eventsPerLane());
      int events = (int) Math.min(waiting, budgets.remove());
      worker.steering.bystanders(sources(bystanders), worker.nowNanos);
      seal(events, busyMillis + events / eventsPerMilli, waitMillis);
      waiting += 20 * epochMillis.getLast() - events;
      worker.trail(waiting / 20);
    }
    return waiting / 20;
  }

  private static Set<RelationId> sources(boolean any) {
    return any ? Set.of(new RelationId(1)) : Set.of();
  }

  private void seal(int events, long busyMillis, long waitMillis) {
    epochMillis.add(busyMillis + waitMillis);
    ReadingEffort effort = new ReadingEffort(1, events, 0, 0);
    var _ =
        worker.seal(ModelWorker.PLAIN, effort, Map.of(), busyMillis * MILLI, waitMillis * MILLI);
  }

  @Test
  void onlyBusyLanesWithRoomGetLongerEpochs() {
    assertThat(lengthAfterFreshEpochs(15, 0.1)).hasMillis(80);
    assertThat(lengthAfterFreshEpochs(35, 0.1)).hasMillis(140);
    assertThat(lengthAfterFreshEpochs(70, 0.1)).hasMillis(200);
    assertThat(lengthAfterFreshEpochs(70, 1)).as("a full one takes in no more").hasMillis(80);
    assertThat(lengthAfterFreshEpochs(15, 0.1)).hasMillis(80);
  }

  private Duration lengthAfterFreshEpochs(long busyMillis, double shareOfRoom) {
    for (int epoch = 0; epoch < Price.EPOCHS; epoch++) {
      ReadingEffort effort = new ReadingEffort(1, 1000 * busyMillis, 0, shareOfRoom);
      var _ = worker.seal(ModelWorker.PLAIN, effort, Map.of(), busyMillis * MILLI, 0);
    }
    return worker.allocate().length();
  }

  private int eventsPerLane() {
    return worker.steering.eventsPerLane(worker.allocate(), ModelWorker.ROOMY, List.of());
  }

  /** Each takes so much of its room in bytes. */
  private Duration lengthAfterEpochsOfRoom(double share) {
    for (int epoch = 0; epoch < Price.EPOCHS; epoch++) {
      ReadingEffort effort = new ReadingEffort(1, 50_000, 0, share);
      long busyNanos = (share == 1 ? 50 : 250) * MILLI;
      var _ = worker.seal(ModelWorker.PLAIN, effort, Map.of(), busyNanos, 0);
      worker.trail(60_000);
    }
    return worker.allocate().length();
  }
}
