package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BuildsTableTest {
  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();

  @Test
  void aViewIsListedUntilQueriesSeeIt() {
    SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);
    IntStream.range(0, 300).forEach(_ -> bank.logs.get("wires").append(simulation.random(), 0));
    simulation.runFor(Duration.ofSeconds(2));
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    await(session.define(Bank.SCHEMA.getFirst()));
    Snapshot before = await(session.latest());

    var _ = session.define("CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires");
    for (boolean listed : List.of(true, false)) {
      for (int i = 0;
          await(session.query("TABLE tidemark.builds", before)).isEmpty() == listed;
          i++) {
        assertThat(i).isLessThan(100_000);
      }
    }

    assertThat(await(session.latest()).catalog().find("seen")).isPresent();
  }

  private <T> T await(CompletableFuture<T> future) {
    simulation.await("a statement", Duration.ofMinutes(1), future::isDone);
    return future.join();
  }
}
