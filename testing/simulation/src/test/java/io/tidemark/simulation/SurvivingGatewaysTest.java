package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.fakes.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A serving node runs on while the rest of its cluster loses commits that it has served. */
class SurvivingGatewaysTest {
  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3).withServing(1));
  private final SimulatedNode serving = nodes.simulation.nodes().getLast();

  @Test
  void aCoordinatorThatIsMerelyAGenerationBehindStillCounts() {
    int leader = nodes.nodesWhere("is_leader")[0];
    int reader = (leader + 1) % 3;
    nodes.simulation.network().cut(nodes.node(leader).id(), nodes.node(reader).id());
    nodes.simulation.network().cut(nodes.node(reader).id(), nodes.node(leader).id());
    nodes.simulation.runFor(Duration.ofSeconds(8));

    for (int paid = 1; paid <= 3; paid++) {
      assertThat(nodes.pay(leader, 1)).isTrue();
      assertThat(nodes.count(reader)).contains(paid);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void itNeitherServesTheLostCommitsNorHoldsUpTheOthers(int lostGenerations) {
    assertThat(nodes.pay(0, 1)).isTrue();
    List<SimulatedDisk.Image> old =
        IntStream.range(0, 3).mapToObj(n -> nodes.disk(n).copy()).toList();
    for (int generation = 0; generation < lostGenerations; generation++) {
      nodes.kill(0, 1, 2);
      nodes.start(0, 1, 2);
      nodes.simulation.runFor(Duration.ofSeconds(10));
    }
    assertThat(nodes.pay(0, 500)).isTrue();
    assertThat(nodes.count(nodes.cluster.sessionOn(serving))).contains(501);

    nodes.kill(0, 1, 2);
    IntStream.range(0, 3).forEach(n -> nodes.disk(n).restore(old.get(n)));
    nodes.simulation.tolerateHalts(halt -> halt.node().equals(serving.id()));
    nodes.start(0, 1, 2);
    nodes.simulation.runFor(Duration.ofSeconds(10));
    if (!serving.isRunning()) {
      serving.start();
      nodes.simulation.runFor(Duration.ofSeconds(5));
    }

    assertThat(nodes.count(nodes.cluster.sessionOn(serving))).contains(1);
    assertThat(nodes.pay(0, 1)).isTrue();
    assertThat(nodes.count(nodes.cluster.sessionOn(serving))).contains(2);
  }
}
