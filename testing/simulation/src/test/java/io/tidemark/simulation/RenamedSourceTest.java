package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A transaction treats a source the same whether or not it also renames it. */
class RenamedSourceTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLog wires = new EventLog(2);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("wires", wires, "draft", wires));

  @Test
  void theCommitWaitsUntilASourceThatStartsAtTheEndKnowsWhereThatIs() {
    simulation.runFor(Duration.ofSeconds(3));
    wires.setReachable(false);
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    List<String> ddl =
        List.of(
            "CREATE TABLE applied (n int)",
            "CREATE SOURCE draft (payer BIGINT) WITH (connector = 'simulated', start_at = 'latest')",
            "ALTER SOURCE draft RENAME TO wires");

    CompletableFuture<Void> commit =
        session
            .latest()
            .thenCompose(epoch ->
                session.commit(
                    epoch,
                    1,
                    ddl,
                    List.of("INSERT INTO applied VALUES (1)"),
                    new CompletableFuture<>()));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(commit).isNotDone();

    wires.setReachable(true);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(commit).isCompleted();
  }
}
