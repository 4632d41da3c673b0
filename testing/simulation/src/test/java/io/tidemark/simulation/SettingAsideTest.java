package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.FailureCause;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SkippedRows;
import io.tidemark.plan.Statement;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Channel;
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
  @EnumSource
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

    String why = "\"v\" cannot take its input";
    assertThat(query("SELECT n FROM counted")).containsExactly("20");
    assertThat(query("SELECT state, error FROM tidemark.sources").getFirst())
        .startsWith("stopped")
        .contains(why);
    assertThat(query("SELECT name FROM tidemark.relations WHERE state <> 'live'"))
        .containsExactly("recent", "v");
    assertThatThrownBy(() -> await(session().write("INSERT INTO notes VALUES ($1, 7)", 2)))
        .hasMessageContaining(why);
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
            "broken",
            virtual.columns(),
            "",
            new Rel.Scan(virtual.id(), virtual.types()),
            Map.of(),
            false);
    int nextId = await(session().latest()).catalog().nextId();

    // This goes round the gateway, which would refuse it.
    report(
        new ToCoordinator.Submit(
            new RequestId(7, 1, 1), new Command.Define(new Statement.Create(view, false, false))));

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
