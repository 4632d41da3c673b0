package io.tidemark.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollIntervalTest {
  private static final long MICRO = 1000;

  private final PollInterval pace = new PollInterval(0);
  private long nowNanos;

  @Test
  void aCrowdIsServedOnABeat() {
    assertThat(pauseAfter(2000, 70 * MICRO)).isBetween(1L, 2500 * MICRO);
  }

  @Test
  void fewerQueriesAreServedOnALongerBeat() {
    long pauseNanos = pauseAfter(2000, 300 * MICRO);
    long beatNanos = nowNanos + pauseNanos;

    assertThat(pace.endOfRound(beatNanos) - beatNanos).isEqualTo(4000 * MICRO);
  }

  @Test
  void onlyACrowdThatStaysCountsAsLasting() {
    pauseAfter(2000, 70 * MICRO);
    pauseAfter(2000, 900 * MICRO);
    pauseAfter(2000, 70 * MICRO);
    assertThat(pace.lastingCrowd()).isNotDone();

    pauseAfter(2000, 70 * MICRO);
    pauseAfter(2000, 70 * MICRO);
    assertThat(pace.lastingCrowd()).isDone();
  }

  @Test
  void clientsThatWaitToAskAgainAreServedAtOnce() {
    assertThat(pauseAfter(20, 70 * MICRO)).isZero();
  }

  @Test
  void aTrickleIsServedAtOnce() {
    pauseAfter(2000, 70 * MICRO);
    assertThat(pauseAfter(2000, 900 * MICRO)).isZero();
  }

  /** Has clients ask in turn, and returns how long the loop rests after the last query. */
  private long pauseAfter(int clients, long gapNanos) {
    long[] askedNanos = new long[clients];
    long untilNanos = 0;
    for (int i = 0; i <= 10_000; i++) {
      nowNanos += gapNanos;
      askedNanos[i % clients] = pace.count(askedNanos[i % clients]);
      untilNanos = pace.endOfRound(nowNanos);
    }
    return untilNanos - nowNanos;
  }
}
