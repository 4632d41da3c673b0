package io.tidemark.worker.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceReader;
import io.tidemark.protocol.Unread;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The log has an event each minute, and each epoch reads up to the time that was reported. */
class ReachTest {
  private static final long GAP = 60_000;
  private static final long EVENTS = 4096;

  private final Reach reach = new Reach();
  private long read;

  @Test
  void guessesThatAreAlwaysTooEarlySoonStandForEnoughEventsAndNoMore() {
    for (int epoch = 0; epoch < 8; epoch++) {
      epoch(oldest -> oldest);
    }
    for (int epoch = 0; epoch < 100; epoch++) {
      assertThat(epoch(oldest -> oldest)).isBetween(EVENTS, 2 * EVENTS);
    }
  }

  @Test
  void rightGuessesAreLeftAlone() {
    for (int epoch = 0; epoch < 100; epoch++) {
      assertThat(epoch(oldest -> oldest + (EVENTS - 1) * GAP)).isEqualTo(EVENTS);
    }
  }

  @Test
  void aSpanEndsHalfwayToWhereTwiceAsMuchIsKnownToWait() {
    for (int epoch = 0; epoch < 8; epoch++) {
      epoch(oldest -> oldest);
    }
    long oldest = read * GAP;

    Unread report = reach.correct(new Unread(oldest, oldest, oldest + 10), EVENTS, read);

    assertThat(report.nearMillis()).isEqualTo(oldest + 5);
  }

  @Test
  void aReaderThatHasCaughtUpStartsAfresh() {
    for (int epoch = 0; epoch < 8; epoch++) {
      epoch(oldest -> oldest);
    }
    var _ = reach.correct(Unread.NOTHING, EVENTS, read);

    assertThat(epoch(oldest -> oldest)).isOne();
  }

  /** Returns how many events it reads. */
  private long epoch(LongUnaryOperator guess) {
    long before = read;
    Unread guessed = new Unread(read * GAP, guess.applyAsLong(read * GAP), SourceReader.UNLIMITED);
    read = reach.correct(guessed, EVENTS, read).nearMillis() / GAP + 1;
    return read - before;
  }
}
