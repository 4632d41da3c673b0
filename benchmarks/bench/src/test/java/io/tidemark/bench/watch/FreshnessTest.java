package io.tidemark.bench.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.marketplace.Schedule;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  private final Schedule schedule = new Schedule(0, 100_000, 4);

  @Test
  void eachEventCountsFromWhenItWasDueUntilItWasFirstShown() {
    List<Sighting> sightings = List.of(seen(499, 700), seen(499, 800), seen(999, 1200));
    Histogram freshness = Freshness.of(sightings, schedule, -1, 999);

    assertThat(freshness.getTotalCount()).isEqualTo(100_000);
    assertThat(freshness.getMinValue()).isEqualTo(201);
    assertThat(freshness.getValueAtPercentile(50)).isEqualTo(450);
    assertThat(freshness.getMaxValue()).isEqualTo(700);
  }

  @Test
  void anEventThatNeverShowsCountsAsTheWorst() {
    Histogram freshness = Freshness.of(List.of(seen(979, 1000)), schedule, -1, 999);
    assertThat(freshness.getValueAtPercentile(99)).isGreaterThanOrEqualTo(Freshness.NEVER_MILLIS);
  }

  private Sighting seen(long dueMillis, long seenMillis) {
    return new Sighting(Offsets.dueBy(schedule, dueMillis), seenMillis, 0, 0);
  }
}
