package io.tidemark.coordinator.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.coordinator.sources.LogEnds.Reached;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the ends of a log of one partition prove about the tables. Times are milliseconds. */
class LogEndsTest {
  private final LogEnds ends = new LogEnds();
  private Reached reached = Reached.NEVER;

  @Test
  void eventsBehindAnOpenTransactionAreMissingUntilTheyAreRead() {
    ask(100, 5, 5);
    commit(150, 5);
    ask(200, 5, 7);
    assertThat(commit(250, 5)).isEqualTo(new Reached(200, 100));

    ask(300, 8, 9);
    assertThat(commit(350, 8)).isEqualTo(new Reached(300, 200));
  }

  @Test
  void offsetsBeyondTheEndOfALogThatHasLostItsTailProveNothing() {
    ask(100, 25, 25);
    commit(150, 25);
    ask(200, 15, 15);

    assertThat(commit(250, 25)).isEqualTo(new Reached(100, 100));
  }

  @Test
  void anEndThatWasLostBeforeItWasReadHoldsNoLaterProofBack() {
    ask(100, 25, 25);
    commit(150, 5);
    ask(200, 6, 6);

    assertThat(commit(250, 6)).isEqualTo(new Reached(200, 200));
  }

  @Test
  void offsetsBeyondAnEndThatWasAskedForBeforeTheyWereReadProveThatMoment() {
    commit(50, 10);
    ask(100, 20, 20);

    assertThat(commit(150, 25)).isEqualTo(new Reached(100, 100));
  }

  @Test
  void aSourceOfManyPartitionsThatIsNotReadKeepsFewSamples() {
    long[][] offsets = new long[400][4000];
    for (int millis = 1; millis < offsets.length; millis++) {
      offsets[millis][0] = millis;
      ends.add(new Found("log", offsets[0], offsets[millis], millis), millis);
    }

    assertThat(Stream.of(offsets).map(read -> ends.reach("log", read, 0, Reached.NEVER)).distinct())
        .hasSizeLessThan(10);
  }

  @Test
  void theStartOfALongBacklogIsRememberedAsFinelyAsItsEnd() {
    long[][] offsets = new long[1600][1000];
    for (int millis = 1; millis < offsets.length; millis++) {
      offsets[millis][0] = millis;
      ends.add(new Found("log", offsets[0], offsets[millis], millis), millis);
    }

    for (int millis = 1; millis < offsets.length; millis++) {
      reached = ends.reach("log", offsets[millis], offsets.length, reached);
      assertThat(reached.completeMillis()).isBetween(millis - 250L, (long) millis);
    }
  }

  private void ask(long millis, long stable, long written) {
    ends.add(
        new Found(
            "log",
            new long[1],
            new long[] {stable},
            new long[] {written},
            true,
            millis,
            Cleanup.DELETE,
            null),
        millis);
  }

  private Reached commit(long millis, long offset) {
    reached = ends.reach("log", new long[] {offset}, millis, reached);
    return reached;
  }
}
