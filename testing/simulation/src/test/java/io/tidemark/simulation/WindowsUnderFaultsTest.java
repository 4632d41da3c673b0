package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.fakes.Simulation;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.router.Snapshot;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * At every epoch a view with window functions or sorted aggregates equals its query, whatever has
 * failed before.
 */
@Tag("slow")
class WindowsUnderFaultsTest {
  private static final String RECENT =
      """
      SELECT payer, payee, amount, lag(payee) OVER w AS previous, max(payee) OVER (w ROWS 40 PRECEDING) AS top,
        sum(payee) OVER (w RANGE 3 PRECEDING) AS near
      FROM wires WINDOW w AS (PARTITION BY payer / 10 ORDER BY amount)\
      """;
  private static final String REVISED =
      RECENT.replace("AS near", "AS near, count(*) OVER w AS so_far");
  private static final String STANDINGS =
      """
      SELECT payer, rank() OVER w AS place, sum(sum(amount)) OVER w AS ahead
      FROM wires GROUP BY payer WINDOW w AS (ORDER BY count(*) DESC)\
      """;

  private static final String SPREAD =
      """
      SELECT payer / 10 AS branch, approx_count_distinct(concat_ws(' ', payer, payee, amount)),
        percentile_cont(0.9) WITHIN GROUP (ORDER BY amount),
        approx_percentile(0.5) WITHIN GROUP (ORDER BY amount) AS near
      FROM wires GROUP BY ROLLUP (1)\
      """;

  /** Its input is of sums, so each event takes a value back. */
  private static final String TOTALS =
      """
      SELECT payer % 2 AS odd, n, grouping(payer % 2, n), approx_count_distinct(concat_ws(' ', payer, amount, total)),
        approx_percentile(0.9) WITHIN GROUP (ORDER BY total) FILTER (WHERE payer > 1),
        percentile_disc(ARRAY[0, 0.5, 1]) WITHIN GROUP (ORDER BY total DESC),
        array_agg(DISTINCT total), md5(string_agg(total::text, ' ' ORDER BY payer, amount))
      FROM (SELECT payer, amount, sum(payee) AS total, count(*) % 3 AS n FROM wires GROUP BY 1, 2) AS sums
      GROUP BY CUBE (1, 2)\
      """;

  /** {@code revised} replaces {@code recent}, and ends in the column {@code so_far}. */
  private record Queries(String recent, String revised, String standings) {}

  private final Bank bank = new Bank();
  private final EventLog log = bank.logs.get("wires");
  private final Referee referee = new Referee(bank);
  private Simulation simulation;
  private SimulatedCluster cluster;
  private Queries queries;
  private int checks;

