package io.tidemark.simulation;

import static io.tidemark.types.SqlState.CANNOT_CONNECT_NOW;
import static io.tidemark.types.SqlState.INSUFFICIENT_RESOURCES;
import static io.tidemark.types.SqlState.SNAPSHOT_TOO_OLD;
import static io.tidemark.types.SqlState.STATEMENT_COMPLETION_UNKNOWN;
import static io.tidemark.types.SqlState.UNIQUE_VIOLATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Writes that take several epochs show whole or not at all, whatever fails meanwhile. */
@Tag("slow")
class LargeWritesUnderFaultsTest {
  private static final int LOADS = 8;

  private final Bank bank = new Bank();
  private final Referee referee = new Referee(bank);
  private final Set<String> confirmed = new HashSet<>();
  private final Set<String> refused = new HashSet<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private boolean metALock;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Math.ceilDiv(Integer.getInteger("seeds", 200), 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLoadShowsWholeOrNotAtAll(long seed) {
    start(seed);
    define("CREATE TABLE loads (load bigint, n int, pad text, PRIMARY KEY (load, n))");
    define("CREATE MATERIALIZED VIEW wide AS SELECT load, n, pad || pad || pad AS pad FROM loads");
    load(0);
    watch(Duration.ofSeconds(3));
    assertThat(metALock).as("a load takes more than one epoch").isTrue();

    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    nemesis.keepWorkMoving();
    nemesis.start();
    for (int load = 1; load < LOADS; load++) {
      load(load);
      watch(Duration.ofMillis(simulation.random().nextInt(100, 800)));
      crashANodeForAMoment();
      watch(Duration.ofSeconds(4));
    }
    nemesis.heal();
    watch(Duration.ofSeconds(60));

    CompletableFuture<?> last = check(cluster.anySession());
    simulation.await("the last read", Duration.ofSeconds(30), last::isDone);
    last.join();
    assertThat(confirmed).isNotEmpty();
  }

  @Test
  void aHugeRowIsNotSentToTheNextLeaderOnceOneHasDiedWithIt() {
    List<String> errors = new ArrayList<>();
    for (int victim = 0; victim < 4; victim++) {
      start(1);
      define("CREATE TABLE documents (id bigint, body text)");
      Session session = cluster.sessionOn(simulation.nodes().get((victim + 1) % 4));
      CompletableFuture<Long> write =
          session.write("INSERT INTO documents VALUES ($1, repeat('a', 2000000))", 1);
      simulation.nodes().get(victim).crash();
      simulation.runFor(Duration.ofSeconds(15));

      CompletableFuture<List<String>> rows =
          session.latest().thenCompose(epoch -> session.query("SELECT id FROM documents", epoch));
      simulation.await("a read", Duration.ofSeconds(30), rows::isDone);
      assertThat(write).isDone();
      assertThat(rows.join()).hasSize(write.isCompletedExceptionally() ? 0 : 1);
      if (write.isCompletedExceptionally()) {
        errors.add(write.exceptionNow().getMessage());
      }
    }
    assertThat(errors).singleElement().asString().contains("the write had no effect");
  }

  private void start(long seed) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 4, bank.logs);
    simulation.afterEveryStep(referee::rule);
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void define(String sql) {
    CompletableFuture<?> done = cluster.anySession().define(sql);
    simulation.await(sql, Duration.ofSeconds(30), done::isDone);
    done.join();
  }

  private void crashANodeForAMoment() {
    if (cluster.allRun()) {
      SimulatedNode node = simulation.nodes().get(simulation.random().nextInt(4));
      node.crash();
      node.start();
    }
  }

  private void load(int number) {
    Session session = cluster.anySession();
    if (session == null) {
      return;
    }
    boolean doomed = number % 3 == 2;
    String whole = number + " 600";
    referee.allowOnly(
        session
            .write(insert(doomed), number)
            .whenComplete((count, failure) -> {
              if (failure == null) {
                assertThat(doomed).isFalse();
                assertThat(count).isEqualTo(600);
                confirmed.add(whole);
              } else if (Referee.cause(failure) instanceof SqlException e
                  && e.state() != STATEMENT_COMPLETION_UNKNOWN) {
                refused.add(whole);
              }
            }),
        CANNOT_CONNECT_NOW,
        STATEMENT_COMPLETION_UNKNOWN,
        INSUFFICIENT_RESOURCES,
        doomed ? UNIQUE_VIOLATION : CANNOT_CONNECT_NOW);
    if (doomed) {
      refused.add(whole);
    }
  }

  /** Returns a load of three pieces, whose last may have a key of the second. */
  private static String insert(boolean doomed) {
    return """
    INSERT INTO loads SELECT $1, n, repeat('p', 2000) FROM (
      SELECT * FROM generate_series(0, 199) n UNION ALL SELECT * FROM generate_series(200, 399) n
      UNION ALL SELECT * FROM generate_series(%d, 599) n) AS numbers (n)\
    """
        .formatted(doomed ? 399 : 400);
  }

  /** Reads more often while a load may be under way than once all has settled. */
  private void watch(Duration length) {
    Duration step = length.toSeconds() > 10 ? Duration.ofSeconds(5) : Duration.ofMillis(70);
    for (Duration left = length; left.isPositive(); left = left.minus(step)) {
      Session session = cluster.anySession();
      if (session != null) {
        referee.allowOnly(check(session), CANNOT_CONNECT_NOW, SNAPSHOT_TOO_OLD);
      }
      simulation.runFor(step);
    }
  }

  private CompletableFuture<?> check(Session session) {
    Set<String> due = Set.copyOf(confirmed);
    return session
        .latest()
        .thenCompose(epoch -> {
          metALock |= epoch.errors().stream().anyMatch(RelationStatus::isLargeWrite);
          Snapshot.Hold hold = epoch.hold();
          return counts(session, "loads", epoch)
              .thenAcceptBoth(
                  counts(session, "wide", epoch),
                  (table, view) -> {
                    assertThat(table).isEqualTo(view).containsAll(due);
                    assertThat(table)
                        .allMatch(row -> row.endsWith(" 600") && !refused.contains(row));
                  })
              .whenComplete((_, _) -> hold.close());
        });
  }

  private static CompletableFuture<List<String>> counts(
      Session session, String relation, Snapshot epoch) {
    return session.query("SELECT load, count(*) FROM %s GROUP BY 1".formatted(relation), epoch);
  }
}
