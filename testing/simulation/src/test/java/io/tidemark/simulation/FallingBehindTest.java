package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.fakes.Simulation;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A join that cannot keep up falls behind alone, and is exact once it has caught up. */
class FallingBehindTest {
  private static final String PAIRS =
      "cheques a LEFT JOIN cheques b ON a.payee = b.payee AND a.payer - b.payer < 0";
  private static final String INSERT =
      "INSERT INTO t SELECT $1 + n, repeat('p', %d) FROM generate_series(1, %d) n";
  private static final int HOT_EVENTS = 2500;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Bank bank = new Bank();
  private final EventLog cheques = bank.logs.get("cheques");
  private final Map<Long, Long> eventsByPayee = new HashMap<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private long events;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
  }

  @Test
  void theOthersStayFreshAndItNeedsNoHistory() {
    start(1, 3, "normal");
    Snapshot before = pin();
    fallBehind();

    assertThat(query("TABLE counted")).containsExactly(Long.toString(events));
    assertThat(query("SELECT name FROM tidemark.relations WHERE state = 'behind'"))
        .containsExactlyInAnyOrder("pairs", "doubled");
    assertThat(failureOf("TABLE doubled", latest())).isEqualTo(SqlState.CANNOT_CONNECT_NOW);
    assertThat(catchThrowable(this::pin)).hasMessageContaining("worked off in \"pairs\"");
    // Backups and subscriptions still keep such an epoch.
    Snapshot unfinished = latest();
    assertThat(unfinished.whyUnfinished(unfinished.catalog()::isCritical)).isEmpty();
    await(session().cluster().pin(unfinished, Command.Pin.MAX_EPOCHS, null));
    Snapshot meanwhile = await(session().cluster().pinned(unfinished.epoch()));
    cheques.expireAll();

    assertCaughtUp();
    assertThat(failureOf("TABLE pairs", meanwhile))
        .isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    assertThat(await(session().query("TABLE counted", meanwhile)))
        .containsExactly(Long.toString(events));
    assertThat(await(session().query("TABLE pairs", before))).containsExactly("0");
    assertThat(query("SELECT DISTINCT subject FROM tidemark.incidents WHERE kind = 'behind'"))
        .containsExactly("pairs");
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(query("SELECT subject FROM tidemark.incidents WHERE ended_at IS NULL")).isEmpty();
  }

  @Test
  void whatACriticalViewReadsSlowsItsSourcesInstead() {
    start(1, 3, "critical");
    fallBehind();

    assertThat(Long.parseLong(query("TABLE counted").getFirst())).isLessThan(events);
    assertThat(latest().whyUnfinished()).isPresent();

    await(session().define("ALTER MATERIALIZED VIEW doubled SET (priority = 'normal')"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(query("TABLE counted")).containsExactly(Long.toString(events));
    assertCaughtUp();
  }

  @Test
  void aReplacementThatKeepsTheJoinGetsItsStoredInput() {
    start(1, 3, "normal");
    fallBehind();
    cheques.expireAll();

    CompletableFuture<?> replacement =
        session()
            .define(
                "CREATE OR REPLACE MATERIALIZED VIEW pairs AS SELECT count(b.payer) + 0 AS n FROM "
                    + PAIRS);
    for (int i = 0; i < 3000 && !replacement.isDone(); i++) {
      append(1, 1);
      simulation.runFor(Duration.ofMillis(10));
    }

    assertThat(replacement).isCompleted();
    assertCaughtUp();
  }

  @Test
  void aRunningTotalTakesItsStoredInputInFewRewrites() {
    int rows = putARunningTotalBehind();
    for (int i = 0; i < 4; i++) {
      await(session().write(INSERT.formatted(0, 2000), rows));
      rows += 2000;
    }
    long written = latest().epoch();

    while (!latest().errors().isEmpty()) {
      assertThat(latest().epoch() - written).isLessThan(60);
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(query("TABLE v")).containsExactly(rows + " " + rows);
  }

  @Test
  void anAsOfJoinThatRevisesAHotKeyFallsBehindAlone() {
    start(1, 3, "normal");
    define(
        "CREATE TABLE t (n bigint, pad text)",
        "CREATE TABLE r (n bigint)",
        "CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM r",
        "CREATE MATERIALIZED VIEW v AS SELECT count(pad), sum(r.n) FROM t ASOF JOIN r USING (n)");
    await(session().write(INSERT.formatted(2000, 4000), 1000));
    int rates = 0;
    while (latest().errors().stream().noneMatch(error -> error instanceof WorkLeft.Behind)) {
      assertThat(rates).isLessThan(100);
      await(session().write("INSERT INTO r VALUES ($1)", ++rates));
    }
    await(session().write("INSERT INTO r VALUES ($1)", ++rates));
    assertThat(query("TABLE other")).containsExactly(Integer.toString(rates));
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(query("TABLE v")).containsExactly("4000 " + 4000 * rates);
  }

  @Test
  void aBatchAfterAQuietSpellIsStillTakenInSteps() {
    int rows = putARunningTotalBehind();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(latest().errors()).isEmpty();

    await(session().write(INSERT.formatted(0, 200), rows));

    assertThat(latest().errors()).anyMatch(error -> error instanceof WorkLeft.Behind);
  }

  @Test
  void aBlockedViewHoldsUpNeitherItsSourcesNorItsTables() {
    blockAViewOfNotes();

    append(1, 20);
    await(
        session()
            .write("INSERT INTO notes SELECT n, (n + $1)::text FROM generate_series(1, 30) n", 1));
    await(session().write("DELETE FROM notes WHERE id > $1", 7));
    simulation.runFor(Duration.ofMillis(300));

    assertThat(query("TABLE counted")).containsExactly("20");
    assertThat(latest().errors()).anyMatch(RelationStatus::blocks);
    assertThat(latest().whyUnfinished()).isEmpty();
    cheques.expireAll();
    await(session().define("ALTER MATERIALIZED VIEW v RESUME"));
    assertThat(query("SELECT n FROM v")).containsExactly("27");
  }

  @Test
  void aTruncateThatBlocksAViewEndsAndHoldsUpNoPin() {
    start(1, 3, "normal");
    define(
        "CREATE TABLE notes (id BIGINT PRIMARY KEY, note TEXT)",
        "CREATE MATERIALIZED VIEW v WITH (priority = 'critical') AS SELECT count(*) FROM notes");
    await(
        session()
            .write(
                "INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series($1, 30000) n",
                1));
    failAndWait(1, 1, 1, 2, 3, 5, 9, 17);
    CompletableFuture<?> truncate = session().write("TRUNCATE notes", 0);
    while (latest().errors().stream().noneMatch(RelationStatus::isLargeWrite)) {
      assertThat(truncate).isNotDone();
    }

    failAndWait(10);

    assertThat(latest().errors()).anyMatch(RelationStatus::blocks);
    assertThat(latest().whyUnfinished()).isEmpty();
    assertThat(truncate).isCompleted();
    define("ALTER MATERIALIZED VIEW v RESUME");
    assertThat(query("TABLE v")).containsExactly("0");
  }

  @Test
  void allThatFeedsItWaitsOnceItsInputHasReachedTheQuota() {
    blockAViewOfNotes();
    await(
        session()
            .write(
                "INSERT INTO notes SELECT n, md5((n + $1)::text) FROM generate_series(1, 20000) n",
                1));
    assertThat(query("SELECT state FROM tidemark.sources")).containsExactly("running");

    simulation
        .nodes()
        .forEach(node -> node.disk().setCapacity(node.disk().usedBytes() + (2 << 20)));
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(query("SELECT error FROM tidemark.sources").getFirst())
        .contains("all that feeds it waits");
    simulation.nodes().forEach(node -> node.disk().setCapacity(1L << 30));
    simulation.runFor(Duration.ofSeconds(3));
    await(session().define("ALTER MATERIALIZED VIEW v RESUME"));
    assertThat(query("SELECT n FROM v")).containsExactly("20000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"normal", "critical"})
  void onlyACriticalViewTiesAFreshSourceToABacklog(String priority) {
    start(1, 3, "normal");
    define(
        "CREATE SOURCE wires (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')",
        "ALTER SOURCE wires PAUSE",
        "CREATE MATERIALIZED VIEW v WITH (priority = '%s') AS SELECT count(*) FROM (SELECT payer FROM cheques UNION ALL SELECT payer FROM wires) u"
            .formatted(priority));
    long nowMillis = latest().timeMicros() / 1000;
    for (int i = 0; i < 40_000; i++) {
      bank.logs.get("wires").append(simulation.random(), nowMillis - 3_600_000 + i);
    }
    simulation.runFor(Duration.ofSeconds(3));
    cheques.append(0, nowMillis, 1, 2, 3L);
    simulation.runFor(Duration.ofMillis(500));
    define("ALTER SOURCE wires RESUME");
    simulation.runFor(Duration.ofMillis(500));
    for (int i = 0; i < 20; i++) {
      cheques.append(simulation.random(), nowMillis + 500);
    }
    simulation.runFor(Duration.ofMillis(700));

    boolean tied = priority.equals("critical");
    assertThat(query("SELECT count = 1 FROM counted")).containsExactly(tied ? "t" : "f");
    assertThat(query("SELECT state FROM tidemark.relations WHERE name = 'v'"))
        .containsExactly("behind");
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(query("SELECT count + (SELECT count(*) FROM tidemark.rejected_events) FROM v"))
        .containsExactly("40021");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itCatchesUpExactlyUnderFaults(long seed) {
    start(seed, 3 + (int) (seed % 3), "normal");
    fallBehind();
    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    if (seed % 3 > 0) {
      nemesis.keepWorkMoving();
    }
    nemesis.start();
    for (int tick = 0; tick < 200; tick++) {
      append(1 + tick / 40, tick % 40 == 0 ? HOT_EVENTS : 5);
      simulation.runFor(Duration.ofMillis(100));
    }
    nemesis.heal();
    simulation.runFor(Duration.ofSeconds(20));
    simulation.await("all nodes", PATIENCE, cluster::allRun);

    assertCaughtUp();
  }

  private void start(long seed, int nodes, String priority) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, nodes, bank.logs);
    simulation.runFor(Duration.ofSeconds(3));
    define(
        "CREATE SOURCE cheques (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')",
        "CREATE MATERIALIZED VIEW counted AS SELECT count(*) FROM cheques",
        "CREATE MATERIALIZED VIEW pairs AS SELECT count(b.payer) AS n FROM " + PAIRS,
        "CREATE MATERIALIZED VIEW doubled WITH (priority = '%s') AS SELECT 2 * n FROM pairs"
            .formatted(priority));
  }

  private void define(String... statements) {
    for (String ddl : statements) {
      await(session().define(ddl));
    }
  }

  /** Fails a view each time that it is tried again, until it waits for half a minute. */
  private void blockAViewOfNotes() {
    start(1, 3, "normal");
    define(
        "CREATE TABLE notes (id BIGINT PRIMARY KEY, note TEXT)",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) AS n, count(note) FROM (SELECT payer::text AS note FROM cheques UNION ALL SELECT note FROM notes) u");
    failAndWait(1, 1, 1, 2, 3, 5, 9, 17, 1);
  }

  private void failAndWait(int... secondsEachTime) {
    RelationId view = latest().catalog().find("v").orElseThrow().id();
    for (int seconds : secondsEachTime) {
      long generation =
          Codec.decode(latest().origin(), RestorePoint.class).epoch().stamp().generation();
      ToCoordinator failure =
          new ToCoordinator.ViewFailed(generation, view, "it is broken", 1, FailureCause.OTHER);
      simulation
          .nodes()
          .forEach(node -> node.platform().network().send(node.id(), Channel.COORDINATOR, failure));
      simulation.runFor(Duration.ofSeconds(seconds));
    }
  }

  /** Returns how many rows its table then has. */
  private int putARunningTotalBehind() {
    start(1, 3, "normal");
    define(
        "CREATE TABLE t (n bigint, pad text)",
        "CREATE MATERIALIZED VIEW other AS SELECT count(*) FROM t",
        "CREATE MATERIALIZED VIEW v AS SELECT count(pad), max(s) FROM (SELECT pad, count(*) OVER (ORDER BY n DESC) s FROM t) r");
    await(session().write(INSERT.formatted(2000, 4000), 0));
    int rows = 4000;
    // Each new row is the window's first, and so prolongs the burst.
    while (latest().errors().stream().noneMatch(error -> error instanceof WorkLeft.Behind)) {
      assertThat(rows).isLessThan(4100);
      await(session().write(INSERT.formatted(0, 1), rows++));
    }
    return rows;
  }

  /** Gives the join a burst that lasts, and then more events. */
  private void fallBehind() {
    append(1, 2 * HOT_EVENTS);
    simulation.runFor(Duration.ofMillis(2500));
    append(1, 50);
    simulation.runFor(Duration.ofMillis(300));
    assertThat(latest().errors().stream().anyMatch(error -> error instanceof WorkLeft.Behind))
        .isEqualTo(
            latest().catalog().mayLeaveBehind(latest().catalog().find("pairs").orElseThrow().id()));
  }

  private void append(long payee, int count) {
    for (int i = 0; i < count; i++) {
      cheques.append(i % 2, events++, payee, 1);
    }
    eventsByPayee.merge(payee, (long) count, Long::sum);
  }

  private void assertCaughtUp() {
    Duration deadline = simulation.now().plus(PATIENCE);
    while (!query("TABLE counted").equals(List.of(Long.toString(events)))
        || !latest().errors().isEmpty()) {
      assertThat(simulation.now()).as("with %s", latest().errors()).isLessThan(deadline);
      simulation.runFor(Duration.ofSeconds(1));
    }
    long pairs = eventsByPayee.values().stream().mapToLong(n -> n * (n - 1) / 2).sum();
    assertThat(query("SELECT * FROM pairs, doubled")).containsExactly(pairs + " " + 2 * pairs);
  }

  private Snapshot pin() {
    Snapshot epoch = latest();
    await(session().pin(epoch));
    return await(session().cluster().pinned(epoch.epoch()));
  }

  private SqlState failureOf(String sql, Snapshot epoch) {
    Throwable thrown = catchThrowable(() -> await(session().query(sql, epoch)));
    return ((SqlException) (thrown instanceof CompletionException ? thrown.getCause() : thrown))
        .state();
  }

  private List<String> query(String sql) {
    return await(session().query(sql, latest()));
  }

  private Snapshot latest() {
    return await(session().latest());
  }

  private <T> T await(CompletableFuture<T> operation) {
    simulation.await("a statement", PATIENCE, operation::isDone);
    return operation.join();
  }

  private Session session() {
    return cluster.sessionOn(simulation.nodes().getFirst());
  }
}
