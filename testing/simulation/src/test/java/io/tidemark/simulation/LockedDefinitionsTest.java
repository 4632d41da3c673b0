package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.router.AdvisoryLock;
import io.tidemark.router.Snapshot;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL under an advisory lock takes effect before the lock's next holder gets it, or never. */
class LockedDefinitionsTest {
  private static final int HOLDER = 3;
  private static final long KEY = 7;
  private static final Duration LONG = Duration.ofMinutes(10);

  private final EventLog wires = new EventLog(2);
  private final Payments cluster = new Payments(Shape.small(4), Map.of("wires", wires));
  private final AdvisoryLock lock;

  LockedDefinitionsTest() {
    cluster.runAndWait(Bank.SCHEMA.getFirst());
    cluster.runAndWait("CREATE MATERIALIZED VIEW first AS SELECT count(*) FROM wires");
    for (int payer = 0; payer < 100; payer++) {
      wires.append(payer % 2, payer, 1, 1);
    }
    run(30);
    lock = cluster.outcome(ask(HOLDER, KEY)).orElseThrow().orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackfillKeepsTheLockOfItsDeadGateway(boolean allRestart) {
    wires.stallReplays(true);
    var _ = define("CREATE MATERIALIZED VIEW second AS SELECT sum(amount) FROM wires");
    run(3);
    cluster.kill(HOLDER);
    if (allRestart) {
      cluster.kill(0, 1, 2);
      cluster.start(0, 1, 2, HOLDER);
    }
    run(35);

    CompletableFuture<Boolean> seenByRival =
        ask(0, KEY)
            .thenCompose(_ -> cluster.session(0).latest())
            .thenApply(snapshot -> has(snapshot, "second"));
    assertThat(cluster.outcome(ask(0, KEY + 1)).orElseThrow()).isPresent();
    run(30);
    assertThat(seenByRival).isNotDone();

    wires.stallReplays(false);
    assertThat(cluster.outcome(seenByRival)).contains(true);
  }

  @Test
  void aStatementThatIsReadyOnlyAfterTheLockHasPassedOnIsNeverSent() {
    Statement.Ddl drop = bind("DROP TABLE payments");
    cluster.node(HOLDER).pause();
    letRivalComeAndGo();
    cluster.node(HOLDER).resume();

    CompletableFuture<?> dropped = execute(drop);
    run(25);

    assertThat(dropped).isCompletedExceptionally();
    assertThat(cluster.count(0)).contains(0);
  }

  @Test
  void aStatementThatWasLongOnItsWayIsIgnored() {
    cluster
        .simulation
        .network()
        .delay(sent ->
            sent.message() instanceof ToCoordinator.Submit
                    && sent.from().equals(cluster.node(HOLDER).id())
                ? Duration.ofSeconds(45)
                : Duration.ZERO);
    var _ = define("DROP TABLE payments");
    run(1);
    cluster.node(HOLDER).pause();
    letRivalComeAndGo();
    run(30);

    assertThat(cluster.count(0)).contains(0);
  }

  @Test
  void aHolderThatLivesChangesWhatItLikesAndThenHandsOverAtOnce() {
    CompletableFuture<?> built = define("CREATE MATERIALIZED VIEW second AS TABLE first");
    cluster.outcome(built);
    assertThat(built).isCompleted();
    lock.release();

    CompletableFuture<?> next = ask(0, KEY);
    run(1);

    assertThat(next).isCompleted();
  }

  private void letRivalComeAndGo() {
    run(10);
    cluster.outcome(ask(0, KEY)).orElseThrow().orElseThrow().release();
    run(1);
  }

  private CompletableFuture<Optional<AdvisoryLock>> ask(int gateway, long key) {
    return cluster.session(gateway).cluster().lock(key, 1, LONG);
  }

  private CompletableFuture<?> define(String sql) {
    return execute(bind(sql));
  }

  private Statement.Ddl bind(String sql) {
    return (Statement.Ddl)
        Session.bind(sql, cluster.outcome(cluster.session(HOLDER).latest()).orElseThrow());
  }

  private CompletableFuture<?> execute(Statement.Ddl ddl) {
    return cluster.session(HOLDER).cluster().execute(ddl, List.of(lock), new CompletableFuture<>());
  }

  private static boolean has(Snapshot snapshot, String relation) {
    return snapshot.catalog().find(relation).filter(found -> !found.building()).isPresent();
  }

  private void run(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
