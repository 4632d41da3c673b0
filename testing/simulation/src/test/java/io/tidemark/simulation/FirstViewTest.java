package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When the first view of a source that does not answer comes to be. */
class FirstViewTest {
  private static final String VIEW = "CREATE MATERIALIZED VIEW seen AS SELECT count(*) FROM wires";

  private final Simulation simulation = new Simulation(1);
  private final EventLog wires = new EventLog(2);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("wires", wires));

  FirstViewTest() {
    IntStream.range(0, 100).forEach(_ -> wires.append(simulation.random(), 0));
    simulation.runFor(Duration.ofSeconds(2));
    await(session().define(Bank.SCHEMA.getFirst()));
    simulation.runFor(Duration.ofSeconds(5));
    wires.setReachable(false);
  }

  @Test
  void itWaitsThroughPassingTrouble() {
    CompletableFuture<?> created = session().define(VIEW);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(created).isNotDone();

    wires.setReachable(true);
    await(created);

    long readable =
        IntStream.range(0, 2)
            .mapToObj(partition -> wires.before(partition, Long.MAX_VALUE))
            .flatMap(events -> events.stream().filter(event -> event.amount() != null))
            .count();
    assertThat(seen()).containsExactly(Long.toString(readable));
  }

  @Test
  void manyInOneTransactionComeToBeAfterTheBacklogOfAQuietLog() {
    IntStream.range(0, 3000).forEach(_ -> wires.append(simulation.random(), 0));
    wires.setReachable(true);
    wires.stallReaders(true);
    List<String> views =
        IntStream.range(0, 60).mapToObj(n -> VIEW.replace("seen", "seen" + n)).toList();
    CompletableFuture<?> committed =
        session().commit(await(session().latest()), 1, views, List.of(), new CompletableFuture<>());
    simulation.runFor(Duration.ofSeconds(3));
    wires.stallReaders(false);

    await(committed);
    assertThat(await(session().latest()).catalog().find("seen59")).isPresent();
  }

  @Test
  void itFailsIfTheSourceHasNeverGivenAnEvent() {
    assertThatThrownBy(() -> await(session().define(VIEW)))
        .hasMessageContaining("source wires cannot be read")
        .hasMessageContaining("the log is down");

    assertThat(await(session().latest()).catalog().find("seen")).isEmpty();
  }

  @Test
  void itDoesNotWaitOutAnOutageOfASourceThatIsPaused() {
    await(session().define("ALTER SOURCE wires PAUSE"));
    await(session().define(VIEW));

    assertThat(seen()).containsExactly("0");
  }

  @Test
  void aResumeThatSkipsGapsOutlastsAFailedLookButNotAnOutage() {
    String resume = "ALTER SOURCE wires RESUME WITH (history = 'available')";
    wires.setReachable(true);
    await(session().define(VIEW));
    await(session().define("ALTER SOURCE wires PAUSE"));
    wires.setReachable(false);
    assertThatThrownBy(() -> await(session().define(resume)))
        .hasMessageContaining("cannot be reached");

    CompletableFuture<?> resumed = session().define(resume);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(resumed).isNotDone();
    wires.setReachable(true);
    await(resumed);
  }

  @Test
  void aTransactionThatCommitsMeanwhileDoesNotPublishIt() {
    CompletableFuture<?> committed =
        session()
            .commit(
                await(session().latest()),
                1,
                List.of(
                    "CREATE TABLE draft (n int)",
                    "CREATE MATERIALIZED VIEW drafts AS SELECT count(*) FROM draft",
                    "ALTER TABLE draft RENAME TO ledger"),
                List.of("INSERT INTO ledger VALUES (1)"),
                new CompletableFuture<>());
    CompletableFuture<?> created = session().define(VIEW);
    await(committed);
    assertThat(await(session().latest()).catalog().find("seen")).isEmpty();

    wires.setReachable(true);
    await(created);
    assertThat(seen()).doesNotContain("0");
  }

  private List<String> seen() {
    return await(session().latest().thenCompose(epoch -> session().query("TABLE seen", epoch)));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofSeconds(30), operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
