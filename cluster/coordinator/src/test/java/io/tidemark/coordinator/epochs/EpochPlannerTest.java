package io.tidemark.coordinator.epochs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.connectors.SourceReader;
import io.tidemark.coordinator.sources.SettingsWatch;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class EpochPlannerTest {
  @Test
  void theMomentBeforeWhichDeletesMayBeGoneOutlastsARaisedSettingButNotAWrongClock() {
    assertThat(goneBefore(goneBefore(0, 1000, 10), 1100, 500)).isEqualTo(990);
    assertThat(goneBefore(goneBefore(0, 1_000_000, 500), 1100, 500)).isEqualTo(1100);
  }

  @Test
  void aBeginningInTheFutureExcusesNoGap() {
    assertThat(EpochPlanner.beganMillis(500, 700, 600, 1000)).isEqualTo(700);
    assertThat(EpochPlanner.beganMillis(500, 9000, 600, 1000)).isEqualTo(500);
    assertThat(EpochPlanner.beganMillis(9000, 0, 600, 1000)).isLessThanOrEqualTo(600);
    assertThat(EpochPlanner.beganMillis(9000, 0, SourceReader.UNKNOWN, 1000)).isEqualTo(1000);
  }

  @Test
  void theLeadOfAnEarlierLeadersClockDoesNotShortenAnOutage() {
    long leadMillis = 3_600_000;
    long[] offsets = {0};
    SourceProgress read =
        new SourceProgress("log", offsets, offsets, new int[1], 1000 + leadMillis, 0, 0, 0);
    CommittedEpoch last =
        new CommittedEpoch(
            new Stamp(1, 5),
            1_000_000,
            1000 + leadMillis,
            0,
            0,
            new TreeMap<>(),
            new TreeMap<>(),
            List.of());

    assertThat(EpochPlanner.completeMillis(read, last, new Stamp(2, 6), 2 * leadMillis))
        .isEqualTo(1000);
  }

  private static long goneBefore(long earlier, long now, long retention) {
    Found found =
        new Found("log", new long[1], new long[1], now)
            .with(new Cleanup(false, true, true, retention));
    SettingsWatch settings = new SettingsWatch();
    settings.see(found);
    return EpochPlanner.deletesGoneMillis(earlier, settings, now);
  }
}
