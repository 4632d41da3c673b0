package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.standing.RelationStates;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.router.Snapshot;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is served, sent and kept while the cheques are behind the wires. */
class SkewTest {
  private static final String MOVES =
      "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT 1 AS id, count(*) AS n FROM (%s) AS moves";
  private static final String WIRES = "SELECT payer FROM wires";
  private static final String CHEQUES = "SELECT payer FROM cheques";
  private static final String BOTH = WIRES + " UNION ALL " + CHEQUES;

  private final Bank bank = new Bank();
  private final EventLog wires = bank.logs.get("wires");
  private final EventLog cheques = bank.logs.get("cheques");
  private final Payments nodes = new Payments(SimulatedCluster.Shape.small(3), bank.logs);

  SkewTest() {
    Bank.SCHEMA.subList(0, 2).forEach(nodes::runAndWait);
    nodes.runAndWait(MOVES.formatted("moves", BOTH));
    nodes.runAndWait(MOVES.formatted("wired", WIRES));
    trade(1);
  }

  @Test
  void anUnreachableSourceIsWaitedForThenNamedAndHoldsUpPins() {
    cheques.setReachable(false);
    trade(3);
    assertThat(state("moves")).contains(Skewed.Aligning.class);
    trade(4);
    assertThat(state("moves")).contains(Skewed.Unaligned.class);
    SqlException refusal = latest().whyUnfinished().orElseThrow();
    assertThat(refusal.state()).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    assertThat(refusal).hasMessageContaining("\"cheques\" is unreachable");
    assertThat(latest().whyCriticalAreUnfinished()).isEmpty();
    assertThat(nodes.query("SELECT n FROM wired")).containsExactly("80");
    assertThat(nodes.query("SELECT cause FROM tidemark.incidents WHERE subject = 'moves'"))
        .singleElement()
        .asString()
        .contains("cheques");

    cheques.setReachable(true);
    run(2);
    assertThat(nodes.query("SELECT n FROM moves")).containsExactly("160");
  }

  @Test
  void aSinkSendsNoSkewedState() {
    nodes.runAndWait(
        "CREATE SINK out FROM moves WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'id')");
    cheques.setReachable(false);
    trade(10);
    assertThat(nodes.query("SELECT state FROM tidemark.sinks")).containsExactly("waiting");
    assertThat(sentCounts()).allMatch(count -> count <= 20 + 20);

    cheques.setReachable(true);
    run(3);
    assertThat(sentCounts()).last().isEqualTo(220L);
    assertThat(sentCounts()).allMatch(count -> count <= 20 + 20 || count >= 220 - 20);
  }

  @Test
  void aBackupGoesOnAndItsCopyRefusesTheViewUntilItHasCaughtUp() {
    Backups backups = new Backups(nodes.simulation, nodes.cluster);
    nodes.runAndWait(Backups.create("1 day"));
    cheques.setReachable(false);
    trade(10);
    run(10);

    backups.restore(Long.MAX_VALUE);
    run(5);
    assertThat(nodes.query("SELECT n FROM wired")).containsExactly("110");
    assertThat(state("moves")).contains(Skewed.Unaligned.class);
    cheques.setReachable(true);
    run(2);
    assertThat(nodes.query("SELECT n FROM moves")).containsExactly("220");
  }

  @Test
  void sourcesThatAllStandStillAreServedAlsoAfterARestart() {
    wires.setReachable(false);
    cheques.setReachable(false);
    trade(10);
    assertThat(nodes.query("SELECT n FROM moves")).containsExactly("20");
    nodes.kill(0, 1, 2);
    nodes.start(0, 1, 2);
    run(10);
    assertThat(nodes.query("SELECT n FROM moves")).containsExactly("20");

    wires.setReachable(true);
    run(2);
    assertThat(isSkewed("moves")).isTrue();
  }

  @Test
  void aSourceThatHasNoEventsHoldsNothingUp() {
    for (int step = 0; step < 100; step++) {
      wires.append(0, 1, 2, 3);
      nodes.simulation.runFor(Duration.ofMillis(100));
      assertThat(state("moves")).isEmpty();
    }
  }

