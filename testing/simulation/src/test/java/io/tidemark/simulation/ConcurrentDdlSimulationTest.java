package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.ddl.Transactions;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Several clients commit and cancel random DDL on the same few names, while the nodes' disks fail
 * in turn. No node may halt, and each view that is left must equal its query. {@code -DddlSeeds=N}
 * makes a longer run.
 */
@Tag("slow")
class ConcurrentDdlSimulationTest {
  private static final int CLIENTS = 5;
  private static final int EVENTS = 600;
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f");

  /** Each has the places of two names. All relations have the same columns. */
  private static final List<String> STATEMENTS =
      List.of(
          "CREATE TABLE %s (k bigint, n bigint)",
          "CREATE TABLE IF NOT EXISTS %s (k bigint, n bigint)",
          "CREATE MATERIALIZED VIEW %s AS " + sumOver("%s", 0),
          "CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS " + sumOver("%s", 0),
          "CREATE OR REPLACE MATERIALIZED VIEW %s AS " + sumOver("%s", 0),
          "CREATE OR REPLACE MATERIALIZED VIEW %s AS " + sumOver("%s", 1),
          "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT payer AS k, count(*) AS n FROM wires GROUP BY 1",
          "CREATE OR REPLACE MATERIALIZED VIEW %s AS SELECT payee AS k, count(*) AS n FROM wires GROUP BY 1",
          "CREATE INDEX IF NOT EXISTS %s ON %s (n)",
          "DROP INDEX %s",
          "DROP TABLE %s CASCADE",
          "DROP MATERIALIZED VIEW %s",
          "DROP MATERIALIZED VIEW IF EXISTS %s CASCADE",
          "ALTER TABLE %s RENAME TO %s");

  private Simulation simulation;
  private SimulatedCluster cluster;
  private RandomGenerator random;
  private final EventLog wires = new EventLog(2);
  private final Set<String> confirmed = new HashSet<>();
  private final Set<String> refused = new HashSet<>();
  private final List<Throwable> bugs = new ArrayList<>();
  private long attempts;
  private boolean stopped;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("ddlSeeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noNodeHaltsAndEveryViewIsRight(long seed) {
    simulation = new Simulation(seed);
    random = simulation.random();
    cluster = new SimulatedCluster(simulation, 3, Map.of("wires", wires));
    IntStream.range(0, EVENTS).forEach(_ -> wires.append(random, 0));
    simulation.runFor(Duration.ofSeconds(3));
    await(session().define(Bank.SCHEMA.getFirst()));
    await(session().define("CREATE TABLE done (attempt bigint)"));

    IntStream.range(0, CLIENTS).forEach(_ -> next());
    for (SimulatedNode node : simulation.nodes()) {
      simulation.runFor(Duration.ofSeconds(6));
      failDiskOf(node);
      awaitRows("SELECT name FROM tidemark.nodes WHERE state <> 'up'", List.of());
    }
    stopped = true;
    simulation.runFor(Duration.ofSeconds(3));
    awaitRows("SELECT name FROM tidemark.builds", List.of());

    assertThat(bugs).isEmpty();
    Snapshot last = await(session().latest());
    assertThat(confirmed).isNotEmpty();
    assertThat(query("TABLE done", last))
        .doesNotHaveDuplicates()
        .containsAll(confirmed)
        .noneMatch(refused::contains);
    assertThat(last.catalog().suspended()).isEmpty();
    for (Relation relation : last.catalog().userRelations()) {
      if (relation instanceof Relation.View view && !view.isIndex() && !view.building()) {
        check(view, last);
      }
    }
  }

  private void check(Relation.View view, Snapshot epoch) {
    String input = epoch.catalog().get(view.reads().getFirst()).name();
    if (input.equals("wires")) {
      long readable =
          IntStream.range(0, 2)
              .mapToObj(partition -> wires.before(partition, Long.MAX_VALUE))
              .flatMap(events -> events.stream().filter(event -> event.amount() != null))
              .count();
      assertThat(query("SELECT sum(n) FROM " + view.name(), epoch))
          .containsExactly(Long.toString(readable));
    } else {
      int extra = view.definition().sql().contains("+ 1") ? 1 : 0;
      assertThat(query("TABLE " + view.name(), epoch))
          .isEqualTo(query(sumOver(input, extra), epoch));
    }
  }

