package io.tidemark.simulation;

import static io.tidemark.types.SqlState.DEPENDENT_OBJECTS_STILL_EXIST;
import static io.tidemark.types.SqlState.OBJECT_IN_USE;
import static io.tidemark.types.SqlState.QUERY_CANCELED;
import static io.tidemark.types.SqlState.SERIALIZATION_FAILURE;
import static io.tidemark.types.SqlState.STATEMENT_COMPLETION_UNKNOWN;
import static io.tidemark.types.SqlState.UNDEFINED_OBJECT;
import static io.tidemark.types.SqlState.WRONG_OBJECT_TYPE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What DDL does while builds are under way, and while the cluster cannot commit. */
class DefinitionsTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final String REPLACE =
      "CREATE OR REPLACE MATERIALIZED VIEW sent AS SELECT payer, sum(amount) AS n FROM wires GROUP BY payer";

  private final Simulation simulation = new Simulation(1);
  private final Bank bank = new Bank();
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 5, bank.logs);
  private final CompletableFuture<Boolean> cancel = new CompletableFuture<>();

  @BeforeEach
  void createViewsOverLongHistory() {
    IntStream.range(0, 15_000).forEach(_ -> bank.logs.get("wires").append(simulation.random(), 0));
    simulation.runFor(Duration.ofSeconds(5));
    define(Bank.SCHEMA.getFirst());
    define(
        "CREATE MATERIALIZED VIEW sent AS SELECT payer, count(*) AS n FROM wires GROUP BY payer");
    define("CREATE MATERIALIZED VIEW most AS SELECT max(n) AS n FROM sent");
  }

  @Test
  void aBuildShowsItsProgressAndThenSwitchesAllAtOnce() {
    define("CREATE INDEX ON sent (n)");
    List<String> before = query("SELECT * FROM most");
    CompletableFuture<Void> replace = startReplacing();

    assertThat(
            query(
                "SELECT name, part_of, progress BETWEEN 0.01 AND 0.99, time_left > '0' FROM tidemark.builds WHERE events_left > 0"))
        .containsExactly("sent sent t t");
    assertThat(query("SELECT name FROM tidemark.builds"))
        .containsExactly("most", "sent", "sent_n_idx");
    assertThat(query("SELECT * FROM most")).isEqualTo(before);
    await(replace);
    assertThat(query("SELECT * FROM most"))
        .isNotEqualTo(before)
        .isEqualTo(query("SELECT max(n) FROM sent"));
    assertThat(query("SELECT name FROM tidemark.builds")).isEmpty();
    assertThat(names()).containsExactly("wires", "sent", "most", "sent_n_idx");
  }

  /** Comparing two large versions of a view can take minutes. */
  @Test
  void theGatewayAnswersWhileItPlansAReplacement() {
    List<String> before = query("SELECT * FROM most");
    simulation.nodes().getFirst().occupyLoop("replacements", PATIENCE.multipliedBy(2));
    CompletableFuture<Void> replace = startReplacing();

    assertThat(query("SELECT * FROM most")).isEqualTo(before);
    define("CREATE TABLE notes (id BIGINT)");
    assertThat(query("SELECT name FROM tidemark.builds")).isEmpty();
    assertThat(replace).isNotDone();
  }

  @Test
  void aCancelledBuildLeavesEverythingAsItWas() {
    List<Relation> before = relations();
    CompletableFuture<Void> replace = startReplacing();
    cancel.complete(true);

    assertThat(failureOf(replace)).isEqualTo(QUERY_CANCELED);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(relations()).isEqualTo(before);
  }

  @Test
  void whatIsBeingReplacedGainsNoDependentsButOtherDdlGoesOn() {
    CompletableFuture<Void> replace = startReplacing();

    assertThat(failureOf(session().define(REPLACE))).isEqualTo(OBJECT_IN_USE);
    assertThat(failureOf(session().define("CREATE INDEX ON most (n)"))).isEqualTo(OBJECT_IN_USE);
    assertThat(failureOf(session().define("CREATE VIEW v AS TABLE sent"))).isEqualTo(OBJECT_IN_USE);
    assertThat(failureOf(session().define("DROP MATERIALIZED VIEW sent")))
        .isEqualTo(DEPENDENT_OBJECTS_STILL_EXIST);
    define("CREATE TABLE t (a INTEGER)");
    await(replace);
    assertThat(names()).containsExactly("wires", "sent", "most", "t");
  }

  @Test
  void aReplaceThatWasBoundBeforeADependentCameIsRefused() {
    Statement.Ddl stale = (Statement.Ddl) Session.bind(REPLACE, await(session().latest()));
    define("CREATE VIEW v AS TABLE most");
    assertThat(failureOf(session().cluster().execute(stale, cancel)))
        .isEqualTo(SERIALIZATION_FAILURE);

    define("DROP VIEW v");
    await(session().cluster().execute(stale, cancel));
    assertThat(query("SELECT * FROM most")).isEqualTo(query("SELECT max(n) FROM sent"));
  }

  @Test
  void droppingPartOfWhatIsBeingReplacedEndsTheBuild() {
    Relation old = relations().get(1);
    CompletableFuture<Void> replace = startReplacing();
    define("DROP MATERIALIZED VIEW most");

    assertThat(failureOf(replace)).isEqualTo(QUERY_CANCELED);
    assertThat(relations()).hasSize(2).endsWith(old);
  }

  @Test
  void indexesGoWithTheirRelationButViewsNeedCascade() {
    define("CREATE INDEX by_n ON most (n)");
    define("CREATE VIEW v AS SELECT 1 AS one WHERE EXISTS (TABLE sent)");
    assertThat(failureOf(session().define("DROP VIEW most"))).isEqualTo(WRONG_OBJECT_TYPE);
    define("DROP MATERIALIZED VIEW most");
    assertThat(failureOf(session().define("DROP INDEX by_n"))).isEqualTo(UNDEFINED_OBJECT);
    assertThat(failureOf(session().define("DROP MATERIALIZED VIEW sent")))
        .isEqualTo(DEPENDENT_OBJECTS_STILL_EXIST);
    define("DROP SOURCE wires CASCADE");
    assertThat(names()).isEmpty();
  }

  @Test
  void dropAndPauseWhileNothingCommitsTakeEffectOnceEpochsDo() {
    simulation
        .nodes()
        .forEach(node -> node.slowLoops(loop -> loop.startsWith("lane"), Duration.ofSeconds(30)));
    simulation.runFor(Duration.ofSeconds(5));
    CompletableFuture<Void> drop = session().define("DROP MATERIALIZED VIEW most");
    CompletableFuture<Void> pause = session().define("ALTER SOURCE wires PAUSE");
    assertThat(failureOf(drop)).isEqualTo(STATEMENT_COMPLETION_UNKNOWN);
    assertThat(failureOf(pause)).isEqualTo(STATEMENT_COMPLETION_UNKNOWN);
    Snapshot stuck = await(session().latest());

    simulation.nodes().forEach(SimulatedNode::restoreLoopSpeed);
    simulation.await(
        "the next catalog",
        PATIENCE,
        () -> session().cluster().newest().catalog().version() > stuck.catalog().version());
    assertThat(names()).containsExactly("wires", "sent");
    assertThat(((Relation.Source) relations().getFirst()).paused()).isTrue();
  }

  private CompletableFuture<Void> startReplacing() {
    CompletableFuture<Void> replace = session().define(REPLACE, cancel);
    simulation.runFor(Duration.ofMillis(700));
    assertThat(replace).isNotDone();
    return replace;
  }

  private void define(String sql) {
    await(session().define(sql));
  }

  private List<String> query(String sql) {
    return await(session().latest().thenCompose(snapshot -> session().query(sql, snapshot)));
  }

  private List<Relation> relations() {
    return await(session().latest()).catalog().userRelations();
  }

  private List<String> names() {
    return relations().stream().map(Relation::name).toList();
  }

  private SqlState failureOf(CompletableFuture<?> operation) {
    Throwable failure = await(operation.handle((_, thrown) -> Referee.cause(thrown)));
    assertThat(failure).isInstanceOf(SqlException.class);
    return ((SqlException) failure).state();
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", PATIENCE, operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
