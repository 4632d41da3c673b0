package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.Simulation;
import io.tidemark.simulation.SimulatedCluster.Shape;
import io.tidemark.types.SqlState;
import io.tidemark.worker.exchange.DataMessage;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A ranking equals its query at every epoch, although few epochs review its shared threshold. */
class LeaderboardTest {
  private static final int PAYERS = 300;
  private static final Duration TICK = Duration.ofMillis(50);

  /** Fewer shards would pass on too few candidates for a threshold. */
  private static final Shape DIRECT = new Shape(4, 18, 100, 1);

  private static final String TOP = "SELECT * FROM totals ORDER BY paid DESC, payer LIMIT 3";

  /** Their views' stages interleave, and some need all shards again after a ranking. */
  private static final List<String> FURTHER =
      List.of(
          "SELECT * FROM totals ORDER BY paid, payer LIMIT 2 OFFSET 3",
          "SELECT paid / 20000 AS tier FROM totals ORDER BY 1 DESC LIMIT 4",
          "SELECT * FROM top ORDER BY payer LIMIT 2",
          "SELECT payer % 2 AS side, sum(paid) AS paid FROM top GROUP BY 1 ORDER BY 2, 1 LIMIT 1",
          """
          SELECT t.payer, sum(t.paid) AS paid FROM totals t JOIN top ON t.payer % 2 = top.payer % 2
          GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
          """);

