package io.tidemark.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LevellingTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");

  private final Levelling levelling = new Levelling();
  private final Map<NodeId, Integer> weights = new HashMap<>();
  private int age;
  private int handovers;

  @Test
  void aBacklogShiftsWorkFromTheSlowestOnce() {
    run(120, true, 1, 1, 0.6);

    assertThat(handovers).isOne();
    assertThat(weight(C)).isBetween(58, 62);
    assertThat(weight(A)).isEqualTo(100);
  }

  @Test
  void aWorkerThatHasRecoveredGetsItsShareBack() {
    run(20, true, 1, 1, 0.5);
    run(60, true, 1, 1, 1);

    assertThat(weight(C)).isGreaterThan(85);
  }

  @Test
  void nothingMovesForASmallDifferenceOrAShortBacklog() {
    run(120, true, 1, 0.95, 0.9);
    run(60, false, 1, 1, 0.5);
    run(7, true, 1, 1, 0.5);

    assertThat(handovers).isZero();
  }

  private int weight(NodeId node) {
    return weights.getOrDefault(node, 100);
  }

  /**
   * Lets three workers of these speeds run at the pace of the one that is slowest for its share.
   */
  private void run(int seconds, boolean backlog, double a, double b, double c) {
    for (int second = 0; second < seconds; second++) {
      Map<NodeId, Double> loads =
          new HashMap<>(Map.of(A, weight(A) / a, B, weight(B) / b, C, weight(C) / c));
      double most = loads.values().stream().max(Double::compare).orElseThrow();
      loads.replaceAll((_, load) -> 0.9 * load / most);
      levelling.observe(loads, Duration.ofSeconds(age++).toNanos(), backlog);
      Map<NodeId, Integer> level = levelling.propose(this::weight, 40);
      if (!level.isEmpty()) {
        weights.putAll(level);
        handovers++;
        age = 0;
      }
    }
  }
}
