package io.tidemark.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LastDayTest {
  @Test
  void aFlappingViewPushesOutOnlyItsOwnIncidents() {
    Incident rare = incident("rare", 0).endingAt(1);
    Incident open = incident("open", 0);
    LastDay day = LastDay.EMPTY.plus(new LastDay(List.of(rare, open), new TreeMap<>()), 1);
    for (long time = 2; time < 1200; time++) {
      Incident flap = incident("flapping", time);
      day = day.plus(new LastDay(List.of(flap, flap.endingAt(time)), new TreeMap<>()), time);
    }

    assertThat(day.incidents())
        .hasSize(LastDay.MOST_INCIDENTS)
        .startsWith(rare, open)
        .endsWith(incident("flapping", 1199).endingAt(1199));
    assertThat(day.plus(LastDay.EMPTY, Duration.ofHours(25).toMillis()).incidents())
        .containsExactly(open);
  }

  @Test
  void eachMinuteKeepsItsWorstStalenessForADay() {
    LastDay day = minute(0, 900).plus(minute(0, 200), 0).plus(minute(60_000, 100), 60_000);

    assertThat(day.staleness()).isEqualTo(Map.of(0L, 900L, 60_000L, 100L));
    assertThat(day.plus(LastDay.EMPTY, Duration.ofDays(1).toMillis() + 1).staleness())
        .containsOnlyKeys(60_000L);
  }

  private static LastDay minute(long start, long staleness) {
    return new LastDay(List.of(), new TreeMap<>(Map.of(start, staleness)));
  }

  private static Incident incident(String view, long start) {
    return new Incident(
        start,
        null,
        new Incident.Topic(Incident.Kind.BEHIND, view),
        new Incident.Cause(Incident.Evidence.STATE, "a burst"));
  }
}
