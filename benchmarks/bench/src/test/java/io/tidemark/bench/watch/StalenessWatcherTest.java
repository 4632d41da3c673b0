package io.tidemark.bench.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StalenessWatcherTest {
  @ParameterizedTest
  @CsvSource({
    "100, 0, 0, true",
    "99, 1, 0, true",
    "98, 2, 0, false",
    "98, 0, 2, false",
    "0, 0, 9, false",
    "0, 0, 0, false"
  })
  void aViewThatIsBehindCountsAsStale(int fresh, int stale, int behind, boolean isFresh) {
    Histogram millis = new Histogram(3);
    millis.recordValueWithCount(300, fresh);
    millis.recordValueWithCount(2100, stale);

    assertThat(StalenessWatcher.isFresh(millis, fresh + stale + behind, Duration.ofSeconds(2)))
        .isEqualTo(isFresh);
  }
}
