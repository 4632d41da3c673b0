package io.tidemark.connectors.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.SourceMonitor.Found;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class SettingsWatchTest {
  private static final long COMMITTED = 100_000;

  private final SettingsWatch watch = new SettingsWatch();

  @Test
  void aQuickChangeOfLeaderLeavesNoTimeUnwatched() {
    assertThat(watch.unwatchedMillis(COMMITTED, 101_000)).isZero();
    watch.see(102_000);
    assertThat(watch.unwatchedMillis(0, 102_100)).isZero();
  }

  @Test
  void anOutageCountsFromTheFirstEpochAfterIt() {
    assertThat(watch.unwatchedMillis(COMMITTED, 160_000)).isEqualTo(Long.MAX_VALUE);
    watch.see(161_000);
    watch.see(163_000);
    assertThat(watch.unwatchedMillis(163_000, 163_100)).isEqualTo(161_000);
  }

  @Test
  void soDoesOneInWhichTheClocksWereSetBack() {
    watch.see(50_000);
    assertThat(watch.unwatchedMillis(COMMITTED, 50_100)).isEqualTo(50_000);
  }

  @Test
  void soDoesATimeWithoutAnswers() {
    watch.see(101_000);
    watch.see(130_000);
    assertThat(watch.unwatchedMillis(COMMITTED, 130_100)).isEqualTo(130_000);
  }

  @Test
  void aSettingThatOnlyOneLookSawHoldsForTheDeletesOfItsTime() {
    seeRetention(101_000, 90_000);
    seeRetention(101_200, 3000);
    seeRetention(101_400, 90_000);
    seeRetention(101_600, 90_000);
    assertThat(watch.deletesGoneMillis(102_000)).isEqualTo(99_000);
    assertThat(watch.deletesGoneMillis(105_000)).isEqualTo(101_400);
  }

  @Test
  void soDoesOneThatOnlyAnEarlierLeaderSaw() {
    seeRetention(101_000, 90_000);
    watch.inherit(new TreeMap<>(Map.of(3000L, COMMITTED, 5000L, 50_000L)));
    assertThat(watch.deletesGoneMillis(101_000)).isEqualTo(98_000);
    assertThat(watch.retentions()).containsOnlyKeys(3000L, 90_000L);
    assertThat(watch.deletesGoneMillis(105_000)).isEqualTo(COMMITTED);
  }

  private void seeRetention(long millis, long retentionMillis) {
    watch.see(endingAt(0, millis).with(new Cleanup(false, true, true, retentionMillis)));
  }

  private static Found endingAt(long end, long millis) {
    return new Found("log", new long[1], new long[] {end}, millis);
  }

  @Test
  void theMomentBeforeWhichDeletesMayBeGoneOutlastsARaisedSettingButNotAWrongClock() {
    assertThat(goneBefore(goneBefore(0, 1000, 10), 1100, 500)).isEqualTo(990);
    assertThat(goneBefore(goneBefore(0, 1_000_000, 500), 1100, 500)).isEqualTo(1100);
  }

  private static long goneBefore(long earlier, long now, long retention) {
    Found found =
        new Found("log", new long[1], new long[1], now)
            .with(new Cleanup(false, true, true, retention));
    SettingsWatch settings = new SettingsWatch();
    settings.see(found);
    return settings.deletesGoneMillis(earlier, now);
  }
}
