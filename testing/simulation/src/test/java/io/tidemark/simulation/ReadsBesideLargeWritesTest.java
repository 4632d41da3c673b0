package io.tidemark.simulation;

import static io.tidemark.types.SqlState.CANNOT_CONNECT_NOW;
import static io.tidemark.types.SqlState.INSUFFICIENT_RESOURCES;
import static io.tidemark.types.SqlState.SNAPSHOT_TOO_OLD;
import static io.tidemark.types.SqlState.STATEMENT_COMPLETION_UNKNOWN;
import static io.tidemark.types.SqlState.UNIQUE_VIOLATION;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.TableLock;
import io.tidemark.router.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A table and its index are read without the large write that is being applied to them. */
@Tag("slow")
class ReadsBesideLargeWritesTest {
  private static final String BY_SCAN = "SELECT load, count(*) FROM loads GROUP BY 1";
  private static final String BY_INDEX = "SELECT load FROM loads WHERE n = 0";
  private static final int ROWS = 600;

  private final Bank bank = new Bank();
  private final Referee referee = new Referee(bank);
  private final Set<String> sent = new HashSet<>();
  private final Set<String> confirmed = new HashSet<>();
  private final Map<Long, List<String>> rowsByEpoch = new HashMap<>();
  private final List<Runnable> rereads = new ArrayList<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private boolean hasFaults;
  private int loads;
  private int lockedReads;

  static LongStream seeds() {
    return LargeWritesUnderFaultsTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyEpochHasAllConfirmedWritesAndNoPartOfAnother(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new SimulatedCluster(simulation, SimulatedCluster.Shape.small(4).withServing(1), bank.logs);
    simulation.afterEveryStep(referee::rule);
    simulation.runFor(Duration.ofSeconds(5));
    for (String sql :
        List.of(
            "CREATE TABLE loads (load bigint, n int, pad text, PRIMARY KEY (load, n))",
            "CREATE INDEX ON loads (n)")) {
      cluster.eventually(session -> session.define(sql));
    }

    loadAndWatch(false, false);
    loadAndWatch(true, false);
    loadAndWatch(true, true);
    assertThat(lockedReads).isPositive();

    hasFaults = true;
    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    nemesis.keepWorkMoving();
    nemesis.start();
    for (int round = 0; round < 6; round++) {
      loadAndWatch(round % 2 == 0, round % 3 == 2);
    }
    nemesis.heal();
    simulation.runFor(Duration.ofSeconds(60));
    cluster.eventually(this::checkLatest);
  }

  private void loadAndWatch(boolean besideSmallWrites, boolean doomed) {
    write(ROWS, doomed);
    for (int step = 0; step < 100; step++) {
      if (besideSmallWrites && step < 40) {
        write(1, false);
      }
      Session session = cluster.anySession();
      if (session != null && step % 2 == 0) {
        expect(checkLatest(session));
      }
      simulation.runFor(Duration.ofMillis(step < 40 ? 10 : 30));
    }
    simulation.runFor(Duration.ofSeconds(5));
    rereads.forEach(Runnable::run);
    rereads.clear();
    simulation.runFor(Duration.ofSeconds(1));
  }

  /** A doomed write repeats its first key at its end. */
  private void write(int rows, boolean doomed) {
    Session session = cluster.anySession();
    if (session == null) {
      return;
    }
    String whole = ++loads + " " + rows;
    if (!doomed) {
      sent.add(whole);
    }
    String sql =
        """
        INSERT INTO loads SELECT $1, n %% %d, repeat('p', 2000) FROM (
          SELECT * FROM generate_series(0, 199) n UNION ALL SELECT * FROM generate_series(200, 399) n
          UNION ALL SELECT * FROM generate_series(400, 600) n) AS numbers (n) WHERE n < %d
        """
            .formatted(rows, doomed ? rows + 1 : rows);
    referee.allowOnly(
        session.write(sql, loads).thenRun(() -> confirmed.add(whole)),
        CANNOT_CONNECT_NOW,
        STATEMENT_COMPLETION_UNKNOWN,
        INSUFFICIENT_RESOURCES,
        doomed ? UNIQUE_VIOLATION : CANNOT_CONNECT_NOW);
  }

  private void expect(CompletableFuture<?> read) {
    if (hasFaults) {
      referee.allowOnly(read, CANNOT_CONNECT_NOW, SNAPSHOT_TOO_OLD);
    } else {
      referee.allowOnly(read);
    }
  }

  private CompletableFuture<Void> checkLatest(Session session) {
    Set<String> due = Set.copyOf(confirmed);
    return session
        .latest()
        .thenCompose(epoch -> {
          List<TableLock> locks = RelationStatus.all(TableLock.class, epoch.errors()).toList();
          assertThat(locks)
              .allMatch(lock -> lock.prior() != null && lock.prior().indexes().size() == 1);
          assertThat(epoch.whyUnfinished()).isEmpty();
          if (!locks.isEmpty() && lockedReads++ % 3 == 0) {
            Snapshot.Hold hold = epoch.hold();
            rereads.add(
                () -> expect(check(session, epoch, due).whenComplete((_, _) -> hold.close())));
          }
          return check(session, epoch, due);
        });
  }

  private CompletableFuture<Void> check(Session session, Snapshot epoch, Set<String> due) {
    Snapshot.Hold hold = epoch.hold();
    return session
        .query(BY_SCAN, epoch)
        .thenAcceptBoth(
            session.query(BY_INDEX, epoch),
            (scanned, indexed) -> {
              assertThat(scanned).containsAll(due).allMatch(sent::contains);
              assertThat(scanned)
                  .isEqualTo(rowsByEpoch.computeIfAbsent(epoch.epoch(), _ -> scanned));
              assertThat(
                      scanned.stream()
                          .map(row -> row.substring(0, row.indexOf(' ')))
                          .sorted()
                          .toList())
                  .isEqualTo(indexed);
            })
        .whenComplete((_, _) -> hold.close());
  }
}
