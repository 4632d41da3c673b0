package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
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

  /** All wait for the slowest, a backlog takes time to drain, and work takes a second to move. */
  @Test
  void theWeightOfAWorkerAtHalfItsSpeedSettles() {
    IntSummaryStatistics seen = new IntSummaryStatistics();
    double backlog = 0;
    int moved = 100;
    for (int second = 0; second < 80; second++) {
      double share = 6.0 * moved / (500 + moved);
      double other = (6 - share) / 5;
      double rate = Math.min(0.7 + backlog, 1 / Math.max(2 * share, other));
      backlog += 0.7 - rate;
      for (NodeId worker : WORKERS) {
        double now = rate * (worker.equals(ODD) ? 2 * share : other);
        busy.merge(worker, now, (old, _) -> 0.6 * old + 0.4 * now);
      }
      moved = weights.of(ODD);
      weights.review(busy, backlog > 0.2);
      if (second >= 20) {
        seen.accept(moved);
      }
    }

    assertThat(seen.getMin()).isBetween(40, 60).isEqualTo(seen.getMax());
  }

  @Test
  void aReturningWorkerGetsItsShareWhileIngestIsBehind() {
    weights.keepOnly(WORKERS.subList(0, 5));

    secondsBehind(12, 1, 0.95);

    assertThat(weights.of(ODD)).isGreaterThanOrEqualTo(90);
  }

  @Test
  void theTimeThatItAppliesDeltasDoesNotHoldAReturningWorkerBack() {
    weights.keepOnly(WORKERS.subList(0, 5));

    for (int second = 0; second < 10; second++) {
      WORKERS.forEach(worker -> busy.put(worker, 0.45 + 0.002 * weights.of(worker)));
      weights.review(busy, true);
    }

    assertThat(weights.of(ODD)).isEqualTo(100);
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
