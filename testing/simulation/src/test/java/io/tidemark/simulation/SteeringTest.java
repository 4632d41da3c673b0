package io.tidemark.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.SimulatedNetwork.Envelope;
import io.tidemark.fakes.SimulatedNode;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.simulation.SimulatedCluster.Shape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events take the lanes' time, epochs wait for other things, and the leader hears of both late. */
class SteeringTest {
  private static final String SOURCE =
      "CREATE SOURCE %s (payer BIGINT, payee BIGINT, amount BIGINT) WITH (connector = 'simulated')";
  private static final int PARTITIONS = 32;
  private static final int EVENTS_PER_TICK = 3000;
  private static final Duration TICK = ofMillis(100);
  private static final Duration REPORTS = ofMillis(40);

  /** Those of all three workers, whose links are all equally slow, so that none is left out. */
  private static final int LANES = 6;

  private final EventLog log = new EventLog(PARTITIONS);
  private final EventLog calm = new EventLog(1);
  private final Payments three =
      new Payments(Shape.small(3).withCoordinators(1), Map.of("s", log, "calm", calm));
  private final List<Long> lagsMillis = new ArrayList<>();
  private long sent;

  @ParameterizedTest
  @CsvSource({
    "0, 0.5, 400, 500",
    "130, 0.2, 950, 1200",
    "170, 0.4, 1250, 1600",
    "330, 0.2, 2200, 3200"
  })
  void epochsThatWaitStillTakeInTheLoad(long hopMillis, double load, long median, long worst) {
    start(load);
    delayRows(() -> hopMillis);
    sendFor(30);
    assertLags(median, worst);
  }

  @Test
  void epochsThatStallNowAndThenCostNoMoreThanTheStalls() {
    start(0.4);
    delayRows(() -> Math.max(0, 600 - three.simulation.now().toMillis() % 1100));
    sendFor(30);
    assertLags(400, 1000);
  }

  @Test
  void pacingByCutsEndsWithTheBacklogAlthoughEpochsAreSlow() {
    start(0.4);
    three.runAndWait(SOURCE.formatted("calm"));
    three.runAndWait(
        "CREATE MATERIALIZED VIEW pair AS SELECT count(*) FROM (TABLE s UNION ALL TABLE calm) a");
    delayRows(() -> 130);
    resumeAfter(2);
    sendFor(14);
    // Paced epochs trail by 1.3 to 1.6 s.
    assertThat(lagsMillis.subList(90, 120)).allMatch(lag -> lag <= 1250);
  }

  @Test
  void aLightSourceThatWaitsForABacklogAnywayDoesNotSlowItDown() {
    start(0.5);
    three.runAndWait(SOURCE.formatted("calm"));
    three.runAndWait("CREATE MATERIALIZED VIEW few AS SELECT count(*) FROM calm");
    three.runAndWait(
        "CREATE MATERIALIZED VIEW pair AS SELECT count(*) FROM (TABLE s UNION ALL TABLE calm) a");
    trickle();
    sendFor(2);
    delayRows(() -> 40);
    log.stallReaders(true);
    sendFor(2);
    log.stallReaders(false);
    lagsMillis.clear();
    sendFor(7);
    // With epochs as short as for a source that goes on alone, it takes 17 s.
    assertThat(lagsMillis.subList(50, 65)).allMatch(lag -> lag <= 600);
  }

  @Test
  void aBacklogTakesAboutTheLanesTime() {
    start(0.3);
    resumeAfter(20);
    sendFor(11);
    // The lanes need 8.6 s.
    assertThat(lagsMillis.stream().takeWhile(lag -> lag > 500)).hasSizeLessThan(100);
  }

  @ParameterizedTest
  @CsvSource({"background, 0", "normal, 1"})
  void onlyTheHighestPriorityCountsAsBehind(String priority, String behind) {
    start(0.5);
    three.runAndWait(SOURCE.formatted("calm"));
    three.runAndWait("CREATE MATERIALIZED VIEW few AS SELECT count(*) FROM calm");
    three.runAndWait("ALTER MATERIALIZED VIEW total SET (priority = '%s')".formatted(priority));
    resumeAfter(5);
    sendFor(3);
    assertThat(lagsMillis.getLast()).isGreaterThan(2000);
    assertThat(three.query("SELECT value FROM tidemark.decisions WHERE name = 'behind'"))
        .containsExactly(behind);
  }

