package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.WorkerGroups;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A planned move of leads waits, for a while, until the new leaders have their indexes. */
class HeirsTest {
  private static final long START_MILLIS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
  private static final int KEYS = 40;

  /** No coordinator works, since a node's messages to itself are never lost. */
  private static final SimulatedCluster.Shape APART =
      new SimulatedCluster.Shape(9, 12, WorkerGroups.GROUPED_FROM, 2);

  private static final String WINDOW =
      """
      CREATE MATERIALIZED VIEW v WITH (late_events = 'skip') AS SELECT count(*), sum(amount - previous)
      FROM (SELECT amount, lag(amount) OVER (PARTITION BY id ORDER BY ts) AS previous FROM orders) AS steps
      """;

  private final EventLog log = new EventLog(1);
  private Payments cluster;
  private boolean areAnswersLost;
  private long sent;

  private void start(SimulatedCluster.Shape shape) {
    cluster = new Payments(shape, Map.of("orders", log));
    cluster.runAndWait(
        """
        CREATE SOURCE orders (id BIGINT, ts TIMESTAMPTZ, amount BIGINT, WATERMARK FOR ts AS ts - INTERVAL '1 second')
        WITH (connector = 'simulated')
        """);
    cluster
        .simulation
        .network()
        .dropIf(
            letter -> areAnswersLost && letter.message() instanceof ToCoordinator.LeadsPrepared);
  }

  @Test
  void aNodeThatStopsLeadsUntilItsHeirsArePreparedAndSoDoTheyOnItsReturn() {
    start(APART);
    cluster.runAndWait(WINDOW);
    load(3);
    areAnswersLost = true;
    cluster.cluster.stop(cluster.node(3));
    load(3);
    assertThat(leads()).isTrue();

    areAnswersLost = false;
    for (int step = 0; step < 10 && leads(); step++) {
      step();
    }
    assertThat(leads()).isFalse();
    load(25);
    assertThat(leads()).isTrue();
    assertIsRight();
  }

  @Test
  void aLeadingCoordinatorThatStopsFirstHandsItsShardsOver() {
    start(SimulatedCluster.Shape.small(3));
    cluster.runAndWait(WINDOW);
    load(3);
    int leader = cluster.nodesWhere("is_leader")[0];
    areAnswersLost = true;
    cluster.cluster.stop(cluster.node(leader));
    load(3);
    assertThat(cluster.nodesWhere("is_leader AND shards_led > 0")).containsExactly(leader);

    areAnswersLost = false;
    cluster.simulation.await(
        "the stop", Duration.ofSeconds(3), () -> !cluster.node(leader).isRunning());
    load(10);
    assertIsRight();
  }

  @Test
  void itWaitsNoLongerThanItMayTakeToStop() {
    start(APART);
    cluster.runAndWait(WINDOW);
    load(3);
    areAnswersLost = true;
    cluster.cluster.stop(cluster.node(3));
    load(7);

    assertThat(leads()).isFalse();
    assertThat(cluster.query("SELECT * FROM tidemark.incidents")).isEmpty();
    assertIsRight();
  }

  @Test
  void withoutWindowsNothingIsAwaited() {
    start(APART);
    cluster.runAndWait("CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM orders");
    assertThat(leads()).isTrue();
    areAnswersLost = true;
    cluster.cluster.stop(cluster.node(3));
    load(1);

    assertThat(leads()).isFalse();
  }

  private boolean leads() {
    return cluster.nodesWhere("name = 'n3' AND shards_led > 0").length > 0;
  }

  private void assertIsRight() {
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(cluster.query("TABLE v")).containsExactly(sent + " " + (sent - KEYS) * KEYS);
  }

  private void load(int seconds) {
    for (int step = 0; step < 10 * seconds; step++) {
      step();
    }
  }

  private void step() {
    for (int i = 0; i < 10; i++, sent++) {
      long millis = START_MILLIS + 10 * sent;
      log.append(0, millis, sent % KEYS, millis * 1000, sent);
    }
    cluster.simulation.runFor(Duration.ofMillis(100));
  }
}
