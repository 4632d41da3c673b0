package io.tidemark.coordinator.placement;

import java.util.IntSummaryStatistics;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Six workers share a load by their weights. Their lanes show a change only gradually. */
class WeightsTest {
  private static final List<NodeId> WORKERS =
      IntStream.range(0, 6).mapToObj(i -> new NodeId("w" + i)).toList();
  private static final NodeId ODD = WORKERS.getLast();

  private final Weights weights = new Weights(List.of());
  private final Map<NodeId, Double> busy = new HashMap<>();

  WeightsTest() {
    weights.startEqual(WORKERS);
  }

  @Test
  void equalWorkersKeepTheirWeightsThroughAnOverload() {
    assertThat(secondsBehind(30, 1.5, 1)).isEqualTo(30);
    assertThat(WORKERS).allMatch(worker -> weights.of(worker) == 100);
  }

  @Test
  void aWorkerAtAQuarterOfItsSpeedIsRelievedForGoodAndGetsItsWorkBackOnceItRecovers() {
    assertThat(secondsBehind(15, 0.6, 0.25)).isLessThan(10);
    assertThat(secondsBehind(120, 0.6, 0.25)).isLessThan(5);
    assertThat(WORKERS.subList(0, 5)).allMatch(worker -> weights.of(worker) == 100);

    assertThat(secondsBehind(12, 0.6, 1)).isZero();
    assertThat(weights.of(ODD)).isEqualTo(100);
  }

  @Test
  void theWeightOfAWorkerAtHalfItsSpeedSettles() {
    secondsBehind(20, 0.85, 0.5);
    IntSummaryStatistics seen = new IntSummaryStatistics();
    for (int second = 0; second < 60; second++) {
      secondsBehind(1, 0.85, 0.5);
      seen.accept(weights.of(ODD));
    }

    assertThat(seen.getMin()).isBetween(40, 58).isEqualTo(seen.getMax());
  }

  @Test
  void aReturningWorkerGetsItsShareWhileIngestIsBehind() {
    weights.keepOnly(WORKERS.subList(0, 5));

    secondsBehind(12, 1, 0.95);

    assertThat(weights.of(ODD)).isGreaterThanOrEqualTo(90);
  }

  @Test
  void aReturningWorkerTakesOnlyWhatItsColdCodeCanBear() {
    weights.keepOnly(WORKERS.subList(0, 5));

    assertThat(secondsBehind(20, 0.6, 0.6)).isZero();
    assertThat(weights.of(ODD)).isBetween(50, 90);
    assertThat(secondsBehind(8, 0.6, 1)).isZero();
    assertThat(weights.of(ODD)).isEqualTo(100);
  }

  @Test
  void aWorkerThatIsMerelyBusierLosesNothingWhileTheTablesAreFresh() {
    assertThat(secondsBehind(30, 0.6, 0.7)).isZero();
    assertThat(weights.of(ODD)).isEqualTo(100);
  }

  /** Runs at a share of the full capacity, and counts the seconds in which some worker was full. */
  private int secondsBehind(int seconds, double load, double oddSpeed) {
    int behind = 0;
    for (int second = 0; second < seconds; second++) {
      int total = WORKERS.stream().mapToInt(weights::of).sum();
      boolean full = false;
      for (NodeId worker : WORKERS) {
        double speed = worker.equals(ODD) ? oddSpeed : 1;
        double needed = load * WORKERS.size() * weights.of(worker) / total / speed;
        full |= needed > 1;
        busy.merge(worker, Math.min(1, needed), (old, now) -> 0.6 * old + 0.4 * now);
      }
      behind += full ? 1 : 0;
      weights.review(busy, full);
    }
    return behind;
  }
}
