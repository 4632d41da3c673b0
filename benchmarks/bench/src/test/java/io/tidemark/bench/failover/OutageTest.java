package io.tidemark.bench.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.tidemark.bench.watch.Offsets;
import io.tidemark.bench.watch.Sighting;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.connectors.marketplace.Schedule;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class OutageTest {
  private final Schedule schedule = new Schedule(0, 100_000, 4);
  private final Meter meter = new Meter();
  private final List<Sighting> sightings = new ArrayList<>();
  private final List<Second> timeline = new ArrayList<>();
  private long nowMillis;

  @Test
  void aCalmRunHasNoOutage() {
    pass(10, now -> now - 200);
    assertThat(Outage.findIn(timeline)).isEmpty();
  }

  @Test
  void epochsThatBringNoEventsDoNotEndAStall() {
    pass(5, now -> now - 200);
    pass(3, _ -> 4800);
    pass(5, now -> now - 200);

    assertThat(Outage.findIn(timeline))
        .singleElement()
        .satisfies(outage -> {
          assertThat(outage.worst(Second::stallMillis)).isEqualTo(3200);
          assertThat(outage.worst(Second::lagMillis)).isBetween(3390L, 3400L);
        });
  }

  @Test
  void anOutageLastsUntilTheTablesAreFreshAgain() {
    pass(5, now -> now - 200);
    pass(3, _ -> 4800);
    pass(4, now -> now - 2500);
    pass(5, now -> now - 200);

    // Stale from the stall at 5 s until 12.2 s, and rounded outwards at both ends.
    assertThat(Outage.findIn(timeline)).extracting(Outage::staleMillis).containsExactly(9000L);
  }

  @Test
  void failuresAndLongQueriesAreOutagesThoughCommitsGoOn() {
    pass(2, now -> now - 200);
    meter.add(new Gateway("a", 1), 0, "08006 the connection was closed");
    meter.add(new Gateway("a", 1), 0, "08006 reset");
    pass(10, now -> now - 200);
    meter.add(new Gateway("b", 1), 700_000_000, null);
    pass(2, now -> now - 200);

    List<Outage> outages = Outage.findIn(timeline);
    assertThat(outages).extracting(o -> o.worst(Second::waitMillis)).containsExactly(0L, 700L);
    assertThat(outages.getFirst().failures()).containsExactly(entry("a:1 08006", 2L));
  }

  @Test
  void aFaultsFiguresCountFromItsInjection() {
    pass(5, now -> now - 200);
    Recovery recovery = new Recovery("KILL", Set.of(1), 5100);
    pass(3, _ -> 4800);
    pass(2, now -> now - 200);
    recovery.healed(nowMillis);
    pass(1, _ -> 9800);
    pass(2, now -> now - 200);
    recovery.add(new Gateway("a", 1), 0, "08006 its own gateway");
    recovery.add(new Gateway("a", 2), 0, "57P03 another");
    recovery.add(new Gateway("a", 2), 1_500_000, null);
    recovery.end(nowMillis);

    Recovery.Figures figures = recovery.figures(schedule, sightings);
    assertThat(figures.resumed()).isEqualTo(3100);
    assertThat(figures.fresh()).isEqualTo(3100);
    assertThat(figures.laterStall()).isEqualTo(1200);
    assertThat(recovery.describe(schedule, sightings)).matches(".* 2 +2 +1");
  }

  @Test
  void aStallThatOutlastsTheRunIsNoRecovery() {
    pass(5, now -> now - 200);
    Recovery recovery = new Recovery("KILL", Set.of(), nowMillis);
    pass(4, _ -> 4800);
    recovery.end(nowMillis);

    assertThat(recovery.describe(schedule, sightings)).contains("4000", "never");
  }

  /** Commits five epochs a second, each with the events that were due by the function's time. */
  private void pass(int seconds, LongUnaryOperator shownUntil) {
    for (int epoch = 1; epoch <= 5 * seconds; epoch++) {
      nowMillis += 200;
      sightings.add(
          new Sighting(
              Offsets.dueBy(schedule, shownUntil.applyAsLong(nowMillis)), nowMillis, 0, 0));
      if (epoch % 5 == 0) {
        timeline.add(meter.take(nowMillis, schedule, sightings));
      }
    }
  }
}
