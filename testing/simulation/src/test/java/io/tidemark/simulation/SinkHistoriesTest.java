package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedDisk;
import io.tidemark.plan.catalog.SinkProgress;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.SinkPosition;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.codec.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Topics and backups outlive their writers, and commits that the cluster has lost. */
class SinkHistoriesTest {
  private static final String CREATE =
      "CREATE SINK out FROM stock WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'id', parallelism = 1)";
  private static final String SUCCEED = CREATE.replace(")", ", shared_topic = true)");

  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3));
  private final SinkTopics topics = nodes.cluster.topics;

  SinkHistoriesTest() {
    run("CREATE TABLE stock (id BIGINT PRIMARY KEY)");
    run(CREATE);
    run("INSERT INTO stock VALUES (1)");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void aSinkStopsIfItsTopicHasCommitsThatTheClusterHasLost(
      boolean inLaterGeneration, boolean epochsPassThemFirst) {
    List<SimulatedDisk.Image> old = nodes.copyDisks();
    if (inLaterGeneration) {
      nodes.startOn(old);
    }
    IntStream.range(2, 6).forEach(id -> run("INSERT INTO stock VALUES (%d)".formatted(id)));
    topics.away = epochsPassThemFirst;
    nodes.startOn(old);
    run("INSERT INTO stock VALUES (9)");
    assertThat(nodes.pay(0, 200)).isTrue();
    topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(2));

    assertThat(status()).startsWith("stopped its topic is ahead").contains("create it again");
  }

  @Test
  void aSinkThatLostCommitsBringBackStopsIfItsSuccessorHasWrittenToItsTopic() {
    List<SimulatedDisk.Image> old = nodes.copyDisks();
    run("DROP SINK out");
    run(SUCCEED);
    run("INSERT INTO stock VALUES (2)");

    nodes.startOn(old);
    nodes.simulation.runFor(Duration.ofSeconds(2));
    assertThat(status()).startsWith("stopped its topic is ahead");

    run("DROP SINK out");
    run(SUCCEED);
    nodes.simulation.runFor(Duration.ofSeconds(2));
    assertThat(status()).isEqualTo("running null");
  }

  @Test
  void aPositionOfRelease040IsAheadIfThisReleaseHadTakenOverBeforeItsEpoch() {
    rewritePositionsAsOf040("$1");

    run("INSERT INTO stock VALUES (9)");
    nodes.simulation.runFor(Duration.ofSeconds(2));

    assertThat(status()).startsWith("stopped its topic is ahead");
  }

  @Test
  void aSinkGoesOnIfTheLostCommitsHadNothingForIt() {
    List<SimulatedDisk.Image> old = nodes.copyDisks();
    assertThat(nodes.pay(0, 20)).isTrue();
    nodes.startOn(old);

    assertThatItSendsTheNextRow();
  }

  @Test
  void aSinkGoesOnFromAPositionOfRelease040() {
    upgradeFrom040();

    assertThatItSendsTheNextRow();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, true", "true, false"})
  void aPausedSinkMendsItsTopicUnlessThatMayStillBeTheOriginals(
      boolean isRestored, boolean hasRun) {
    run("ALTER SINK out PAUSE");
    if (isRestored) {
      restoreFromBackup();
    }
    if (hasRun) {
      run("ALTER SINK out RESUME");
    }
    run("ALTER SINK out PAUSE");
    topics.away = true;
    nodes.simulation.runFor(Duration.ofSeconds(7));

    topics.hanging.add("out");
    topics.away = false;
    nodes.simulation.runFor(Duration.ofSeconds(12));

    assertThat(topics.hanging.isEmpty()).isEqualTo(!isRestored || hasRun);
    assertThat(status()).isEqualTo("paused null");
  }

  @Test
  void aSinkWhoseConsumersAreHeldUpSaysSoAndGoesOnSending() {
    topics.holdup = "held up";
    run("INSERT INTO stock VALUES (2)");
    nodes.simulation.runFor(Duration.ofSeconds(2));

    assertThat(status()).isEqualTo("unreachable held up");
    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).containsExactly("1", "2");
  }

  private void restoreFromBackup() {
    run(Backups.create("1 day"));
    nodes.simulation.runFor(Duration.ofSeconds(10));
    new Backups(nodes.simulation, nodes.cluster).restore(Long.MAX_VALUE);
  }

  private void upgradeFrom040() {
    // As after an upgrade, the position then lies before the cluster's first own epoch.
    restoreFromBackup();
    run("ALTER SINK out RESUME");
    long history =
        Codec.decode(
                nodes.outcome(nodes.session(0).latest()).orElseThrow().origin(), RestorePoint.class)
            .epoch()
            .sinks()
            .getFirst()
            .identity()
            .history();
    rewritePositionsAsOf040(Long.toString(history));
  }

  @Test
  void aWriterThatOpensAfterItsSinkWasDroppedSendsNothing() {
    run("ALTER SINK out PAUSE");
    run("INSERT INTO stock VALUES (2)");
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    topics.gate = gate;
    run("ALTER SINK out RESUME");
    nodes.simulation.network().dropIf(sent -> sent.message() instanceof ToWorker.Ship);
    run("ALTER SINK out PAUSE");
    var _ = nodes.outcome(nodes.session(0).define("DROP SINK out"));

    gate.complete(true);
    nodes.simulation.runFor(Duration.ofSeconds(2));

    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDroppedSinkSendsNothingAfterTheLaterChangesOfOneThatExistedAlready(boolean isAway) {
    run(CREATE.replace("SINK out", "SINK next"));
    run("ALTER SINK out PAUSE");
    run("INSERT INTO stock VALUES (2)");
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    topics.thaw = thaw;
    run("ALTER SINK out RESUME");

    topics.away = isAway;
    run("ALTER SINK out PAUSE");
    run("DROP SINK out");
    nodes.simulation.runFor(Duration.ofSeconds(7));
    topics.away = false;
    run("DELETE FROM stock WHERE id = 2");
    nodes.simulation.runFor(Duration.ofSeconds(2));
    thaw.complete(true);
    nodes.simulation.runFor(Duration.ofSeconds(2));

    assertThat(topics.of("out"))
        .filteredOn(change -> change.key().equals("2"))
        .extracting(SinkTopics.Change::after)
        .containsExactly("2", null);
    assertThat(status()).isEqualTo("running null");
  }

  @Test
  void aRestoredSinkIsNotResumedIfItsSuccessorHasWrittenToItsTopic() {
    RestorePoint backup = backup();
    run("DROP SINK out");
    run(SUCCEED);
    run("INSERT INTO stock VALUES (2)");
    RestoreTest.restore(nodes.simulation, backup, 0, 1, 2);

    assertThatThrownBy(() -> run("ALTER SINK out RESUME")).hasMessageContaining("topic is ahead");
  }

  @Test
  void norIfAnyOtherRecordFollowsItsOwnUnlessItsTopicIsShared() {
    RestorePoint backup = backup();
    topics.intrude("out");
    RestoreTest.restore(nodes.simulation, backup, 0, 1, 2);

    run("ALTER SINK out RENAME TO \"Out\"");
    String remedy = "ALTER SINK public.\"Out\" SET (shared_topic = true)";
    String resume = "ALTER SINK public.\"Out\" RESUME";
    assertThatThrownBy(() -> run(resume)).hasMessageContaining(remedy + "; " + resume);
    run(remedy);
    run(resume);
    run("ALTER SINK \"Out\" RENAME TO out");
    assertThatItSendsTheNextRow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondRestoreForgetsNoSuccessor(boolean hasSuccessor) {
    RestorePoint first = backup();
    if (hasSuccessor) {
      run("DROP SINK out");
      run(SUCCEED);
      run("INSERT INTO stock VALUES (2)");
    }
    RestoreTest.restore(nodes.simulation, first, 0, 1, 2);
    assertThat(nodes.pay(0, 50)).isTrue();
    RestoreTest.restore(nodes.simulation, backup(), 0, 1, 2);

    if (hasSuccessor) {
      assertThatThrownBy(() -> run("ALTER SINK out RESUME")).hasMessageContaining("topic is ahead");
    } else {
      run("ALTER SINK out RESUME");
      assertThatItSendsTheNextRow();
    }
  }

  @Test
  void aResumeIsJudgedAsTheViewOfItsSinkIsReplaced() {
    String view = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT * FROM stock WHERE id > -";
    run("DROP SINK out");
    run(view + 1);
    run(CREATE.replace("stock", "v").replace(")", ", snapshot = false)"));
    RestorePoint backup = backup();
    run("INSERT INTO stock VALUES (2)");
    RestoreTest.restore(nodes.simulation, backup, 0, 1, 2);
    assertThat(nodes.pay(0, 1)).isTrue();

    CompletableFuture<?> replaced = nodes.session(0).define(view + 2);
    List<CompletableFuture<?>> resumes = new ArrayList<>();
    while (!replaced.isDone()) {
      resumes.add(nodes.session(1).define("ALTER SINK out RESUME"));
      nodes.simulation.runFor(Duration.ofMillis(2));
    }
    nodes.simulation.runFor(Duration.ofSeconds(2));

    assertThat(replaced).isCompleted();
    assertThat(resumes).isNotEmpty().allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "other"})
  void aResumeIsJudgedUnderANameThatItsTransactionHasFreed(String table) {
    run("CREATE TABLE %s (id INT PRIMARY KEY)".formatted(table));
    if (!table.equals("old")) {
      run(CREATE.replace("stock", table).replace("out", "old"));
    }
    RestorePoint backup = backup();
    run("INSERT INTO stock VALUES (2)");
    RestoreTest.restore(nodes.simulation, backup, 0, 1, 2);

    List<String> ddl =
        List.of(
            "CREATE TABLE fresh (id INT)",
            "DROP TABLE fresh, %s CASCADE".formatted(table),
            "ALTER SINK out RENAME TO old",
            "ALTER SINK old RESUME");

    assertThatThrownBy(() ->
            nodes.cluster.eventually(session ->
                session
                    .latest()
                    .thenCompose(epoch ->
                        session.commit(epoch, 1, ddl, List.of(), new CompletableFuture<>()))))
        .rootCause()
        .hasMessageContaining("topic is ahead");
  }

  @Test
  void aResumedCopyClaimsEverySliceBeforeItSends() {
    run(CREATE.replace("out", "wide").replace("parallelism = 1", "parallelism = 4"));
    RestorePoint backup = backup();
    SinkProgress original = backup.epoch().sinks().getLast();
    RestoreTest.restore(nodes.simulation, backup, 0, 1, 2);
    run("INSERT INTO stock SELECT generate_series(2, 40)");
    CompletableFuture<Boolean> thaw = new CompletableFuture<>();
    topics.thaw = thaw;

    run("ALTER SINK wide RESUME");
    nodes.simulation.runFor(Duration.ofSeconds(3));
    assertThat(topics.rowsAt("wide", Long.MAX_VALUE)).containsExactly("1");
    thaw.complete(true);
    nodes.simulation.runFor(Duration.ofSeconds(5));

    assertThat(topics.rowsAt("wide", Long.MAX_VALUE)).hasSize(40);
    assertThat(topics.positionsAt("wide").values())
        .hasSize(4)
        .allMatch(text -> SinkPosition.parse(text).conflictWith(original.identity()).isPresent());
  }

  @Test
  void aDroppedNeighbourInARestoredCopyIsNoSuccessor() {
    run("CREATE TABLE more (id BIGINT PRIMARY KEY)");
    run("ALTER SINK out SET (shared_topic = true)");
    run(SUCCEED.replace("out FROM stock", "beside FROM more"));
    RestoreTest.restore(nodes.simulation, backup(), 0, 1, 2);
    run("ALTER SINK out RESUME");
    run("ALTER SINK beside RESUME");
    run("INSERT INTO more VALUES (100)");
    run("DROP SINK beside");
    RestoreTest.restore(nodes.simulation, backup(), 0, 1, 2);

    run("ALTER SINK out RESUME");
    run("INSERT INTO stock VALUES (9)");
    nodes.simulation.runFor(Duration.ofSeconds(2));

    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).containsExactly("1", "100", "9");
  }

  private RestorePoint backup() {
    return RestoreTest.originOf(nodes.outcome(nodes.session(0).latest()).orElseThrow());
  }

  @Test
  void aResumeIsJudgedWithTheRestOfItsTransaction() {
    RestorePoint backup = backup();
    run("INSERT INTO stock VALUES (2)");
    RestoreTest.restore(nodes.simulation, backup, 0, 1, 2);

    assertThatThrownBy(() ->
            nodes.cluster.eventually(session ->
                session.alterTogether("ALTER SINK out RENAME TO other", "ALTER SINK other RESUME")))
        .rootCause()
        .hasMessageContaining("topic is ahead");
  }

  @Test
  void aBackupStopsIfItHasCommitsThatTheClusterHasLost() {
    run(Backups.create("1 day"));
    List<SimulatedDisk.Image> old = nodes.copyDisks();
    assertThat(nodes.pay(0, 50)).isTrue();
    nodes.simulation.runFor(Duration.ofSeconds(10));

    nodes.startOn(old);
    assertThat(nodes.pay(0, 200)).isTrue();
    nodes.simulation.runFor(Duration.ofSeconds(15));

    assertThat(nodes.query("SELECT state, error FROM tidemark.backups").getFirst())
        .startsWith("stopped")
        .contains("commits that this cluster has lost");
  }

  private void assertThatItSendsTheNextRow() {
    run("INSERT INTO stock VALUES (9)");
    nodes.simulation.runFor(Duration.ofSeconds(1));
    assertThat(status()).isEqualTo("running null");
    assertThat(topics.rowsAt("out", Long.MAX_VALUE)).containsExactly("1", "9");
  }

  private void rewritePositionsAsOf040(String history) {
    topics.rewritePositions(
        text -> text.replaceAll("2 (\\S+) \\S+ (\\S+ \\S* \\S+) .*", "1 " + history + " 77 $2"));
  }

  private void run(String sql) {
    nodes.runAndWait(sql);
  }

  private String status() {
    return nodes.query("SELECT state, error FROM tidemark.sinks").getFirst();
  }
}
