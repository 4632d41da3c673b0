package io.tidemark.worker.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadingTimeTest {
  private static final long MILLI = 1_000_000;

  private final ReadingTime time = new ReadingTime(400 * MILLI, 0);
  private long nowNanos;

  @Test
  void aBarrierWaitsForTwiceTheAimWhileEventsCome() {
    assertThat(pollsUntilOver(0, 1)).isEqualTo(81);
    assertThat(time.share()).isGreaterThan(2);
  }

  @Test
  void readersThatGetNothingAreGivenUpSoonerAndTakeNoShare() {
    assertThat(pollsUntilOver(0, 0)).isEqualTo(22);
    assertThat(time.share()).isLessThan(0.1);
  }

  @Test
  void theStagesOfEarlierEpochsHardlyCount() {
    assertThat(pollsUntilOver(1000, 1)).isGreaterThan(20);
  }

  @Test
  void itEndsAtTheEnds() {
    assertThat(pollsUntilOver(0, 250)).isEqualTo(4);
  }

  /** Each poll takes 10 ms, and 1,000 offsets are to be passed. */
  private int pollsUntilOver(long pauseMillis, int offsets) {
    int polls = 0;
    while (!time.isOver()) {
      long startNanos = nowNanos + pauseMillis * MILLI;
      nowNanos = startNanos + 10 * MILLI;
      polls++;
      time.polled(startNanos, nowNanos, 1000 - (long) polls * offsets);
    }
    return polls;
  }
}
