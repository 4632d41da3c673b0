package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the system tables say of costs and of the last day, through faults. */
class IncidentsAndCostsTest {
  private final EventLog wires = new EventLog(2);
  private Payments cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsAreCountedOverAllWorkersAndOutlastOnesRestart(boolean grouped) {
    start(grouped ? new Shape(15, 16, 4, 2) : Shape.small(4));
    define("CREATE MATERIALIZED VIEW small AS SELECT payer FROM wires WHERE payer < 30");
    define("CREATE MATERIALIZED VIEW copied AS SELECT payer, n FROM sent WHERE payer < 10");
    define(
        "CREATE MATERIALIZED VIEW best AS SELECT DISTINCT ON (payer) payer, amount FROM wires ORDER BY payer, amount DESC");
    for (int payer = 0; payer < 100; payer++) {
      wires.append(payer % 2, payer, 1, 1);
    }
    run(40);
    String counts =
        "SELECT name, rows_in, rows_out FROM tidemark.view_costs WHERE memory_bytes > 0";
    List<String> expected =
        List.of("best 100 100", "copied 100 10", "sent 100 100", "small 100 30");
    assertThat(cluster.query(counts)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(
            cluster.query(
                "SELECT memory_bytes, disk_bytes FROM tidemark.view_costs WHERE name = 'sent'"))
        .isEqualTo(
            cluster.query(
                "SELECT sum(memory_bytes)::bigint, sum(disk_bytes)::bigint FROM tidemark.storage WHERE relation = 'sent'"));

    cluster.kill(3);
    cluster.start(3);
    run(20);
    assertThat(cluster.query(counts)).containsExactlyInAnyOrderElementsOf(expected);

    define("DROP MATERIALIZED VIEW small");
    assertThat(cluster.query("SELECT name FROM tidemark.view_costs")).doesNotContain("small");
  }

  @Test
  void groupsThatAreUpdatedInPlaceCountAlthoughNothingReadsThem() {
    start(Shape.small(3));
    for (int payer = 0; payer < 100_000; payer++) {
      wires.append(payer % 2, payer, 1, 1);
    }
    run(60);
    assertThat(cluster.query("SELECT count(*) FROM sent")).containsExactly("100000");
    run(5);

    assertThat(cluster.query("SELECT rows_in, rows_out FROM tidemark.view_costs"))
        .containsExactly("100000 100000");
  }

  @Test
  void workersInGroupsAreHeldToTheSameStaleness() {
    start(new Shape(15, 16, 4, 2));
    work(10);
    run(100);
    work(10);
    assertThat(incidents("kind = 'stale'")).isEmpty();

    define("ALTER SOURCE wires PAUSE");
    work(3);
    define("ALTER SOURCE wires RESUME");
    work(65);

    assertThat(
            cluster.query(
                "SELECT floor(extract(epoch FROM max(staleness))) FROM tidemark.freshness"))
        .containsExactly("2");
    assertThat(incidents("kind = 'stale'")).hasSize(1);
  }

  @Test
  void aHealthyClusterHasNoIncidentsAtWorkOrAtRest() {
    start(Shape.small(3));
    work(10);
    run(200);
    work(10);

    assertThat(incidents("true")).isEmpty();
    assertThat(cluster.query("SELECT 1 FROM tidemark.freshness WHERE staleness > '1 s'")).isEmpty();
    assertThat(cluster.query("SELECT 1 FROM tidemark.freshness")).hasSizeBetween(4, 5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTraceNamesAWorkerThatStoodStillForAMoment(boolean grouped) {
    start(grouped ? new Shape(15, 16, 4, 2) : Shape.small(5));
    work(5);
    String late = "FROM tidemark.epoch_steps WHERE step = 'barrier' AND last_millis > 150";
    assertThat(cluster.query("SELECT last_node " + late)).isEmpty();

    // A relay would make its whole group late.
    cluster.node(4).pause();
    cluster.simulation.runFor(Duration.ofMillis(600));
    cluster.node(4).resume();
    work(2);

    assertThat(cluster.query("SELECT DISTINCT last_node " + late + " AND median_millis < 50"))
        .containsExactly("n4");
    assertThat(
            cluster.query(
                """
                SELECT step FROM tidemark.epoch_steps
                WHERE epoch = (SELECT min(epoch) %s) AND last_millis BETWEEN 150 AND 1000
                ORDER BY last_millis DESC LIMIT 1
                """
                    .formatted(late)))
        .containsExactly("commit");
  }

  @Test
  void aStallNamesTheWorkerThatFailed() {
    start(Shape.small(4));
    work(10);
    cluster.node(3).pause();
    work(10);

    assertThat(incidents("kind = 'stall' AND ended_at - started_at BETWEEN '1 s' AND '4 s'"))
        .singleElement()
        .asString()
        .contains("n3");
    assertThat(incidents("ended_at IS NULL")).isEmpty();
  }

  @Test
  void aShortOutageOfARestingClusterIsRecorded() {
    start(Shape.small(3));
    work(2);
    run(30);
    int leader = cluster.nodesWhere("is_leader")[0];
    cluster.node(leader).pause();
    run(15);

    assertThat(incidents("kind = 'stall' AND ended_at - started_at > '1 s'"))
        .first()
        .asString()
        .contains("no coordinator led in the absence of n%d, until".formatted(leader));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutageNamesTheCoordinatorsThatWereAway(boolean killed) {
    start(Shape.small(3));
    work(2);
    int[] followers = cluster.nodesWhere("NOT is_leader ORDER BY name");
    List<SimulatedNode> away = IntStream.of(followers).mapToObj(cluster::node).toList();
    away.forEach(killed ? SimulatedNode::kill : SimulatedNode::pause);
    work(10);
    away.forEach(killed ? SimulatedNode::start : SimulatedNode::resume);
    work(10);

    assertThat(incidents("kind = 'stall' AND ended_at - started_at > '5 s'"))
        .singleElement()
        .asString()
        .contains("in the absence of n%d, n%d, until".formatted(followers[0], followers[1]));
  }

  @Test
  void anIncidentOutlastsLeadersAndRestartsAndIsForgottenAfterADay() {
    start(Shape.small(3));
    work(2);
    define("ALTER SOURCE wires PAUSE");
    work(5);
    String paused = "stale wires the source was paused";
    assertThat(incidents("ended_at IS NULL")).containsExactly(paused);

    int leader = cluster.nodesWhere("is_leader")[0];
    cluster.kill(leader);
    work(10);
    cluster.start(leader);
    work(10);
    cluster.kill(0, 1, 2);
    run(60);
    cluster.start(0, 1, 2);
    work(10);
    assertThat(incidents("ended_at IS NULL")).containsExactly(paused);
    assertThat(incidents("ended_at - started_at > '55 s'"))
        .singleElement()
        .asString()
        .startsWith("stall cluster no coordinator led");

    define("ALTER SOURCE wires RESUME");
    work(5);
    assertThat(incidents("kind = 'stale'")).containsExactly(paused);
    assertThat(incidents("ended_at - started_at > '90 s'")).containsExactly(paused);
    assertThat(cluster.query("SELECT 1 FROM tidemark.freshness WHERE staleness > '90 s'"))
        .isNotEmpty();

    skipHours(23);
    assertThat(incidents("true")).contains(paused);
    skipHours(2);
    assertThat(incidents("true")).doesNotContain(paused);
  }

  @Test
  void aStaleSpellNamesTheSourceThatCannotBeReached() {
    start(Shape.small(3));
    work(2);
    wires.setReachable(false);
    run(20);

    assertThat(incidents("ended_at IS NULL"))
        .singleElement()
        .asString()
        .startsWith("stale wires the source was unreachable");
  }

  private void start(Shape shape) {
    cluster = new Payments(shape, Map.of("wires", wires));
    define(Bank.SCHEMA.getFirst());
    define("CREATE MATERIALIZED VIEW sent AS SELECT payer, count(*) AS n FROM wires GROUP BY 1");
  }

  private void define(String ddl) {
    CompletableFuture<?> done = cluster.session(0).define(ddl);
    cluster.outcome(done);
    assertThat(done).isCompleted();
  }

  private List<String> incidents(String condition) {
    return cluster.query("SELECT kind, subject, cause FROM tidemark.incidents WHERE " + condition);
  }

  private void skipHours(int hours) {
    cluster.simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofHours(hours)));
    work(2);
  }

  private void work(int seconds) {
    for (int i = 0; i < 10 * seconds; i++) {
      wires.append(i % 2, i, 1, 1);
      cluster.simulation.runFor(Duration.ofMillis(100));
    }
  }

  private void run(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
