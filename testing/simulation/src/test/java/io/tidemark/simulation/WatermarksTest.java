package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.fakes.SimulatedNode;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.RestorePoint;
import io.tidemark.protocol.TimedVerdicts;
import io.tidemark.protocol.ToWorker;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.codec.Codec;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which events are late, where that depends on when they come. Times are seconds of one day. */
class WatermarksTest {
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");

  private final EventLog log = new EventLog(2);
  private final Payments cluster =
      new Payments(SimulatedCluster.Shape.small(3), Map.of("orders", log));
  private int views;

  WatermarksTest() {
    define(
        "CREATE SOURCE orders (id BIGINT, ts TIMESTAMPTZ, amount BIGINT,"
            + " WATERMARK FOR ts AS ts - INTERVAL '10 seconds')"
            + " WITH (connector = 'simulated', idle_after = '20 seconds', max_ahead = '1 hour')");
    backfill();
  }

  @Test
  void anEventIsJudgedByItsOwnPartition() {
    send(0, 100, 89, 90);
    assertThat(watermark()).isEqualTo("null");
    send(1, 50);
    assertThat(watermark()).isEqualTo("40");
    assertInTime(50, 90, 100);
    assertThat(cluster.query("SELECT * FROM tidemark.late_events"))
        .containsExactly("orders 0 1 2026-01-01 00:01:29+00");
    assertThat(cluster.query("SELECT late_events FROM tidemark.failures WHERE name = 'orders'"))
        .containsExactly("1");
  }

  @Test
  void aQuietOrNewPartitionHoldsNoOtherBackAndItsOldEventsAreLate() {
    send(1, 50);
    for (int second = 100; second <= 130; second++) {
      send(0, second);
      pass(1);
    }
    assertThat(watermark()).isEqualTo("120");
    log.addPartition();
    send(1, 60, 119, 120);
    send(2, 70, 121);
    assertThat(watermark()).isEqualTo("120");
    assertInTime(
        LongStream.concat(LongStream.of(50, 120, 121), LongStream.rangeClosed(100, 130)).toArray());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepOfTheClocksMakesNoPartitionIdle(boolean duringARestart) {
    send(1, 50);
    send(0, 100);
    pass(2);
    if (duringARestart) {
      cluster.kill(0, 1, 2);
    }
    cluster.simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofMinutes(2)));
    if (duringARestart) {
      cluster.start(0, 1, 2);
    }
    pass(10);
    send(1, 55);
    assertInTime(50, 55, 100);

