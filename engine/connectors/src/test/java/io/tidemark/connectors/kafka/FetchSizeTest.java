package io.tidemark.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FetchSizeTest {
  private final FetchSize size = new FetchSize(0);

  @Test
  void fetchesStayAtTwoSecondsOfAQuotaUntilItIsLifted() {
    assertThat(afterQuickFetchAt(0)).isEqualTo(2 << 20);

    size.throttled(Duration.ofSeconds(16), Duration.ofSeconds(1).toNanos());
    assertThat(afterQuickFetchAt(17)).isEqualTo(256 << 10);
    size.throttled(Duration.ofMillis(1), Duration.ofSeconds(19).toNanos());
    assertThat(afterQuickFetchAt(48)).isEqualTo(256 << 10);

    assertThat(afterQuickFetchAt(50)).isEqualTo(1 << 20);
  }

  @Test
  void aLinkThatIsLongButWideGetsLargeFetches() {
    assertThat(afterFetchesOver(Duration.ofMillis(600), 100 << 20)).isEqualTo(8 << 20);
    assertThat(afterFetchesOver(Duration.ofMillis(600), 1 << 20)).isBetween(250 << 10, 260 << 10);
  }

  private int afterFetchesOver(Duration roundTrip, long bytesPerSecond) {
    for (int fetch = 0; fetch < 30; fetch++) {
      int bytes = size.within(Long.MAX_VALUE);
      Duration took = roundTrip.plus(Duration.ofSeconds(bytes).dividedBy(bytesPerSecond));
      size.answered(bytes, 0, took.toNanos(), roundTrip);
    }
    return size.within(Long.MAX_VALUE);
  }

  private int afterQuickFetchAt(int seconds) {
    long nanos = Duration.ofSeconds(seconds).toNanos();
    size.answered(size.within(Long.MAX_VALUE), nanos, nanos + 1000, Duration.ZERO);
    return size.within(Long.MAX_VALUE);
  }
}
