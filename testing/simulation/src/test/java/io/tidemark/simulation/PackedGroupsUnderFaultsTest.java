package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Events come in bursts that are added in place, and at every epoch the views equal their queries.
 */
@Tag("slow")
class PackedGroupsUnderFaultsTest {
  private static final int BURST_EVENTS = 150;
  private static final String TOTALS =
      """
      SELECT payer, count(*) AS wired, sum(amount) AS paid, max(amount), count(DISTINCT payee) AS payees
      FROM wires GROUP BY payer\
      """;
  private static final String PAIRS =
      "SELECT payer / 2 + 1000 * wired AS pair, count(*), sum(paid) FROM totals GROUP BY 1";
  private static final String TOP = "SELECT * FROM totals ORDER BY paid DESC, payer LIMIT 5";

  private final Bank bank = new Bank();
  private final EventLog log = bank.logs.get("wires");
  private final Referee referee = new Referee(bank);
  private Simulation simulation;
  private SimulatedCluster cluster;
  private long events;
  private int checks;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Math.ceilDiv(Integer.getInteger("seeds", 200), 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughFaultsMovesAPinAndARestore(long seed) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 4, bank.logs);
    simulation.afterEveryStep(referee::rule);
    simulation.runFor(Duration.ofSeconds(3));
    for (String sql :
        List.of(
            Bank.SCHEMA.getFirst(),
            "CREATE MATERIALIZED VIEW kept AS SELECT * FROM wires",
            "CREATE MATERIALIZED VIEW totals AS " + TOTALS,
            "CREATE MATERIALIZED VIEW pairs AS " + PAIRS,
            "CREATE MATERIALIZED VIEW top AS " + TOP)) {
      cluster.eventually(session -> session.define(sql));
    }
    load(3);
    RestoreTest.restoreWithRows(simulation, cluster.eventually(Session::latest));
    Snapshot pinned =
        cluster.eventually(
            session -> session.latest().thenCompose(at -> session.pin(at).thenApply(_ -> at)));

    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    nemesis.keepWorkMoving();
    nemesis.start();
    load(25);
    nemesis.heal();
    simulation.runFor(Duration.ofSeconds(40));
    load(3);
    simulation.runFor(Duration.ofSeconds(5));

    long all =
        cluster.eventually(session -> session.latest().thenCompose(at -> check(session, at)));
    long atPin =
        cluster.eventually(session ->
            session.cluster().pinned(pinned.epoch()).thenCompose(at -> check(session, at)));
    assertThat(all).isEqualTo(events);
    assertThat(atPin).isStrictlyBetween(0L, all);
    assertThat(checks).isGreaterThan(6);
  }

  private void load(int seconds) {
    RandomGenerator random = simulation.random();
    for (int second = 0; second < seconds; second++) {
      for (int i = 0; i < BURST_EVENTS; i++, events++) {
        log.append(
            random.nextInt(log.partitionCount()),
            random.nextInt(1 + random.nextInt(400)),
            random.nextInt(300),
            random.nextLong(-99, 100) << (random.nextInt(30) == 0 ? random.nextInt(56) : 0));
      }
      Session session = cluster.anySession();
      if (session != null) {
        referee.allowOnly(
            session.latest().thenCompose(at -> check(session, at)),
            SqlState.CANNOT_CONNECT_NOW,
            SqlState.SNAPSHOT_TOO_OLD);
      }
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  /** Returns how many events the epoch has. */
  private CompletableFuture<Long> check(Session session, Snapshot epoch) {
    Snapshot.Hold hold = epoch.hold();
    List<CompletableFuture<List<String>>> reads =
        Stream.of(
                "TABLE kept",
                "TABLE totals",
                TOTALS.replace("wires", "kept"),
                "TABLE pairs",
                PAIRS,
                "TABLE top",
                TOP)
            .map(query -> session.query(query, epoch))
            .toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> hold.close())
        .thenApply(_ -> {
          for (int view = 1; view < reads.size(); view += 2) {
            assertThat(reads.get(view).join()).isEqualTo(reads.get(view + 1).join());
          }
          checks++;
          return (long) reads.getFirst().join().size();
        });
  }
}