  private final Map<String, String> rankings = new LinkedHashMap<>(Map.of("top", TOP));
  private final Bank bank = new Bank();
  private final EventLog log = bank.logs.get("wires");
  private final Referee referee = new Referee(bank);
  private final Map<Long, Long> totals = new HashMap<>();
  private Simulation simulation;
  private SimulatedCluster cluster;
  private int checks;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Math.ceilDiv(Integer.getInteger("seeds", 200), 100));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void theShardsSealWhileTheRankingWaitsForOneWorker(int groupedFrom) {
    start(1, new Shape(9, 18, groupedFrom, 1));
    Set<Integer> stages = new HashSet<>();
    Map<Long, Set<Integer>> sealed = new HashMap<>();
    simulation
        .network()
        .dropIf(envelope -> {
          if (envelope.message() instanceof DataMessage.Numbered(_, DataMessage.Deltas deltas)) {
            Set<Integer> shards =
                sealed.computeIfAbsent(deltas.stamp().epoch(), _ -> new HashSet<>());
            deltas.deltas().forEach(delta -> shards.add(delta.shard()));
          }
          if (envelope.message() instanceof DataMessage.Numbered(_, DataMessage.Rows rows)) {
            stages.add(rows.leg().stage());
            return rows.leg().stage() == 1 && !envelope.from().equals(envelope.to());
          }
          return false;
        });

    trickle(12);

    assertThat(stages).containsExactlyInAnyOrder(0, 1);
    assertThat(sealed.values()).anyMatch(shards -> shards.size() == 17 && !shards.contains(0));
  }

  @Test
  void aSlowFallNeedsNoRollbackAndASuddenOneNeedsOne() {
    start(1, DIRECT);
    long before = generation();
    for (int i = 0; i < 30; i++) {
      ruin(1);
      trickle(8);
    }
    assertThat(generation()).isEqualTo(before);

    start(2, DIRECT);
    before = generation();
    ruin(100);
    trickle(60);

    assertThat(generation()).isEqualTo(before + 1);
    checkTheEnd();
  }

  @Test
  void aWriteThatTakesAllLeadersAwayIsConfirmedOnceAndShowsAtOnce() {
    start(1, DIRECT);
    define("CREATE TABLE scores (player BIGINT, points BIGINT)");
    define(
        """
        CREATE MATERIALIZED VIEW best AS
        SELECT player, sum(points) AS points FROM scores GROUP BY 1 ORDER BY 2 DESC LIMIT 2
        """);
    // The first asks for a review, and the second gets its threshold.
    write("INSERT INTO scores SELECT n, n FROM generate_series(1, 500) n");
    trickle(10);
    write("INSERT INTO scores SELECT n, 1000 FROM generate_series(1, 500) n");
    trickle(160);
    long before = generation();

    write("INSERT INTO scores SELECT n, -n FROM generate_series(301, 500) n");

    assertThat(query("TABLE best")).containsExactlyInAnyOrder("299 1299", "300 1300");
    assertThat(query("SELECT count(*) FROM scores")).containsExactly("1200");
    assertThat(generation()).isEqualTo(before + 1);
  }

  @Test
  void newRankingsCannotRollTheClusterBackAgainAndAgain() {
    start(1, DIRECT);
    long before = generation();

    for (int round = 0; round < 3; round++) {
      define("CREATE MATERIALIZED VIEW another AS " + TOP);
      payAll(100_000);
      trickle(10);
      payAll(100_000);
      trickle(160);
      ruin(100);
      trickle(20);
      define("DROP MATERIALIZED VIEW another");
    }

    assertThat(generation()).isEqualTo(before + 1);
    checkTheEnd();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughFaultsAndMoves(long seed) {
    start(seed, seed % 2 == 0 ? DIRECT : new Shape(9, 18, 2, 1));
    for (String query : seed % 4 % 3 == 0 ? List.<String>of() : FURTHER) {
      String name = "top" + rankings.size();
      define("CREATE MATERIALIZED VIEW %s AS %s".formatted(name, query));
      rankings.put(name, query);
    }
    payAll(100_000);
    trickle(10);
    payAll(100_000);
    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    nemesis.keepWorkMoving();
    nemesis.start();
    for (int i = 0; i < 12; i++) {
      if (i % 3 == 2) {
        payAll(9);
      } else {
        ruin(1 + simulation.random().nextInt(40));
      }
      trickle(simulation.random().nextInt(1, 120));
    }
    nemesis.heal();
    simulation.runFor(Duration.ofSeconds(40));
    checkTheEnd();
  }

  /** Leaves a busy cluster whose ranking has a threshold in force, and no review. */
  private void start(long seed, Shape shape) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, shape, bank.logs);
    simulation.afterEveryStep(referee::rule);
    simulation.runFor(Duration.ofSeconds(3));
    define(Bank.SCHEMA.getFirst());
    define(
        "CREATE MATERIALIZED VIEW totals AS SELECT payer, sum(amount) AS paid FROM wires GROUP BY 1");
    define("CREATE MATERIALIZED VIEW top AS " + TOP);
    payAll(100_000);
    trickle(180);
  }

  private void payAll(int most) {
    LongStream.range(0, PAYERS).forEach(payer -> pay(payer, simulation.random().nextInt(1, most)));
  }

  private void ruin(int count) {
    leaders(count).forEach(payer -> pay(payer, -totals.get(payer)));
  }

  private List<Long> leaders(int count) {
    return totals.keySet().stream()
        .sorted(
            Comparator.<Long>comparingLong(payer -> -totals.get(payer)).thenComparingLong(id -> id))
        .limit(count)
        .toList();
  }

  private void pay(long payer, long amount) {
    totals.merge(payer, amount, Long::sum);
    log.append(0, payer, 1, amount);
  }

  /** Keeps the cluster from resting, and compares a ranking with its query at each tick. */
  private void trickle(int ticks) {
    for (int i = 0; i < ticks; i++) {
      pay(simulation.random().nextInt(PAYERS), 1);
      Session session = cluster.anySession();
      if (session != null) {
        referee.allowOnly(check(session), SqlState.CANNOT_CONNECT_NOW, SqlState.SNAPSHOT_TOO_OLD);
      }
      simulation.runFor(TICK);
    }
  }

  private CompletableFuture<?> check(Session session) {
    String name = List.copyOf(rankings.keySet()).get(checks % rankings.size());
    return session
        .latest()
        .thenCompose(at ->
            session
                .query("TABLE " + name, at)
                .thenAcceptBoth(
                    session.query(rankings.get(name), at),
                    (view, query) -> {
                      assertThat(view).as(name).isEqualTo(query);
                      checks++;
                    }));
  }

  private void checkTheEnd() {
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(query("SELECT payer FROM top"))
        .containsExactlyInAnyOrderElementsOf(leaders(3).stream().map(String::valueOf).toList());
    assertThat(checks).isGreaterThan(100);
  }

  private long generation() {
    return Long.parseLong(
        query("SELECT value FROM tidemark.decisions WHERE name = 'generation'").getFirst());
  }

  private List<String> query(String sql) {
    return cluster.eventually(
        session -> session.latest().thenCompose(at -> session.query(sql, at)));
  }

  private void define(String sql) {
    cluster.eventually(session -> session.define(sql));
  }

  private void write(String sql) {
    CompletableFuture<?> done = cluster.anySession().write(sql, 0);
    for (int tick = 0; tick < 60 && !done.isDone(); tick++) {
      trickle(1);
    }
    assertThat(done).isCompleted();
  }
}