  private static String sumOver(String input, int extra) {
    return "SELECT k, sum(n)::bigint + " + extra + " AS n FROM " + input + " GROUP BY k";
  }

  private void failDiskOf(SimulatedNode node) {
    switch (random.nextInt(4)) {
      case 0 -> {
        node.crash();
        node.disk().wipe();
      }
      case 1 -> {
        node.crash();
        node.disk().flipRandomByte(_ -> true);
      }
      case 2 -> node.disk().failSyncs(true);
      default -> node.disk().setCapacity(node.disk().usedBytes());
    }
    simulation.runFor(Duration.ofSeconds(2));
    node.disk().failSyncs(false);
    node.disk().setCapacity(Long.MAX_VALUE);
    if (!node.isRunning()) {
      node.start();
    }
    simulation.runFor(Duration.ofSeconds(3));
  }

  /** A client does not wait for its last transaction, whose gateway may die. */
  private void next() {
    simulation.schedule(
        Duration.ofMillis(random.nextInt(50, 800)),
        () -> {
          Session session = cluster.anySession();
          if (!stopped) {
            if (session != null) {
              transact(session, ++attempts);
            }
            next();
          }
        });
  }

  private void transact(Session session, long attempt) {
    CompletableFuture<Boolean> cancel = new CompletableFuture<>();
    if (random.nextInt(4) == 0) {
      simulation.schedule(Duration.ofMillis(random.nextInt(400)), () -> cancel.complete(true));
    }
    boolean writes = random.nextBoolean();
    var _ =
        session
            .latest()
            .thenCompose(epoch -> commit(session, epoch, attempt, writes, cancel))
            .whenComplete((_, thrown) -> {
              Throwable failure = Referee.cause(thrown);
              if (failure == null) {
                if (writes) {
                  confirmed.add(Long.toString(attempt));
                }
              } else if (!(failure instanceof SqlException error)
                  || error.state() == SqlState.INTERNAL_ERROR) {
                bugs.add(failure);
              } else if (error.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
                refused.add(Long.toString(attempt));
              }
            });
  }

  private CompletableFuture<Void> commit(
      Session session, Snapshot epoch, long attempt, boolean writes, CompletableFuture<?> cancel) {
    Catalog catalog = epoch.catalog();
    List<String> texts = new ArrayList<>();
    List<Statement.Step> steps = new ArrayList<>();
    for (int length = random.nextInt(1, 4); steps.size() < length; ) {
      String sql = any(STATEMENTS).formatted(any(NAMES), any(NAMES));
      try {
        Statement.Ddl ddl =
            (Statement.Ddl)
                ParsedStatement.parseAll(sql).getFirst().bind(catalog, List.of()).statement();
        Catalog after = Transactions.applyAtOnce(catalog, ddl, List.of());
        steps.add(Transactions.step(catalog, ddl, after));
        texts.add(sql);
        catalog = after;
      } catch (SqlException _) {
        // It does not fit this catalog, so another is drawn.
      }
    }
    if (!writes) {
      return steps.size() == 1 && random.nextBoolean()
          ? session.cluster().execute(steps.getFirst().ddl(), cancel)
          : session.cluster().execute(new Statement.Steps(attempt, steps, false), cancel);
    }
    List<String> inserts = new ArrayList<>(List.of("INSERT INTO done VALUES (" + attempt + ")"));
    for (String name : NAMES) {
      if (catalog.find(name).orElse(null) instanceof Relation.Table) {
        inserts.add("INSERT INTO %s VALUES (%d, 1)".formatted(name, random.nextInt(3)));
      }
    }
    return session.commit(epoch, attempt, texts, inserts, cancel);
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void awaitRows(String sql, List<String> expected) {
    Duration deadline = simulation.now().plus(PATIENCE);
    while (!expected.equals(
        await(
            session()
                .latest()
                .thenCompose(epoch -> session().query(sql, epoch))
                .exceptionally(failure -> List.of(failure.toString()))))) {
      assertThat(simulation.now()).as(sql).isLessThan(deadline);
      simulation.runFor(Duration.ofMillis(500));
    }
  }

  private List<String> query(String sql, Snapshot epoch) {
    return await(session().query(sql, epoch));
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", PATIENCE, operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
