package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.SinkPosition;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No sink's end loses changes in silence, and none's start repeats or strands what a topic has. */
class SinkSuccessorsTest {
  private static final String KEYED =
      "CREATE SINK out FROM stock WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'id')";
  private static final String LEDGER =
      "CREATE SINK out FROM wires WITH (connector = 'simulated', topic = 'out', envelope = 'append', snapshot = false)";

  private final Bank bank = new Bank();
  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3), bank.logs);
  private final SinkTopics topics = nodes.cluster.topics;
  private int wires;

  @ParameterizedTest
  @ValueSource(strings = {"DROP SINK out", "DROP TABLE stock CASCADE"})
  void aDropWaitsForWhatWasCommittedBeforeIt(String drop) {
    sendOneRow();
    topics.away = true;
    run("INSERT INTO stock VALUES (2)");

    var dropped = nodes.session(0).define(drop);
    nodes.simulation.runFor(Duration.ofSeconds(3));
    topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(3));

    assertThat(dropped).isCompleted();
    assertThat(rows()).containsExactly("1", "2");
  }

  @Test
  void aSinkThatCannotSendIsDroppedOnlyOnceItIsPaused() {
    sendOneRow();
    topics.away = true;
    run("INSERT INTO stock VALUES (2)");

    String advice = "ALTER SINK public.\"out\" PAUSE";
    assertThatThrownBy(() -> run("DROP SINK out"))
        .hasMessageContaining("a drop would discard")
        .hasMessageContaining(advice);
    run(advice);
    run("DROP SINK out");

    assertThat(nodes.query("TABLE tidemark.sinks")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSnapshotIsNotSentToTheTopicOfADroppedSink(boolean areBrokersAway) {
    sendOneRow();
    run("DROP SINK out");
    run("UPDATE stock SET id = 2");

    if (areBrokersAway) {
      topics.away = true;
      run(KEYED);
      topics.away = false;
      nodes.simulation.runFor(Duration.ofSeconds(5));
      assertThat(nodes.query("SELECT state, error FROM tidemark.sinks").getFirst())
          .startsWith("stopped topic out is not empty");
      assertThat(rows()).containsExactly("1");
      run("ALTER SINK out SET (shared_topic = true)");
      run("ALTER SINK out RESUME");
    } else {
      assertThatThrownBy(() -> run(KEYED)).hasMessageContaining("topic out is not empty");
      run(KEYED.replace(")", ", shared_topic = true)"));
    }

    assertThat(rows()).containsExactly("1", "2");
  }

  @Test
  void anEmptySnapshotDoesNotPassTheCheckWhileTheBrokersAreAway() {
    sendOneRow();
    run("DROP SINK out");
    run("DELETE FROM stock");
    topics.away = true;
    run(KEYED);
    nodes.simulation.runFor(Duration.ofSeconds(10));

    topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(5));

    assertThat(nodes.query("SELECT state FROM tidemark.sinks")).containsExactly("stopped");
  }

  @Test
  void aSinkWithoutASnapshotKeepsEvenItsFirstChangesFromADrop() {
    run(Bank.SCHEMA.getFirst());
    topics.away = true;
    run(LEDGER);
    wire(100);

    assertThatThrownBy(() -> run("DROP SINK out")).hasMessageContaining("a drop would discard");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void aTransactionHandsATopicOverWithEachEventOnce(int variant) {
    startLedger();
    topics.flaky = variant % 2 == 1;

    boolean hasSwitched = false;
    for (int attempt = 0; attempt < 20 && !hasSwitched; attempt++) {
      CompletableFuture<?> done = handOver(new CompletableFuture<>());
      for (int step = 0; !done.isDone(); step++) {
        wire(1);
        if (variant > 1 && attempt == 0 && step == 5 * variant) {
          nodes.node(1 + variant % 2).restart();
        }
      }
      hasSwitched = !done.isCompletedExceptionally();
      wire(50);
    }
    topics.flaky = false;

    assertThat(hasSwitched).isTrue();
    assertThatTheLedgerIsWhole();
  }

  @Test
  void aHandoverThatIsCancelledAtAnyMomentLosesNothing() {
    startLedger();
    for (int steps = 0; steps < 60; steps += 4) {
      CompletableFuture<Boolean> cancel = new CompletableFuture<>();
      var _ = handOver(cancel);
      wire(steps);
      cancel.complete(true);
      wire(100);
    }

    assertThatTheLedgerIsWhole();
  }

  @Test
  void aPausedSinkDoesNotHandItsTopicOver() {
    startLedger();
    run("ALTER SINK out PAUSE");
    wire(10);

    var done = handOver(new CompletableFuture<>());
    wire(300);
    assertThatThrownBy(() -> done.getNow(null)).hasMessageContaining("it is paused");
    run("ALTER SINK out RESUME");

    assertThatTheLedgerIsWhole();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aBackupFromTheMiddleOfAHandoverRepeatsNothing(boolean hasEnded, boolean sharesTopic) {
    startLedger();
    run("ALTER SINK out SET (shared_topic = %s)".formatted(sharesTopic));
    CompletableFuture<Boolean> thaw = stallAHandover();
    Snapshot backup = latest();

    try (Snapshot.Hold _ = backup.hold()) {
      if (hasEnded) {
        thaw.complete(true);
        nodes.simulation.runFor(Duration.ofSeconds(2));
        assertThat(latest().catalog().builds()).isEmpty();
      }
      RestoreTest.restoreWithRows(nodes.simulation, backup);
    }

    if (hasEnded) {
      topics.rewritePositions(text -> noLaterThan(backup.epoch(), SinkPosition.parse(text)).text());
      assertThatThrownBy(() -> run("ALTER SINK out RESUME")).hasMessageContaining("topic is ahead");
    } else {
      run("ALTER SINK out RESUME");
      wire(10);
    }
    assertThatTheLedgerIsWhole();
  }

  @Test
  void aNewLeaderKeepsAWaitingSinksChangesFromADropBeforeItHasHeardOfThem() {
    run("CREATE TABLE stock (id BIGINT PRIMARY KEY)");
    run("CREATE MATERIALIZED VIEW shares AS SELECT id, 1 / id AS share FROM stock");
    run(KEYED.replace("stock", "shares"));
    run("INSERT INTO stock VALUES (0), (1)");
    nodes.simulation.network().dropIf(sent -> sent.message() instanceof ToCoordinator.SliceStatus);
    nodes.startOn(nodes.copyDisks());

    assertThatThrownBy(() -> run("DROP SINK out")).hasMessageContaining("a drop would discard");
  }

  /** A successor may have sent only some of what it kept while it waited. */
  private static SinkPosition noLaterThan(long epoch, SinkPosition found) {
    Stamp stamp = new Stamp(found.point().stamp().generation(), Math.min(epoch, found.epoch()));
    HistoryPoint point = new HistoryPoint(stamp, found.point().generationId());
    return new SinkPosition(found.history(), found.cluster(), point, found.key(), found.copies());
  }

  /** Freezes one of the old sink's commits, later and later, until that lies just before a cut. */
  private CompletableFuture<Boolean> stallAHandover() {
    for (int steps = 0; steps < 50; steps++) {
      var _ = handOver(new CompletableFuture<>());
      wire(steps);
      CompletableFuture<Boolean> thaw = new CompletableFuture<>();
      topics.thaw = thaw;
      wire(100);
      nodes.simulation.runFor(Duration.ofSeconds(1));
      if (!latest().catalog().builds().isEmpty()) {
        return thaw;
      }
      thaw.complete(true);
      wire(100);
    }
    throw new AssertionError("no handover has stalled");
  }

  private Snapshot latest() {
    return nodes.outcome(nodes.session(0).latest()).orElseThrow();
  }

  private void sendOneRow() {
    run("CREATE TABLE stock (id BIGINT PRIMARY KEY)");
    run("INSERT INTO stock VALUES (1)");
    run(KEYED);
  }

  private void startLedger() {
    run(Bank.SCHEMA.getFirst());
    run("CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM wires");
    run(LEDGER);
    wire(50);
  }

  private CompletableFuture<?> handOver(CompletableFuture<?> cancel) {
    Session session = nodes.session(0);
    return session
        .latest()
        .thenCompose(epoch ->
            session.commit(epoch, wires, List.of("DROP SINK out", LEDGER), List.of(), cancel));
  }

  private void wire(int count) {
    for (int i = 0; i < count; i++) {
      bank.logs.get("wires").append(0, wires++, 0, 1);
      nodes.simulation.runFor(Duration.ofMillis(10));
    }
  }

  private void assertThatTheLedgerIsWhole() {
    nodes.simulation.runFor(Duration.ofSeconds(20));
    assertThat(rows())
        .isEqualTo(IntStream.range(0, wires).mapToObj(n -> n + " 0 1").sorted().toList());
  }

  private List<String> rows() {
    return topics.rowsAt("out", Long.MAX_VALUE);
  }

  private void run(String sql) {
    nodes.runAndWait(sql);
  }
}