  @Test
  void aSlowWorkerIsRelievedAlthoughACriticalSourceKeepsUp() {
    start(0.5);
    three.runAndWait(SOURCE.formatted("calm"));
    three.runAndWait(
        "CREATE MATERIALIZED VIEW few WITH (priority = 'critical') AS SELECT count(*) FROM calm");
    Clock slow = three.node(2).platform().clock();
    log.decodeBy(
        process -> three.simulation.spend(ofNanos(process.equals(slow) ? 300_000 : 60_000)));
    sendFor(30);
    assertThat(lagsMillis.getLast()).isLessThan(2000);
  }

  @Test
  void aWorkerThatIsBusyWithTheOthersRowsStillReadsItsOwnPartitions() {
    start(0.05);
    resumeAfter(40);
    SimulatedNode slow = three.node(2);
    log.decodeBy(_ -> {
      three.simulation.spend(ofNanos(10_000));
      slow.occupyLoop("lane-0", ofNanos(4000));
      slow.occupyLoop("lane-1", ofNanos(4000));
    });
    long start = offset("min");
    while (offset("avg") < (start + sent / PARTITIONS) / 2) {
      three.simulation.runFor(TICK);
    }

    assertThat(offset("min") - start).isGreaterThan((offset("avg") - start) * 45 / 100);
  }

  private void trickle() {
    calm.append(0, 1, 1, 1);
    three.simulation.schedule(TICK, this::trickle);
  }

  private long offset(String aggregate) {
    String sql =
        "SELECT %s(next_offset)::bigint FROM tidemark.source_offsets WHERE source = 's'"
            .formatted(aggregate);
    return Long.parseLong(three.query(sql).getFirst());
  }

  private void resumeAfter(int seconds) {
    three.runAndWait("ALTER SOURCE s PAUSE");
    for (int tick = 0; tick < 10 * seconds; tick++) {
      send();
      three.simulation.runFor(TICK);
    }
    var _ = three.session(0).define("ALTER SOURCE s RESUME");
  }

  private void start(double load) {
    Duration price =
        TICK.multipliedBy((long) (1000 * load * LANES)).dividedBy(1000L * EVENTS_PER_TICK);
    log.fillPolls();
    log.decodeBy(_ -> three.simulation.spend(price));
    delayRows(() -> 0);
    three.runAndWait(SOURCE.formatted("s"));
    three.runAndWait(
        """
        CREATE MATERIALIZED VIEW total AS SELECT coalesce(sum(n), 0) FROM (
          SELECT payee, sum(n) n FROM (SELECT payer, payee, count(*) n FROM s GROUP BY 1, 2) a
          GROUP BY 1) b
        """);
    sendFor(3);
    lagsMillis.clear();
  }

  private void delayRows(LongSupplier millis) {
    three.simulation.network().delay(message -> delayOf(message, millis));
  }

  private static Duration delayOf(Envelope message, LongSupplier rowMillis) {
    if (message.channel() == Channel.DATA && !message.from().equals(message.to())) {
      return ofMillis(rowMillis.getAsLong());
    }
    return message.channel() == Channel.COORDINATOR ? REPORTS : Duration.ZERO;
  }

  private void send() {
    for (int i = 0; i < EVENTS_PER_TICK; i++, sent++) {
      log.append((int) (sent % PARTITIONS), sent % 7, sent % 11, 1);
    }
  }

  private void sendFor(int seconds) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      send();
      long due = sent;
      var _ =
          three
              .session(0)
              .latest()
              .thenCompose(epoch -> three.session(0).query("TABLE total", epoch))
              .thenApply(rows -> due - Long.parseLong(rows.getFirst()))
              .thenAccept(left -> lagsMillis.add(left * TICK.toMillis() / EVENTS_PER_TICK));
      three.simulation.runFor(TICK);
    }
  }

  private void assertLags(long medianMillis, long worstMillis) {
    List<Long> sorted = lagsMillis.stream().sorted().toList();
    assertThat(sorted).hasSizeGreaterThan(290);
    assertThat(sorted.get(sorted.size() / 2)).isLessThanOrEqualTo(medianMillis);
    assertThat(sorted.getLast()).isLessThanOrEqualTo(worstMillis);
  }
}
