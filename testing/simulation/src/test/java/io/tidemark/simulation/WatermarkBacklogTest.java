package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A partition that ran ahead of its source's watermark would keep all its rows in open windows. */
class WatermarkBacklogTest {
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");
  private static final int TICKS_PER_SECOND = 10;
  private static final int BACKLOG_TICKS = 40 * TICKS_PER_SECOND;
  private static final int HEAVY_EVENTS_PER_TICK = 50;

  private final EventLog log = new EventLog(2);
  private final Payments nodes =
      new Payments(SimulatedCluster.Shape.small(3), Map.of("orders", log));

  WatermarkBacklogTest() {
    nodes.runAndWait(
        "CREATE SOURCE orders (id BIGINT, ts TIMESTAMPTZ, amount BIGINT,"
            + " WATERMARK FOR ts AS ts - INTERVAL '1 second') WITH (connector = 'simulated')");
    nodes.runAndWait(
        "CREATE MATERIALIZED VIEW once WITH (late_events = 'skip') AS"
            + " SELECT count(*) FROM (SELECT DISTINCT id, ts FROM orders) AS each");
  }

  @Test
  void aLightPartitionKeepsBesideAHeavyOneAfterAPause() {
    nodes.runAndWait("ALTER SOURCE orders PAUSE");
    gatherABacklog();
    nodes.outcome(nodes.session(0).define("ALTER SOURCE orders RESUME"));
    assertReadTogether();
  }

  @Test
  void andAfterAnOutage() {
    nodes.kill(0, 1, 2);
    gatherABacklog();
    nodes.start(0, 1, 2);
    assertReadTogether();
  }

  private void gatherABacklog() {
    for (int tick = 0; tick < BACKLOG_TICKS; tick++) {
      long millis = START.toEpochMilli() + nodes.simulation.now().toMillis();
      for (int id = 0; id <= HEAVY_EVENTS_PER_TICK; id++) {
        log.append(id == 0 ? 1 : 0, millis, id, 1000 * millis, 1L);
      }
      nodes.simulation.runFor(Duration.ofSeconds(1).dividedBy(TICKS_PER_SECOND));
    }
  }

  private void assertReadTogether() {
    int looks = 0;
    for (long heavyTicks = 0; heavyTicks < BACKLOG_TICKS; looks++) {
      nodes.simulation.runFor(Duration.ofMillis(200));
      List<Long> offsets =
          nodes.query(Bank.OFFSETS).stream()
              .sorted()
              .map(row -> Long.parseLong(row.substring(row.lastIndexOf(' ') + 1)))
              .toList();
      heavyTicks = offsets.getFirst() / HEAVY_EVENTS_PER_TICK;
      assertThat(Math.abs(offsets.getLast() - heavyTicks)).isLessThan(5 * TICKS_PER_SECOND);
      assertThat(looks).isLessThan(150);
    }
    assertThat(looks).isGreaterThan(20);
  }
}