  @Test
  void aPartitionThatWasAddedCountsBeforeItIsRead() {
    cheques.stallReaders(true);
    cheques.addPartition();
    cheques.append(2, 1, 2, 3);
    run(3);
    wires.append(0, 1, 2, 3);
    run(2);
    assertThat(isSkewed("moves") || nodes.query("SELECT n FROM moves").equals(List.of("20")))
        .isTrue();
  }

  @Test
  void aReplacementWaitsUntilTheSourceThatItAddsIsInStep() {
    nodes.runAndWait("ALTER MATERIALIZED VIEW moves SET (skew = 'allow')");
    cheques.setReachable(false);
    trade(4);
    assertThat(state("moves")).isEmpty();

    CompletableFuture<Void> replaced =
        nodes
            .session(0)
            .define(MOVES.formatted("moves WITH (skew = 'refuse')", BOTH + " WHERE payer > 0"));
    for (int second = 0; second < 4; second++) {
      trade(1);
      assertThat(state("moves")).isEmpty();
    }
    cheques.setReachable(true);
    run(5);
    assertThat(replaced).isCompleted();
    assertThat(nodes.query("SELECT n FROM moves")).containsExactly("180");
  }

  @Test
  void aReplacementThatAddsAStoppedSourceFails() {
    cheques.breakReaders();
    trade(3);

    CompletableFuture<Void> replaced =
        nodes.session(0).define(MOVES.formatted("wired", "SELECT 1 FROM moves"));
    run(5);

    assertThat(replaced).isCompletedExceptionally();
    assertThat(replaced.exceptionNow()).hasMessageContaining("source cheques has stopped");
    assertThat(nodes.query("SELECT n FROM wired")).containsExactly("40");
  }

  @Test
  void aStoppedSourcesOwnViewIsServedOnlyAfterAPause() {
    nodes.runAndWait(
        "CREATE SINK out FROM wired WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'id')");
    trade(1);
    wires.breakReaders();
    trade(4);

    assertThat(statusOf("wired").orElseThrow().message()).contains("source \"wires\" has stopped");
    assertThat(sentCounts()).last().isEqualTo(20L);
    assertThat(latest().whyUnfinished()).isEmpty();

    nodes.runAndWait("ALTER SOURCE public.wires PAUSE");
    assertThat(nodes.query("SELECT n FROM wired")).containsExactly("20");
    assertThat(state("moves")).contains(Skewed.SourceStopped.class);
    nodes.runAndWait("ALTER MATERIALIZED VIEW moves SET (skew = 'allow')");
    assertThat(nodes.query("SELECT n FROM moves")).containsExactly("80");
  }

  @Test
  void aPausedSourceIsNotExemptButHoldsUpNoBuildOrPin() {
    nodes.runAndWait("ALTER SOURCE cheques PAUSE");
    trade(4);

    assertThat(statusOf("moves").orElseThrow().message()).contains("source \"cheques\" is paused");
    assertThat(latest().whyUnfinished()).isEmpty();
    nodes.runAndWait(MOVES.formatted("wired", BOTH));
    nodes.runAndWait(
        "CREATE SINK out FROM moves WITH (connector = 'simulated', topic = 'out', envelope = 'upsert', key = 'id', snapshot = false)");
    assertThat(state("wired")).contains(Skewed.SourceStopped.class);

    nodes.runAndWait("ALTER SOURCE cheques RESUME");
    run(2);
    assertThat(nodes.query("SELECT n FROM wired")).containsExactly("100");
    assertThat(sentCounts()).containsExactly(100L);
  }

  @Test
  void sourcesThatWerePausedInStepAreServedAlsoAfterARestart() {
    nodes.runAndWait(MOVES.formatted("cashed", CHEQUES));
    trade(1);
    nodes.runAndWait("ALTER SOURCE cheques PAUSE");
    nodes.runAndWait("ALTER SOURCE wires PAUSE");
    trade(5);
    nodes.kill(0, 1, 2);
    nodes.start(0, 1, 2);
    trade(5);

    assertThat(nodes.query("SELECT n FROM moves")).containsExactly("40");
    assertThat(skewAmong("wired", "cashed")).isEmpty();
  }

