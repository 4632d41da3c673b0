package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.worker.exchange.DataMessage;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmptyStagesTest {
  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final Set<Integer> exchanged = new TreeSet<>();

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void aStageTakesMessagesOnlyInEpochsInWhichItHasWork(int groupedFrom) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            simulation, new SimulatedCluster.Shape(9, 14, groupedFrom, 1), bank.logs);
    simulation.runFor(Duration.ofSeconds(3));
    Session session = cluster.sessionOn(simulation.nodes().getFirst());
    await(
        session.define(
            "CREATE SOURCE cheques (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')"));
    await(
        session.define(
            """
            CREATE MATERIALIZED VIEW v AS SELECT c, count(*) FROM (
              SELECT count(*) AS c FROM (
                SELECT count(*) AS b FROM (
                  SELECT max(amount) AS a FROM cheques GROUP BY payer) x GROUP BY a) y GROUP BY b) z
            GROUP BY c
            """));
    simulation.runFor(Duration.ofSeconds(12));
    simulation
        .network()
        .dropIf(envelope -> {
          if (envelope.message() instanceof DataMessage.Numbered(_, DataMessage.Rows rows)) {
            exchanged.add(rows.leg().stage());
          }
          return false;
        });

    assertThat(afterCheque(session, 1, 5)).containsExactly("1 1");
    assertThat(exchanged).containsExactly(0, 1, 2, 3);

    assertThat(afterCheque(session, 1, 4)).containsExactly("1 1");
    assertThat(exchanged).containsExactly(0, 1);

    assertThat(afterCheque(session, 2, 6)).containsExactly("2 1");
    assertThat(exchanged).containsExactly(0, 1, 2, 3);
  }

  private List<String> afterCheque(Session session, long payer, long amount) {
    exchanged.clear();
    bank.logs.get("cheques").append(0, payer, 1, amount);
    simulation.runFor(Duration.ofSeconds(3));
    return await(session.query("TABLE v", await(session.latest())));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofSeconds(30), operation::isDone);
    return operation.join();
  }
}
