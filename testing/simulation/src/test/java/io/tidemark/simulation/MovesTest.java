package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view that moves to another source of its log goes on showing what it has shown. */
class MovesTest {
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final String ALL = "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM %s";
  private static final String IN_TIME =
      "CREATE OR REPLACE MATERIALIZED VIEW v WITH (late_events = 'skip') AS SELECT id FROM %s";
  private static final String CLOSED =
      "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT DISTINCT id, ts FROM %s EMIT ON WINDOW CLOSE";

  private final EventLog log = new EventLog(2);
  private final EventLog again = log.overAnotherLink();
  private final Payments cluster =
      new Payments(SimulatedCluster.Shape.small(3), Map.of("orders", log, "again", again));

  MovesTest() {
    createSource("orders", 10);
  }

  @Test
  void closedRowsStayWhileTheNewSourceHasYetToFindAPartitionQuiet() {
    define(CLOSED.formatted("orders"));
    send(0, 100, 200, 300);
    pass(30);
    createSource("again", 10);
    CompletableFuture<?> moved = cluster.session(0).define(CLOSED.formatted("again"));
    for (int step = 0; step < 60; step++) {
      assertThat(cluster.query("SELECT id FROM v WHERE id < 300")).containsExactly("100", "200");
      send(0, 300 + step);
    }
    assertThat(moved).isCompleted();
  }

  @Test
  void aLongerDelayMayNotTakeClosedRowsBack() {
    define(CLOSED.formatted("orders"));
    send(0, 100, 200, 300);
    send(1, 300);
    createSource("again", 150);
    assertRefused(CLOSED, "has closed further rows", "100", "200");
  }

  @Test
  void norMayItIfOnePartitionIsFarAhead() {
    define(CLOSED.formatted("orders"));
    send(0, 100, 200, 300);
    send(1, 900);
    createSource("again", 150);

    assertRefused(CLOSED, "has closed further rows", "100", "200");
  }

  @Test
  void aShorterDelayMayNotMakeCountedEventsLate() {
    define(IN_TIME.formatted("orders"));
    send(0, 200, 195, 100);
    createSource("again", 1);
    assertRefused(IN_TIME, "again may have found events late", "195", "200");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 10, 20})
  void anyDelayWillDoThatFindsTheSameEventsLate(int seconds) {
    define(IN_TIME.formatted("orders"));
    send(0, 200, 195, 100);
    createSource("again", seconds);
    define(IN_TIME.formatted("again"));
    assertThat(cluster.query("SELECT id FROM v")).containsExactly("195", "200");
  }

  @Test
  void anEventThatOnlyTheNewSourceAcceptsMayNotMakeCountedOnesLate() {
    log.reject(0);
    define(IN_TIME.formatted("orders"));
    send(0, 900, 100, 200);
    createSource("again", 10);
    assertRefused(IN_TIME, "again may have found events late", "100", "200");
  }

  @Test
  void whatAQuietPartitionSentLateMayNotChangeClosedRows() {
    define(CLOSED.formatted("orders"));
    send(0, 100, 300);
    pass(30);
    send(1, 200, 300);
    createSource("again", 10);
    assertRefused(CLOSED, "orders may have found events late", "100");
  }

  /** The node dies at every moment from before the handover to after the commit. */
  @Test
  void noCountFallsIfANodeDiesWhileTheMovesTransactionWrites() {
    IntStream.range(0, 30).parallel().forEach(step -> new MovesTest().moveAndKillAfter(30L * step));
  }

  private void moveAndKillAfter(long millis) {
    define(ALL.formatted("orders"));
    createSource("again", 10);
    send(0, 100);
    Session session = cluster.session(0);
    CompletableFuture<?> committed =
        session.commit(
            cluster.outcome(session.latest()).orElseThrow(),
            1,
            List.of(ALL.formatted("again")),
            List.of("INSERT INTO payments VALUES (1)"),
            new CompletableFuture<>());
    cluster.simulation.runFor(Duration.ofMillis(millis));
    cluster.kill(1);
    again.stallReaders(true);
    int shown = 1;
    for (int step = 0; step < 150; step++) {
      append(0, 200);
      cluster.simulation.runFor(Duration.ofMillis(20));
      int now = cluster.query("TABLE v").size();
      assertThat(now).as("after %d ms", millis).isGreaterThanOrEqualTo(shown);
      shown = now;
    }
    again.stallReaders(false);
    pass(15);
    assertThat(committed).isCompleted();
    assertThat(cluster.query("TABLE v")).hasSize(151);
  }

  private void assertRefused(String view, String cause, String... ids) {
    assertThatThrownBy(() -> define(view.formatted("again"))).hasMessageContaining(cause);
    assertThat(cluster.query("SELECT id FROM v")).containsExactly(ids);
  }

  private void createSource(String name, int delaySeconds) {
    define(
        """
        CREATE SOURCE %s (id BIGINT, ts TIMESTAMPTZ, amount BIGINT, WATERMARK FOR ts AS ts - INTERVAL '%d seconds')
        WITH (connector = 'simulated', idle_after = '20 seconds', max_ahead = '1 hour')
        """
            .formatted(name, delaySeconds));
  }

  private void send(int partition, long... seconds) {
    for (long second : seconds) {
      append(partition, second);
    }
    pass(1);
  }

  private void append(int partition, long second) {
    long millis = START.plusSeconds(second).toEpochMilli();
    log.append(partition, millis, second, millis * 1000, 1L);
  }

  private void define(String sql) {
    CompletableFuture<?> done = cluster.session(0).define(sql);
    cluster.simulation.await("a statement", Duration.ofSeconds(60), done::isDone);
    done.join();
  }

  private void pass(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
