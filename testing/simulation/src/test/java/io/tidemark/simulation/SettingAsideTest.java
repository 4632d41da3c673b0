package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.dataflow.compiler.ViewGraphs;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Packed;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An index or an upsert source that keeps failing is set aside, and all else goes on. */
class SettingAsideTest {
  private static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final String BLOCKED = "\"v\" cannot take its input";
  private static final String PAIRS =
      "notes a JOIN notes b ON a.topic = b.topic AND a.id - b.id < 0";
  private static final String BURST =
      "INSERT INTO notes SELECT n, $1 FROM generate_series(1, 3000) n";

  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, bank.logs);

  SettingAsideTest() {
    simulation.runFor(Duration.ofSeconds(3));
    await(session().define("CREATE TABLE notes (id BIGINT PRIMARY KEY, topic BIGINT)"));
  }

  @Test
  void queriesDoWithoutASuspendedIndex() {
    await(session().define("CREATE INDEX by_topic ON notes (topic)"));
    await(session().write("INSERT INTO notes VALUES ($1, 7)", 1));
    RelationId index = await(session().latest()).catalog().find("by_topic").orElseThrow().id();
    for (long generation = 0; generation < 6; generation++) {
      report(
          new ToCoordinator.ViewFailed(generation, index, "it is broken", 1, FailureCause.OTHER));
    }

    await(session().write("INSERT INTO notes VALUES ($1, 7)", 2));
    assertThat(query("SELECT suspended FROM tidemark.relations WHERE name = 'by_topic'"))
        .containsExactly("it is broken");
    assertThat(query("SELECT id FROM notes WHERE topic = 7")).containsExactly("1", "2");
    await(session().define("DROP INDEX by_topic"));
  }

  @ParameterizedTest
  @EnumSource(names = "KEY_MOVED", mode = EnumSource.Mode.EXCLUDE)
  void aViewThatCannotStoreItsInputStopsItAndLosesNothing(FailureCause cause) {
    for (String ddl :
        List.of(
            "CREATE SOURCE cheques (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')",
            "CREATE TABLE others (id BIGINT PRIMARY KEY)",
            "CREATE MATERIALIZED VIEW counted AS SELECT count(*) AS n FROM cheques",
            "CREATE MATERIALIZED VIEW recent AS SELECT id FROM notes WHERE to_timestamp(topic) < now()",
            "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM (SELECT payer FROM cheques UNION ALL SELECT id FROM recent) u")) {
      await(session().define(ddl));
    }
    await(session().write("INSERT INTO notes VALUES ($1, 7)", 1));
    appendCheques();
    simulation.runFor(Duration.ofSeconds(2));
    RelationId view = await(session().latest()).catalog().find("v").orElseThrow().id();

    for (long generation = 0; generation < 24; generation++) {
      int operator = cause == FailureCause.COMPILATION ? 0 : 1;
      report(new ToCoordinator.ViewFailed(generation, view, "it is broken", operator, cause));
    }
    appendCheques();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(query("SELECT n FROM counted")).containsExactly("20");
    assertThat(query("SELECT state, error FROM tidemark.sources").getFirst())
        .startsWith("stopped")
        .contains(BLOCKED);
    assertThat(query("SELECT name FROM tidemark.relations WHERE state <> 'live'"))
        .containsExactly("recent", "v");
    assertThatThrownBy(() -> await(session().write("INSERT INTO notes VALUES ($1, 7)", 2)))
        .hasMessageContaining(BLOCKED);
    assertThat(await(session().write("INSERT INTO others VALUES ($1)", 1))).isOne();

    if (cause == FailureCause.COMPILATION) {
      simulation.nodes().forEach(SimulatedNode::crash);
      simulation.nodes().forEach(SimulatedNode::restart);
    }
    simulation.runFor(Duration.ofSeconds(cause == FailureCause.MEMORY ? 61 : 5));
    await(session().define("ALTER MATERIALIZED VIEW v RESUME"));
    await(session().write("INSERT INTO notes VALUES ($1, 7)", 3));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(query("SELECT * FROM v")).containsExactly("42");
    Relation.View now = (Relation.View) await(session().latest()).catalog().find("v").orElseThrow();
    assertThat(now.id().equals(view) || now.backfills().isEmpty()).as("it kept its state").isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"COMPILATION", "OTHER"})
  void aDroppedSourcesRejectedEventsWaitForABlockedViewThatReadsThem(FailureCause cause) {
    for (String source : List.of("cheques", "wires")) {
      define(
          "CREATE SOURCE %s (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')"
              .formatted(source),
          "CREATE MATERIALIZED VIEW all_%1$s AS SELECT count(*) FROM %1$s".formatted(source));
      bank.logs.get(source).reject(0);
      bank.logs.get(source).append(0, 1, 1, 1);
    }
    define(
        "CREATE MATERIALIZED VIEW v AS SELECT source, count(*) FROM tidemark.rejected_events GROUP BY source");
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(query("TABLE v")).containsExactly("cheques 1", "wires 1");
    fail("v", cause == FailureCause.COMPILATION ? 0 : 1, cause, 8);

    define("DROP SOURCE cheques CASCADE");
    simulation.runFor(Duration.ofSeconds(2));
    Throwable whileBlocked = catchThrowable(() -> query("TABLE tidemark.rejected_events"));

    simulation.nodes().forEach(SimulatedNode::crash);
    simulation.nodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(5));
    define("ALTER MATERIALIZED VIEW v RESUME");
    assertThat(query("TABLE v")).containsExactly("wires 1");
    assertThat(query("SELECT source FROM tidemark.rejected_events")).containsExactly("wires");
    assertThat(whileBlocked).hasMessageContaining(BLOCKED);
  }

  @Test
  void aBurstThatStandsStillBelowABlockedViewSaysWhyAndHoldsUpNoPin() {
    define(
        "CREATE MATERIALIZED VIEW pairs AS SELECT count(*) AS n FROM " + PAIRS,
        "CREATE MATERIALIZED VIEW v AS SELECT sum(n) FROM pairs");
    blockDuringABurst(1);

    assertThat(await(session().latest()).whyUnfinished()).isEmpty();
    assertThatThrownBy(() -> query("TABLE pairs")).hasMessageContaining(BLOCKED);

    define("ALTER MATERIALIZED VIEW v RESUME");
    assertAllPairsAreCounted();
  }

  @Test
  void aReplacementDoesNotWaitForABurstThatStandsStillInABlockedView() {
    define(
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM "
            + PAIRS
            + " UNION ALL SELECT max(id) FROM notes");
    Catalog catalog = await(session().latest()).catalog();
    Relation.View view = (Relation.View) catalog.find("v").orElseThrow();
    int lastOperator = new ViewGraphs(catalog).of(view).nodes().size();
    blockDuringABurst(lastOperator);

    define("CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT count(*) AS n FROM " + PAIRS);
    assertAllPairsAreCounted();
  }

  @Test
  void aFailureThatCannotBeHeldEndsAResume() {
    define(
        "CREATE SOURCE cheques (id BIGINT, topic BIGINT, amount BIGINT) WITH (connector = 'simulated')",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM "
            + PAIRS.replace("notes b", "cheques b"));
    for (int id = 1; id <= 3000; id++) {
      bank.logs.get("cheques").append(0, id, 1, 1);
    }
    fail("v", 1, FailureCause.OTHER, 3);
    await(session().write(BURST, 1));
    CompletableFuture<?> resume = session().define("ALTER MATERIALIZED VIEW v RESUME");
    while (await(session().latest()).catalog().builds().isEmpty()) {
      assertThat(resume).isNotDone();
      simulation.runFor(Duration.ofMillis(10));
    }

    fail("v", 0, FailureCause.OTHER, 1);

    assertThatThrownBy(() -> await(resume)).hasMessageContaining("it is broken");
    define("ALTER MATERIALIZED VIEW v RESUME");
    assertAllPairsAreCounted();
  }

  /** Leaves the view blocked for a minute. */
  private void blockDuringABurst(int operator) {
    fail("v", operator, FailureCause.OTHER, 9);
    simulation.runFor(Duration.ofSeconds(35));
    await(session().write(BURST, 1));
    fail("v", operator, FailureCause.OTHER, 1);
  }

  private void assertAllPairsAreCounted() {
    simulation.runFor(Duration.ofSeconds(90));
    assertThat(query("TABLE v")).containsExactly(Integer.toString(3000 * 2999 / 2));
  }

  private void fail(String name, int operator, FailureCause cause, int times) {
    RelationId view = await(session().latest()).catalog().find(name).orElseThrow().id();
    for (int i = 0; i < times; i++) {
      long generation =
          Codec.decode(await(session().latest()).origin(), RestorePoint.class)
              .epoch()
              .stamp()
              .generation();
      report(new ToCoordinator.ViewFailed(generation, view, "it is broken", operator, cause));
    }
  }

  private void define(String... statements) {
    for (String ddl : statements) {
      await(session().define(ddl));
    }
  }

  private void appendCheques() {
    for (int i = 0; i < 20; i++) {
      bank.logs.get("cheques").append(0, i, 1, 1);
    }
  }

  /** The simulated reader knows nothing of upserts, so its events lack columns that they need. */
  @Test
  void anUpsertSourceWhoseEventsBreakItsOperatorIsStopped() {
    await(
        session()
            .define(
                """
                CREATE SOURCE cheques (payer BIGINT PRIMARY KEY, payee BIGINT, amount BIGINT)
                WITH (connector = 'simulated', envelope = 'upsert')\
                """));
    await(session().define("CREATE MATERIALIZED VIEW payers AS SELECT count(*) FROM cheques"));
    for (int i = 0; i < 20; i++) {
      bank.logs
          .get("cheques")
          .append(simulation.random(), START_MILLIS + simulation.now().toMillis());
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(query("SELECT state, error FROM tidemark.sources"))
        .singleElement()
        .asString()
        .startsWith("stopped internal error");
    assertThat(await(session().write("INSERT INTO notes VALUES ($1, 7)", 1))).isOne();
    await(session().define("DROP SOURCE cheques CASCADE"));
  }

  @Test
  void aViewThatDoesNotCompileFailsItsBuildAndStopsNoWorker() {
    Relation virtual = SkippedRows.OF_ALL_VIEWS;
    Relation.View view =
        new Relation.View(
            new RelationId(0),
            RelationHeader.inPublic("broken"),
            virtual.columns(),
            "",
            new Rel.Scan(virtual.id(), virtual.types()),
            Map.of(),
            false);
    int nextId = await(session().latest()).catalog().nextId();

    // This goes round the gateway, which would refuse it.
    report(
        new ToCoordinator.Submit(
            new RequestId(7, 1, 1),
            false,
            Packed.of(new Command.Define(new Statement.Create(view, false, false)))));

    assertThat(await(session().write("INSERT INTO notes VALUES ($1, 7)", 1))).isOne();
    Catalog after = await(session().latest()).catalog();
    assertThat(after.nextId()).isEqualTo(nextId + 1);
    assertThat(after.userRelations()).extracting(Relation::name).containsExactly("notes");
  }

  private void report(ToCoordinator message) {
    for (SimulatedNode node : simulation.nodes()) {
      simulation
          .nodes()
          .getFirst()
          .platform()
          .network()
          .send(node.id(), Channel.COORDINATOR, message);
    }
    simulation.runFor(Duration.ofSeconds(1));
  }

  private List<String> query(String sql) {
    Snapshot latest = await(session().latest());
    return await(session().query(sql, latest));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", Duration.ofSeconds(30), operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
