package io.tidemark.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fakes.ManualClock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FastTimeTest {
  private static final NodeId LEADER = new NodeId("leader");

  @ParameterizedTest
  @CsvSource({"true, false, 150", "false, false, 1000", "true, true, 1000"})
  void onlyTheSilenceOfABusyLeaderDoesNotCount(boolean isBusy, boolean isHeard, int countedMillis) {
    ManualClock clock = new ManualClock();
    BusyVoters busy = new BusyVoters(clock, _ -> isBusy, () -> false);
    FastTime time =
        new FastTime(
            clock,
            new Backoff(clock, () -> 1),
            () -> false,
            () -> busy.includeAnyOf(List.of(LEADER)));
    busy.heard(LEADER);
    long start = time.millis();
    long end = start;

    for (int step = 0; step < 20; step++) {
      clock.advance(Duration.ofMillis(50));
      if (isHeard) {
        busy.heard(LEADER);
      }
      end = time.millis();
    }

    assertThat((end - start) / FastTime.SPEED).isEqualTo(countedMillis);
  }
}
