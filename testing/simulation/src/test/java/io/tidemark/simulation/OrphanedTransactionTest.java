package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Build;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A transaction's backfill lasts only as long as the process that has its writes. */
class OrphanedTransactionTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLog wires = new EventLog(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("wires", wires));

  @Test
  void itEndsSoonAfterItsGatewayRestarts() {
    SimulatedNode gateway = simulation.nodes().getLast();
    backfillOn(gateway);

    gateway.kill();
    gateway.start();
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(builds()).isEmpty();
  }

  @Test
  void aNewLeaderDoesNotStartTheWaitAgain() {
    SimulatedNode gateway = simulation.nodes().getLast();
    backfillOn(gateway);

    gateway.kill();
    gateway.start();
    simulation.runFor(Duration.ofSeconds(12));
    simulation.nodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(13));

    assertThat(builds()).isEmpty();
  }

  @Test
  void itOutlastsAPauseOfItsGatewayAndRestartsOfTheOthers() {
    SimulatedNode gateway = simulation.nodes().getLast();
    backfillOn(gateway);

    gateway.pause();
    simulation.runFor(Duration.ofSeconds(8));
    gateway.resume();
    for (SimulatedNode node : simulation.nodes().subList(0, 2)) {
      simulation.runFor(Duration.ofSeconds(5));
      node.restart();
    }
    simulation.runFor(Duration.ofSeconds(8));

    assertThat(builds()).hasSize(1);
  }

  private void backfillOn(SimulatedNode gateway) {
    IntStream.range(0, 300_000).forEach(_ -> wires.append(simulation.random(), 0));
    simulation.runFor(Duration.ofSeconds(3));
    Session session = cluster.sessionOn(gateway);
    CompletableFuture<Void> commit =
        session
            .define(Bank.SCHEMA.getFirst())
            .thenCompose(_ -> session.latest())
            .thenCompose(epoch ->
                session.commit(
                    epoch,
                    1,
                    List.of(
                        "CREATE TABLE applied (n int)",
                        "CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires"),
                    List.of("INSERT INTO applied VALUES (1)"),
                    new CompletableFuture<>()));
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(commit).isNotDone();
    assertThat(builds()).hasSize(1);
  }

  private List<Build> builds() {
    return cluster.sessionOn(simulation.nodes().getFirst()).cluster().newest().catalog().builds();
  }
}