    pass(30);
    assertThat(watermark()).isEqualTo("90");
  }

  @Test
  void aFreezeOfAllNodesMakesNoPartitionIdle() {
    send(1, 50);
    send(0, 100);
    pass(2);
    cluster.simulation.nodes().forEach(SimulatedNode::pause);
    pass(120);
    cluster.simulation.nodes().forEach(SimulatedNode::resume);
    pass(10);
    send(1, 55);
    assertInTime(50, 55, 100);

    pass(30);
    assertThat(watermark()).isEqualTo("90");
  }

  @Test
  void aPartitionThatTheLeaderCouldNotSeeYetHoldsTheWatermarkBack() {
    send(0, 20);
    send(1, 20);
    log.hideFromMonitors(true);
    pass(1);
    log.addPartition();
    append(2, 50);
    append(0, 100);
    append(1, 100);
    pass(2);
    log.hideFromMonitors(false);
    pass(2);
    assertInTime(20, 20, 50, 100, 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {800, 5000})
  void soDoesOneThatCameJustAfterTheLastLookWithEventsOfThePast(int unseenMillis) {
    pass(200);
    send(0, 20);
    send(1, 20);
    log.outdateSightings(true);
    log.addPartition();
    append(2, 50);
    append(0, 100);
    append(1, 100);
    cluster.simulation.runFor(Duration.ofMillis(unseenMillis));
    log.outdateSightings(false);
    send(2, 100);
    assertInTime(20, 20, 50, 100, 100, 100);
    assertThat(watermark()).isEqualTo("90");
  }

  @Test
  void theClusterRestsWhileARiseWaitsForALogThatIsDown() {
    log.outdateSightings(true);
    append(0, 100);
    append(1, 100);
    pass(10);
    Set<Long> epochs = new HashSet<>();
    cluster
        .simulation
        .network()
        .dropIf(envelope -> {
          if (envelope.message() instanceof ToWorker.Committed notice) {
            epochs.add(notice.stamp().epoch());
          }
          return false;
        });
    pass(20);
    assertThat(epochs).hasSizeBetween(3, 6);

    log.outdateSightings(false);
    pass(6);
    assertThat(watermark()).isEqualTo("90");
  }

  @Test
  void itRisesAsLongAsThePartitionsAreKnown() {
    log.showOnlyPartitions();

    send(0, 100);
    send(1, 100);

    assertThat(watermark()).isEqualTo("90");
  }

  @Test
  void ifAllAreQuietTheGreatestCountsAndNotTheClock() {
    send(0, 15);
    pass(100);
    assertThat(watermark()).isEqualTo("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"paused", "unreachable", "behind"})
  void aPartitionThatIsNotReadIsNotQuiet(String cause) {
    send(0, 100);
    send(1, 50);
    switch (cause) {
      case "paused" -> define("ALTER SOURCE orders PAUSE");
      case "unreachable" -> log.setReachable(false);
      default -> {
        log.stallReaders(true);
        append(1, 50);
      }
    }
    pass(60);
    assertThat(watermark()).isEqualTo("40");
  }

  @Test
  void aFastClockSilencesNothingEvenInAReplayOnceItsTimeHasCome() {
    send(0, 20, 3700, 21);
    send(0, 3701, 22);
    cluster.kill(0, 1, 2);
    pass(7200);
    cluster.start(0, 1, 2);
    pass(5);
    send(0, 23, 3702, 24);
    assertInTime(20, 21, 22, 23, 3700, 3701, 3702);
  }

  @Test
  void oneSlowClockHoldsNoWatermarkBack() {
    long second = 3610;
    for (SimulatedNode node : cluster.simulation.nodes()) {
      node.jumpWallClock(Duration.ofHours(-2));
      pass(30);
      send(0, second);
      send(1, second);
      assertThat(watermark()).isEqualTo(Long.toString(second - 10));
      node.jumpWallClock(Duration.ofHours(2));
      second += 30;
    }
  }

  @Test
  void slowClocksHoldTheWatermarkBackButLoseNothing() {
    send(0, 20);
    send(1, 20);
    cluster.simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofHours(-2)));
    pass(60);
    send(0, 3650, 21);
    send(1, 3650);
    assertThat(watermark()).isEqualTo("10");
    cluster.simulation.nodes().forEach(node -> node.jumpWallClock(Duration.ofHours(2)));
    pass(5);
    send(0, 3651, 22);
    send(1, 3651);
    assertThat(watermark()).isEqualTo("3641");
    assertInTime(20, 20, 21, 3650, 3650, 3651, 3651);
  }

  @Test
  void aViewIsRefusedThatNeedsVerdictsWhichWereForgotten() {
    send(0, 100);
    pass(40);
    while (log.partitionCount() < 2 + TimedVerdicts.MOST + 1) {
      log.addPartition();
      append(log.partitionCount() - 1, 1);
    }
    pass(10);
    assertThatThrownBy(this::backfill).hasMessageContaining("no longer knows which");
    define("CREATE MATERIALIZED VIEW all_events AS SELECT * FROM orders");
    define(
        "CREATE MATERIALIZED VIEW about WITH (late_events = 'skip', history = 'available') AS SELECT * FROM orders");
    assertThat(cluster.query("SELECT id FROM about")).containsExactly("100");
  }

  @Test
  void aViewThatStartsWithinTheLogFindsTheSameEventsLate() {
    send(0, 100, 50, 95, 60, 91, 120, 70, 121);
    log.expireBefore(1, 0);
    define(rest("skip", "id"));
    assertThat(cluster.query("TABLE rest")).containsExactly("120", "121", "91");
    assertThat(cluster.query("SELECT first_offset FROM tidemark.view_offsets WHERE view = 'rest'"))
        .containsExactly("0", "4");

    send(0, 1, 2, 3, 4, 5, 6, 122);
    cluster.kill(0, 1, 2);
    cluster.start(0, 1, 2);
    pass(5);
    define(rest("skip", "id, amount"));
    assertThat(cluster.query("SELECT id FROM rest")).containsExactly("120", "121", "122", "91");
  }

  @Test
  void anEventStaysLateAfterOneThatWasGoneWhenItCame() {
    send(0, 100);
    log.expireAll();
    pass(5);
    send(0, 50, 95, 60, 96);
    define(rest("skip", "id"));
    assertThat(cluster.query("TABLE rest")).containsExactly("95", "96");
  }

  @Test
  void aReplacementIsRefusedThatCouldNotJudgeItsFirstEvents() {
    send(0, 100, 50, 101);
    log.expireBefore(1, 0);
    define(rest("count", "id"));
    assertThatThrownBy(() -> define(rest("skip", "id")))
        .hasMessageContaining("no longer knows which");
    define(rest("skip", "id").replace("available", "discard"));
    assertThat(cluster.query("TABLE rest")).containsExactly("101");
  }

  @Test
  void aViewIsRefusedIfCompactionMayHaveRemovedWhatMadeAnEventLate() {
    send(0, 40, 100, 50, 101);
    log.compact(0, 1);
    assertThatThrownBy(() -> define(rest("skip", "id"))).hasMessageContaining("compaction");
  }

  private static String rest(String lateEvents, String columns) {
    return "CREATE OR REPLACE MATERIALIZED VIEW rest WITH (late_events = '%s', history = 'available') AS SELECT %s FROM orders"
        .formatted(lateEvents, columns);
  }

  @Test
  void aSourcesFirstViewHasClosedWhatItsHistoryCloses() {
    define("DROP MATERIALIZED VIEW v1");
    LongStream.range(0, 400).forEach(n -> append((int) n % 2, n));
    pass(1);
    define(
        "CREATE MATERIALIZED VIEW closed AS SELECT DISTINCT ts FROM orders EMIT ON WINDOW CLOSE");
    assertThat(cluster.query("SELECT count(*) FROM closed")).containsExactly("388");
  }

  @Test
  void aViewThatIsBehindClosesNothingEarlyAndHoldsNobodyUp() {
    leaveAClosingViewBehind();
    assertThat(watermark()).isEqualTo("90");
    Snapshot meanwhile = cluster.outcome(cluster.session(0).latest()).orElseThrow();
    assertThat(meanwhile.errors()).anyMatch(error -> error instanceof WorkLeft.Behind);
    assertThat(meanwhile.whyUnfinished()).isPresent();
    assertThat(meanwhile.whyUnfinished(meanwhile.catalog()::isCritical)).isEmpty();
    while (!cluster.query("SELECT name FROM tidemark.relations WHERE state = 'behind'").isEmpty()) {
      assertThat(cluster.simulation.now()).isLessThan(Duration.ofMinutes(3));
      cluster.simulation.runFor(Duration.ofMillis(20));
    }
    assertThat(cluster.query("TABLE pairs")).containsExactly(Integer.toString(5000 * 5001 / 2 + 4));
  }

  @Test
  void sinksWaitAsQueriesDoUntilAViewHasEmittedWhatIsClosed() {
    leaveAClosingViewBehind();
    var gateway = cluster.session(0).cluster();

    cluster.simulation.await(
        "the end of its work",
        Duration.ofMinutes(3),
        () ->
            Codec.decode(gateway.newest().origin(), RestorePoint.class).epoch().errors().isEmpty());

    RestorePoint now = Codec.decode(gateway.newest().origin(), RestorePoint.class);
    assertThat(gateway.newest().errors())
        .singleElement()
        .extracting(error -> now.epoch().storedStates(now.catalog()).isLive(error.view()))
        .isEqualTo(false);
  }

  private void leaveAClosingViewBehind() {
    define(
        """
        CREATE MATERIALIZED VIEW pairs AS SELECT count(*) FROM orders a JOIN orders b ON a.ts = b.ts AND a.id - b.id < 1
        GROUP BY date_trunc('minute', a.ts) EMIT ON WINDOW CLOSE
        """);
    IntStream.range(0, 5000)
        .forEach(n -> log.append(n % 2, START.toEpochMilli(), n, 1000 * START.toEpochMilli(), 1L));
    send(0, 2, 2, 100);
    // Only input that comes after this is stored.
    cluster.simulation.await(
        "the view's overload",
        Duration.ofMinutes(1),
        () ->
            cluster.session(0).cluster().newest().errors().stream()
                .anyMatch(WorkLeft.Overloaded.class::isInstance));
    cluster.simulation.runFor(Duration.ofMillis(100));
    send(1, 100);
  }

  /** Checks the live view and a new one. */
  private void assertInTime(long... seconds) {
    List<String> expected = LongStream.of(seconds).mapToObj(Long::toString).sorted().toList();
    assertThat(cluster.query("SELECT id FROM v1")).isEqualTo(expected);
    assertThat(cluster.query("SELECT id FROM " + backfill())).isEqualTo(expected);
  }

  private String backfill() {
    String name = "v" + ++views;
    define(
        "CREATE MATERIALIZED VIEW "
            + name
            + " WITH (late_events = 'skip') AS SELECT id FROM orders");
    return name;
  }

  private String watermark() {
    return cluster
        .query("SELECT extract(epoch FROM watermark - '2026-01-01')::int FROM tidemark.sources")
        .getFirst();
  }

  private void send(int partition, long... seconds) {
    LongStream.of(seconds).forEach(second -> append(partition, second));
    await(
        cluster
            .session(0)
            .cluster()
            .waitForOffset("orders", partition, log.ends()[partition] - 1, Duration.ZERO));
  }

  /** The record has the event's time, as when both come from the producer's clock. */
  private void append(int partition, long second) {
    long millis = START.plusSeconds(second).toEpochMilli();
    log.append(partition, millis, second, millis * 1000, 1L);
  }

  private void define(String sql) {
    await(cluster.session(0).define(sql));
  }

  private void await(CompletableFuture<?> operation) {
    cluster.simulation.await("a statement", Duration.ofSeconds(10), operation::isDone);
    operation.join();
  }

  private void pass(int seconds) {
    cluster.simulation.runFor(Duration.ofSeconds(seconds));
  }
}