  static LongStream seeds() {
    long first = Long.getLong("firstSeed", 0);
    return LongStream.range(first, first + Math.ceilDiv(Integer.getInteger("seeds", 200), 100));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void throughFaultsMovesAPinAReplacementAndARestore(long seed) {
    queries = new Queries(RECENT, REVISED, STANDINGS);
    runThroughFaults(seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soDoEstimatesPercentilesCollectionsAndGroupingSets(long seed) {
    String revised =
        SPREAD.replace(
            "AS near", "AS near, (array_agg(payee ORDER BY amount, payee))[1] AS so_far");
    queries = new Queries(SPREAD, revised, TOTALS);
    runThroughFaults(seed);
  }

  private void runThroughFaults(long seed) {
    start(seed);
    define(Bank.SCHEMA.getFirst());
    define("CREATE MATERIALIZED VIEW kept AS SELECT * FROM wires");
    define("CREATE MATERIALIZED VIEW recent AS " + queries.recent);
    define("CREATE MATERIALIZED VIEW standings AS " + queries.standings);
    load(3);
    RestoreTest.restoreWithRows(simulation, cluster.eventually(Session::latest));
    load(1);
    Snapshot pinned =
        cluster.eventually(
            session -> session.latest().thenCompose(at -> session.pin(at).thenApply(_ -> at)));

    Nemesis nemesis = new Nemesis(simulation, cluster, bank);
    nemesis.keepWorkMoving();
    nemesis.start();
    load(10);
    String replacement = "CREATE OR REPLACE MATERIALIZED VIEW recent AS " + queries.revised;
    Session any = cluster.anySession();
    // It may die with its gateway, and is then made again below.
    var _ = any == null ? null : any.define(replacement);
    load(20);
    nemesis.heal();
    simulation.runFor(Duration.ofSeconds(40));
    if (!isRevised(cluster.eventually(Session::latest))) {
      define(replacement);
    }
    load(2);
    simulation.runFor(Duration.ofSeconds(5));

    long all =
        cluster.eventually(session -> session.latest().thenCompose(at -> check(session, at)));
    assertThat(all)
        .isEqualTo(
            IntStream.range(0, log.partitionCount())
                .mapToLong(partition -> events(partition, Long.MAX_VALUE).count())
                .sum());
    long atPin =
        cluster.eventually(session ->
            session.cluster().pinned(pinned.epoch()).thenCompose(at -> check(session, at)));
    assertThat(atPin).isStrictlyBetween(0L, all);
    assertThat(checks).isGreaterThan(20);
  }

  @Test
  void aRewriteThatIsUnderWayOutlastsAPowerCut() {
    start(1);
    define("CREATE TABLE t (n bigint, pad text)");
    define(
        """
        CREATE MATERIALIZED VIEW v AS SELECT count(pad), sum(place)
        FROM (SELECT pad, row_number() OVER (ORDER BY n) AS place FROM t) AS numbered\
        """);
    for (long part = 1; part <= 8; part++) {
      long n = part;
      cluster.eventually(session ->
          session.write(
              "INSERT INTO t SELECT $1 * 1000 + i, repeat('p', 2000) FROM generate_series(1, 500) i",
              n));
    }
    cluster.eventually(session -> session.write("INSERT INTO t VALUES ($1, '')", 0));
    assertThat(cluster.eventually(Session::latest).errors())
        .anyMatch(error -> error instanceof WorkLeft.Bursting);
    simulation.nodes().forEach(SimulatedNode::crash);
    simulation.nodes().forEach(SimulatedNode::start);
    List<String> rows =
        cluster.eventually(
            session -> session.latest().thenCompose(at -> session.query("TABLE v", at)));
    assertThat(rows).containsExactly("4001 8006001");
  }

  private void start(long seed) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, 4, bank.logs);
    simulation.afterEveryStep(referee::rule);
    simulation.runFor(Duration.ofSeconds(3));
  }

  private void define(String sql) {
    cluster.eventually(session -> session.define(sql));
  }

  private void load(int seconds) {
    for (int step = 0; step < 5 * seconds; step++) {
      IntStream.range(0, 6).forEach(_ -> log.append(simulation.random(), 0));
      Session session = cluster.anySession();
      if (session != null) {
        referee.allowOnly(
            session.latest().thenCompose(at -> check(session, at)),
            SqlState.CANNOT_CONNECT_NOW,
            SqlState.SNAPSHOT_TOO_OLD);
      }
      simulation.runFor(Duration.ofMillis(200));
    }
  }

  /** Returns how many events the epoch has. */
  private CompletableFuture<Long> check(Session session, Snapshot epoch) {
    Snapshot.Hold hold = epoch.hold();
    List<CompletableFuture<List<String>>> reads =
        Stream.of(
                "TABLE recent",
                isRevised(epoch) ? queries.revised : queries.recent,
                "TABLE standings",
                queries.standings,
                "TABLE kept",
                Bank.OFFSETS)
            .map(query -> session.query(query.replace("wires", "kept"), epoch))
            .toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> hold.close())
        .thenApply(_ -> {
          List<List<String>> rows = reads.stream().map(CompletableFuture::join).toList();
          assertThat(rows.get(0)).isEqualTo(rows.get(1));
          assertThat(rows.get(2)).isEqualTo(rows.get(3));
          assertThat(rows.get(4))
              .isEqualTo(
                  rows.get(5).stream()
                      .map(offset -> offset.split(" ", -1))
                      .flatMap(
                          offset -> events(Integer.parseInt(offset[1]), Long.parseLong(offset[2])))
                      .sorted()
                      .toList());
          checks++;
          return (long) rows.get(4).size();
        });
  }

  private Stream<String> events(int partition, long end) {
    return log.before(partition, end).stream()
        .filter(event -> event.amount() != null)
        .map(event -> event.payer() + " " + event.payee() + " " + event.amount());
  }

  private static boolean isRevised(Snapshot epoch) {
    return epoch.catalog().find("recent").orElseThrow().columns().getLast().name().equals("so_far");
  }
}
