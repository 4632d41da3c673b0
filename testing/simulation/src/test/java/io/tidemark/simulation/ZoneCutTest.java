package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with groups commits while two of its three zones cannot reach each other. */
class ZoneCutTest {
  private static final int NODES = 15;

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false"})
  void commitsResumeWhileTheCutLasts(boolean groupsSpanZones, boolean bothWays) {
    IntUnaryOperator zone = node -> node < 3 ? node : (node - 3) / (groupsSpanZones ? 2 : 4) % 3;
    Payments payments =
        new Payments(new Shape(NODES, 24, 4, 2).inZones(node -> "z" + zone.applyAsInt(node)));
    int leader = payments.nodesWhere("is_leader")[0];
    for (int from = 0; from < NODES; from++) {
      for (int to = 0; to < NODES; to++) {
        int origin = zone.applyAsInt(from);
        int target = zone.applyAsInt(to);
        if (origin != leader
            && target != leader
            && (bothWays ? origin != target : origin < target)) {
          payments.simulation.network().cut(payments.node(from).id(), payments.node(to).id());
        }
      }
    }

    // The probation of the zone that was left out ends meanwhile.
    Duration end = payments.simulation.now().plusSeconds(80);
    while (payments.simulation.now().compareTo(end) < 0) {
      Duration sent = payments.simulation.now();
      assertThat(payments.pay(leader, 1)).isTrue();
      assertThat(payments.simulation.now().minus(sent)).isLessThan(Duration.ofSeconds(15));
      payments.simulation.runFor(Duration.ofSeconds(2));
    }
  }
}
