package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with groups commits while two of its three zones cannot reach each other. */
class ZoneCutTest {
  private static final int NODES = 15;

  private Shape shape = new Shape(NODES, 24, 4, 2);
  private Payments payments;
  private int leader;

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false"})
  void commitsResumeWhileTheCutLasts(boolean groupsSpanZones, boolean bothWays) {
    cut(groupsSpanZones, bothWays);

    // The probation of the zone that was left out ends meanwhile.
    assertCommitsFor(80);
  }

  @ParameterizedTest
  @CsvSource({"false, 3, 11", "false, 12, 11", "true, 12, 4", "true, 12, 17", "true, 12, 25"})
  void commitsResumeIfAWorkerDiesDuringTheCut(boolean groupsSpanZones, int victim, int seconds) {
    cut(groupsSpanZones, true);
    assertCommitsFor(seconds);
    payments.kill(victim);

    assertCommitsFor(80);
  }

  @ParameterizedTest
  @CsvSource({"7, 11", "12, 4"})
  void theSameHoldsWithoutGroups(int victim, int seconds) {
    shape = Shape.small(NODES);
    commitsResumeIfAWorkerDiesDuringTheCut(true, victim, seconds);
  }

  /** The three coordinators' gateways are in the three zones. */
  @ParameterizedTest
  @CsvSource({"3, 0", "9, 0", "15, 0", "15, 2"})
  void writesGoThroughTheGatewaysOfAllZones(int nodes, int firstZone) {
    shape = nodes == NODES ? shape : Shape.small(nodes);
    cut(node -> node < 3 ? node : (node + firstZone) % 3, true);
    assertCommitsFor(15);

    for (int round = 0; round < 10; round++) {
      for (int gateway = 0; gateway < 3; gateway++) {
        assertThat(payments.pay(gateway, 1)).as("gateway %d in round %d", gateway, round).isTrue();
      }
      payments.simulation.runFor(Duration.ofSeconds(5));
    }
  }

  @Test
  void aShardWithTwoReplicasBeyondTheCutGetsAnother() {
    payments = new Payments(Shape.small(6).withCoordinators(1));
    for (int near = 1; near <= 3; near++) {
      for (int far = 4; far <= 5; far++) {
        payments.simulation.network().cut(payments.node(near).id(), payments.node(far).id());
        payments.simulation.network().cut(payments.node(far).id(), payments.node(near).id());
      }
    }

    assertCommitsFor(80);
  }

  private void cut(boolean groupsSpanZones, boolean bothWays) {
    cut(node -> node < 3 ? node : (node - 3) / (groupsSpanZones ? 2 : 4) % 3, bothWays);
  }

  private void cut(IntUnaryOperator zone, boolean bothWays) {
    payments = new Payments(shape.inZones(node -> "z" + zone.applyAsInt(node)));
    leader = payments.nodesWhere("is_leader")[0];
    for (int from = 0; from < shape.nodes(); from++) {
      for (int to = 0; to < shape.nodes(); to++) {
        int origin = zone.applyAsInt(from);
        int target = zone.applyAsInt(to);
        if (origin != leader
            && target != leader
            && (bothWays ? origin != target : origin < target)) {
          payments.simulation.network().cut(payments.node(from).id(), payments.node(to).id());
        }
      }
    }
  }

  private void assertCommitsFor(int seconds) {
    Duration end = payments.simulation.now().plusSeconds(seconds);
    while (payments.simulation.now().compareTo(end) < 0) {
      Duration sent = payments.simulation.now();
      assertThat(payments.pay(leader, 1)).isTrue();
      assertThat(payments.simulation.now().minus(sent)).isLessThan(Duration.ofSeconds(15));
      payments.simulation.runFor(Duration.ofSeconds(2));
    }
  }
}
