package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plays ordered pairs of faults that are never healed. As long as enough workers are sound, and
 * each shard has a sound copy, commits must resume.
 */
class LastingFaultsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(12);

  enum Fault {
    DEAD,
    FROZEN,
    HUNG_DISK,
    DEAF,
    ISOLATED;

    void strike(Payments payments, int number) {
      SimulatedNode node = payments.node(number);
      Simulation simulation = payments.simulation;
      switch (this) {
        case DEAD -> node.kill();
        case FROZEN -> node.pause();
        case HUNG_DISK -> node.slowLoops(name -> name.contains("log"), Duration.ofDays(1));
        case DEAF ->
            simulation.nodes().stream()
                .filter(other -> !other.equals(node))
                .forEach(other -> simulation.network().cut(other.id(), node.id()));
        case ISOLATED -> simulation.network().isolate(List.of(node.id()));
      }
    }
  }

  private static Payments cluster(int nodes) {
    Payments payments = new Payments(new Shape(nodes, 10, WorkerGroups.GROUPED_FROM, 1));
    assertThat(payments.pay(0, 1)).isTrue();
    return payments;
  }

  private static void assertCommitsResume(Payments payments, int gateway) {
    Duration began = payments.simulation.now();
    assertThat(payments.pay(gateway, 1)).as("a write is confirmed").isTrue();
    assertThat(payments.simulation.now().minus(began)).isLessThan(PATIENCE);
  }

  static Stream<Arguments> pairs() {
    return Stream.of(Fault.values())
        .flatMap(first -> Stream.of(Fault.values()).map(second -> Arguments.of(first, second)));
  }

  /** One of the two is a coordinator, so a majority of those is left. */
  @ParameterizedTest
  @MethodSource("pairs")
  void oneAfterTheOtherAmongFourNodes(Fault first, Fault second) {
    Payments payments = cluster(4);
    first.strike(payments, 3);
    assertCommitsResume(payments, 0);
    second.strike(payments, 2);

    assertCommitsResume(payments, 0);
    assertThat(payments.count(0)).contains(3);
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void bothAtOnceAmongFiveNodes(Fault first, Fault second) {
    Payments payments = cluster(5);
    first.strike(payments, 4);
    second.strike(payments, 3);

    assertCommitsResume(payments, 0);
    assertThat(payments.count(0)).contains(2);
  }

  /** The worker that was cut off is still on probation when it is needed. */
  @ParameterizedTest
  @EnumSource
  void afterAHealedCutAmongThreeNodes(Fault second) {
    Payments payments = cluster(3);
    int leader = payments.nodesWhere("is_leader")[0];
    List<Integer> others = Stream.of(0, 1, 2).filter(node -> node != leader).toList();
    NodeId one = payments.node(others.getFirst()).id();
    NodeId other = payments.node(others.getLast()).id();
    payments.simulation.network().cut(one, other);
    payments.simulation.network().cut(other, one);
    for (int seconds = 0; seconds < 40; seconds++) {
      assertThat(payments.pay(leader, 1)).isTrue();
      payments.simulation.runFor(Duration.ofSeconds(1));
    }
    payments.simulation.network().heal();
    payments.simulation.runFor(Duration.ofSeconds(10));
    int relied =
        IntStream.of(payments.nodesWhere("copies_in_sync > 0 AND NOT is_leader"))
            .findFirst()
            .orElseThrow();
    second.strike(payments, relied);

    assertCommitsResume(payments, leader);
    assertThat(payments.count(leader)).contains(42);
  }

  @ParameterizedTest
  @EnumSource
  void aWorkerThatReturnsBesideAnIllOneCatchesUp(Fault second) {
    Payments payments = cluster(4);
    payments.kill(3);
    assertCommitsResume(payments, 0);
    second.strike(payments, 2);
    payments.start(3);

    assertCommitsResume(payments, 0);
    assertThat(payments.count(0)).contains(3);
  }
}
