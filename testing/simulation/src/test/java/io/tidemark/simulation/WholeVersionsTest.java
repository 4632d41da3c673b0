package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.Simulation;
import io.tidemark.protocol.ToWorker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A view is published only when it has all that it should. */
class WholeVersionsTest {
  private static final String SOURCE =
      "CREATE SOURCE %s (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')";
  private static final String SEEN = "CREATE OR REPLACE MATERIALIZED VIEW seen AS SELECT ";
  private static final String MOVED = SEEN + "count(*) FROM again";

  /** Divides by zero for the payee 1000, whom no random event has. */
  private static final String SHARES = "count(*), sum(amount / (payee - 1000)) FROM wires";

  private final Simulation simulation = new Simulation(1);
  private final EventLog wires = new EventLog(2);

  /** The source {@code again} reads the same log as {@code wires}, over a link of its own. */
  private final EventLog again = wires.overAnotherLink();

  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("wires", wires, "again", again));

  WholeVersionsTest() {
    append(300);
    simulation.runFor(Duration.ofSeconds(2));
    define(SOURCE.formatted("wires"));
  }

  @Test
  void aReplacementDoesNotMoveToASourceThatHasNeverAnswered() {
    define(SEEN + "count(*) FROM wires");
    again.setReachable(false);
    define(SOURCE.formatted("again"));
    define("ALTER SOURCE again PAUSE");

    assertThatThrownBy(() -> define(MOVED)).hasMessageContaining("again cannot be read");
    assertThat(seen()).isEqualTo(readable());
  }

  @Test
  void aReplacementDoesNotMoveToAPausedSource() {
    define(SEEN + "count(*) FROM wires");
    define(SOURCE.formatted("again"));
    define("ALTER SOURCE again PAUSE");

    assertThatThrownBy(() -> define(MOVED)).hasMessageContaining("again is paused");
    assertThat(seen()).isEqualTo(readable());
  }

  @Test
  void aReplacementWaitsForASourceThatTrailsAndNoCountFalls() {
    define(SEEN + "count(*) FROM wires");
    define(SOURCE.formatted("again"));
    define("CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM again");
    again.stallReaders(true);
    append(300);
    simulation.runFor(Duration.ofSeconds(5));

    CompletableFuture<?> replaced = session().define(SEEN + "* FROM other");
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(replaced).isNotDone();

    again.stallReaders(false);
    long before = seen();
    for (int stepsAfter = 0; stepsAfter < 10; stepsAfter += replaced.isDone() ? 1 : 0) {
      assertThat(simulation.now()).isLessThan(Duration.ofMinutes(2));
      append(5);
      simulation.runFor(Duration.ofMillis(30));
      long now = seen();
      assertThat(now).isGreaterThanOrEqualTo(before);
      before = now;
    }
    assertThat(replaced).isCompleted();
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(seen()).isEqualTo(readable());
  }

  @Test
  void aFirstViewThatHasBegunToReadWaitsOutAnOutage() {
    append(20_000);
    CompletableFuture<?> created = createFirstViewUntilItReads(SEEN + "count(*) FROM wires");
    wires.setReachable(false);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(created).isNotDone();

    wires.setReachable(true);
    await(created);
    assertThat(seen()).isEqualTo(readable());
  }

  @Test
  void aBackfillFailsOnlyIfItKeepsLosingGround() {
    define(SEEN + "count(*) FROM wires");
    wires.stallReplays(true);
    CompletableFuture<?> replaced = session().define(SEEN + "count(*), sum(amount) FROM wires");
    simulation.runFor(Duration.ofSeconds(70));
    assertThat(replaced).isNotDone();

    for (int second = 0; second < 60; second++) {
      append(5);
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(replaced).isCompletedExceptionally();
    assertThat(replaced.exceptionNow()).hasMessageContaining("keeps losing ground");
    assertThat(seen()).isEqualTo(readable());
  }

  @Test
  void aBackfillOutlastsOneBurst() {
    define(SEEN + "count(*) FROM wires");
    wires.stallReplays(true);
    CompletableFuture<?> replaced = session().define(SEEN + "count(*), sum(amount) FROM wires");
    simulation.runFor(Duration.ofSeconds(55));
    append(5);
    simulation.runFor(Duration.ofSeconds(15));

    wires.stallReplays(false);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(replaced).isCompleted();
  }

  @Test
  void theFirstViewOfAnUpsertSourceFailsIfTheSourceStops() {
    define(
        "CREATE SOURCE again (payer BIGINT PRIMARY KEY, payee BIGINT, amount BIGINT) WITH (connector = 'simulated', envelope = 'upsert')");
    simulation.runFor(Duration.ofSeconds(1));
    again.breakReaders();

    assertThatThrownBy(() -> define(MOVED)).hasMessageContaining("again has stopped");
  }

  @Test
  void aViewDoesNotWaitForAPausedSourceWhoseUnreadEventsAreGone() {
    define(SEEN + "count(*) FROM wires");
    define("ALTER SOURCE wires PAUSE");
    append(20);
    wires.expireAll();

    assertThatThrownBy(() ->
            define(
                "CREATE MATERIALIZED VIEW rest WITH (history = 'available') AS SELECT count(*) FROM wires"))
        .hasMessageContaining("resume it first");
  }

  /** The event comes at every moment from before the statement to after the switch. */
  @Test
  void anEventThatFailsWhileItsArgumentIsBeingDroppedIsNeverLost() {
    IntStream.range(0, 40)
        .parallel()
        .forEach(step -> new WholeVersionsTest().dropArgumentAndFailAfter(8L * step));
  }

  private void dropArgumentAndFailAfter(long millis) {
    define(SEEN + SHARES);
    CompletableFuture<?> replaced = session().define(SEEN + "count(*) FROM wires");
    simulation.runFor(Duration.ofMillis(millis));
    wires.append(0, 1, 1000, 1);
    simulation.await("the replacement", Duration.ofSeconds(30), replaced::isDone);
    if (replaced.isCompletedExceptionally()) {
      assertThat(replaced.exceptionNow()).hasMessageContaining("run the statement again");
      define(SEEN + "count(*) FROM wires");
    }
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(seen()).as("after %d ms", millis).isEqualTo(readable());
  }

  @Test
  void aTransactionWhoseOwnWriteSpoilsTheKeptStateBackfillsInstead() {
    replaceBesideAFailingWrite();
  }

  private void replaceBesideAFailingWrite() {
    String query = " AS SELECT count(*), max(amount / n) FROM wires JOIN rates ON payer = id";
    define("CREATE TABLE rates (id BIGINT, n BIGINT)");
    define("CREATE MATERIALIZED VIEW seen" + query);

    CompletableFuture<?> committed =
        session()
            .commit(
                await(session().latest()),
                1,
                List.of(
                    "CREATE TABLE versions (n BIGINT)",
                    "CREATE OR REPLACE MATERIALIZED VIEW seen WITH (on_error = 'skip')" + query),
                List.of("INSERT INTO rates VALUES (0, 0)", "INSERT INTO versions VALUES (2)"),
                new CompletableFuture<>());

    await(committed);
    assertThat(query("SELECT count(*) FROM rates")).isOne();
    assertThat(query("SELECT count(*) FROM versions")).isOne();
    assertThat(seen()).isZero();
  }

  /** The write is then refused in the first epoch after the rollback, which still has the build. */
  @Test
  void suchATransactionAlsoBackfillsWhileEpochsAreSlow() {
    simulation
        .network()
        .delay(sent -> Duration.ofMillis(sent.message() instanceof ToWorker.Barrier ? 150 : 0));
    replaceBesideAFailingWrite();
  }

  @Test
  void aReplacementDoesNotMoveToASourceThatRejectsAsManyEventsButOthers() {
    long first = wires.ends()[0] + wires.ends()[1];
    for (long offset = first; offset < first + 1000; offset += 10) {
      wires.reject(offset);
      again.reject(offset);
    }
    wires.reject(first + 12);
    again.reject(first + 14);
    while (wires.ends()[0] < first + 1000) {
      wires.append(0, 1, 1, 1);
    }
    define(SEEN + "count(*) FROM wires");
    define(SOURCE.formatted("again"));

    assertThatThrownBy(() -> define(MOVED)).hasMessageContaining("again may have rejected events");
  }

  @Test
  void sourcesWithManyRejectionsAreLevelledForAMoveAndThenReadOn() {
    rejectManyEventsInBoth();
    CompletableFuture<?> moved = session().define(MOVED);
    while (!moved.isDone() && simulation.now().toSeconds() < 120) {
      append(1);
      simulation.runFor(Duration.ofMillis(10));
    }
    await(moved);

    assertBothReadOn();
  }

  @Test
  void whatArrivesWhileTheyAreLevelledDoesNotHoldUpTheNewSourcesFirstView() {
    rejectManyEventsInBoth();
    define("DROP MATERIALIZED VIEW over_again");
    wires.stallReaders(true);
    append(100);
    simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<?> moved = session().define(MOVED);
    simulation.runFor(Duration.ofSeconds(2));
    append(10);
    simulation.runFor(Duration.ofSeconds(1));
    wires.stallReaders(false);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(moved).isCompleted();

    simulation.runFor(Duration.ofSeconds(2));
    assertThat(seen()).isEqualTo(readable());
  }

  @Test
  void aMoveThatCannotBeCheckedBecauseTheOldSourceStandsStillIsRefused() {
    rejectManyEventsInBoth();
    define("ALTER SOURCE wires PAUSE");
    append(100);

    assertThatThrownBy(() -> define(MOVED)).hasMessageContaining("again may have rejected events");
    define("ALTER SOURCE wires RESUME");
    assertBothReadOn();
  }

  /** The later ones lie closer together, so they are joined into spans. */
  private void rejectManyEventsInBoth() {
    for (long offset = 0; offset < 20_000; offset += offset < 160 ? 4 : 2) {
      wires.reject(offset);
      again.reject(offset);
    }
    define(SOURCE.formatted("again"));
    define(SEEN + "count(*) FROM wires");
    define("CREATE MATERIALIZED VIEW over_wires AS SELECT count(*) FROM wires");
    define("CREATE MATERIALIZED VIEW over_again AS SELECT count(*) FROM again");
  }

  private void assertBothReadOn() {
    append(100);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(List.of(seen(), query("TABLE over_wires"), query("TABLE over_again")))
        .containsOnly(readable());
  }

  private CompletableFuture<?> createFirstViewUntilItReads(String sql) {
    CompletableFuture<?> created = session().define(sql);
    while (query("SELECT coalesce(sum(next_offset), 0) FROM tidemark.source_offsets") == 0) {
      simulation.runFor(Duration.ofMillis(10));
    }
    return created;
  }

  private void append(int events) {
    IntStream.range(0, events).forEach(_ -> wires.append(simulation.random(), 0));
  }

  private long readable() {
    return IntStream.range(0, 2)
        .mapToObj(partition -> wires.before(partition, Long.MAX_VALUE))
        .flatMap(events -> events.stream().filter(event -> !wires.rejects(event)))
        .count();
  }

  private long seen() {
    return query("SELECT count FROM seen");
  }

  private long query(String sql) {
    return Long.parseLong(
        await(session().latest().thenCompose(epoch -> session().query(sql, epoch))).getFirst());
  }

  private void define(String sql) {
    await(session().define(sql));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofSeconds(60), operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