  @Test
  void aStatementIsRefusedOnlyWhileSourcesThatNoViewJoinsAreApart() {
    nodes.runAndWait("DROP MATERIALIZED VIEW moves");
    nodes.runAndWait(MOVES.formatted("cashed", CHEQUES));
    cheques.setReachable(false);
    run(10);
    assertThat(skewAmong("wired", "cashed")).as("nothing has come since").isEmpty();

    trade(1);
    assertThat(skewAmong("wired", "cashed")).contains(Skewed.Aligning.class);
    trade(4);
    assertThat(skewAmong("wired", "cashed")).contains(Skewed.Unaligned.class);
    assertThat(nodes.query("SELECT n FROM wired")).as("no reader waits").containsExactly("60");
    assertThat(latest().underPin().isPinned()).isTrue();
    assertThat(latest().underPin().skewAmong(idsOf("wired", "cashed"))).isEmpty();

    cheques.setReachable(true);
    run(1);
    for (int step = 0; step < 20; step++) {
      trade(1);
      assertThat(skewAmong("wired", "cashed")).isEmpty();
    }
  }

  @Test
  void aStatementGoesByTheOptionOfAViewForTheSourcesThatMeetInIt() {
    nodes.runAndWait("ALTER MATERIALIZED VIEW moves SET (skew = 'allow')");
    nodes.runAndWait("CREATE TABLE notes (id int PRIMARY KEY)");
    nodes.runAndWait("ALTER SOURCE cheques PAUSE");
    trade(4);

    assertThat(skewAmong("moves", "notes")).isEmpty();
    assertThat(skewAmong("moves", "wired")).contains(Skewed.SourceStopped.class);
  }

  @Test
  void aNewVersionKeepsTheOptionUnlessItNamesIt() {
    nodes.runAndWait("ALTER MATERIALIZED VIEW moves SET (skew = 'allow', priority = 'critical')");
    nodes.runAndWait(MOVES.formatted("moves", BOTH + " WHERE payer > 0"));
    cheques.setReachable(false);
    trade(4);
    assertThat(state("moves")).isEmpty();

    nodes.runAndWait(MOVES.formatted("moves WITH (skew = 'refuse')", BOTH + " WHERE payer > 0"));
    assertThat(isSkewed("moves")).isTrue();
  }

  /** Adds ten events a second to each log. */
  private void trade(int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      wires.append(0, 1, 2, 3);
      cheques.append(0, 1, 2, 3);
      nodes.simulation.runFor(Duration.ofMillis(100));
    }
    nodes.simulation.runFor(Duration.ofMillis(400));
  }

  private void run(int seconds) {
    nodes.simulation.runFor(Duration.ofSeconds(seconds));
  }

  private Snapshot latest() {
    return nodes.cluster.eventually(Session::latest);
  }

  /** Returns the variant of its gravest status. */
  private Optional<Class<?>> state(String view) {
    return statusOf(view).map(Object::getClass);
  }

  private Optional<RelationStatus> statusOf(String view) {
    Snapshot epoch = latest();
    return new RelationStates(epoch.catalog(), epoch.errors())
        .of(epoch.catalog().find(view).orElseThrow().id());
  }

  private Optional<Class<?>> skewAmong(String... relations) {
    return latest().skewAmong(idsOf(relations)).map(Object::getClass);
  }

  private List<RelationId> idsOf(String... relations) {
    Catalog catalog = latest().catalog();
    return Stream.of(relations).map(name -> catalog.find(name).orElseThrow().id()).toList();
  }

  private boolean isSkewed(String view) {
    return state(view).filter(Skewed.class::isAssignableFrom).isPresent();
  }

  private List<Long> sentCounts() {
    return nodes.cluster.topics.of("out").stream()
        .map(change -> Long.parseLong(change.after().substring(2)))
        .toList();
  }
}
