package io.tidemark.bench.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.check.Target;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A failure lasts from 0 to 30 s, and the cluster is watched until 90 s. */
class EpisodeTest {
  private static final int HIT = 1;
  private static final int OTHER = 2;
  private static final long MILLISECOND = 1_000_000;

  private final long[] lags = new long[90 * 50];

  @Test
  void onlyTheFirstFourSecondsMayBeOverTwo() {
    Episode episode = episode("stutter@leader");
    episode.add(OTHER, 1000, MILLISECOND, null);
    lag(0, 4, 2900);
    assertThat(missed(episode)).isEmpty();

    lag(4, 5, 2100);
    assertThat(missed(episode)).containsExactly("worst from the fifth second");
    lag(2, 3, 3100);
    assertThat(missed(episode)).contains("freshness p99");
  }

  @Test
  void queriesCountIfTheyWereDueDuringTheFailureOnAnotherGateway() {
    Episode episode = episode("narrow-link");
    episode.add(OTHER, 1000, MILLISECOND, null);
    episode.add(HIT, 2000, 500 * MILLISECOND, null);
    episode.add(OTHER, 31_000, 500 * MILLISECOND, null);
    assertThat(missed(episode)).isEmpty();

    episode.add(OTHER, 31_000, 1500 * MILLISECOND, null);
    assertThat(missed(episode)).containsExactly("other gateways' p99");
  }

  @Test
  void aFailedQueryOrNoneAtAllIsAMiss() {
    Episode episode = episode("flap");
    assertThat(missed(episode)).containsExactly("other gateways' p99");

    episode.add(OTHER, 1000, MILLISECOND, "08006 the connection broke");
    assertThat(missed(episode)).containsExactly("other gateways' p99");
  }

  @Test
  void aRestartCountsFromTheStartOfTheNodes() {
    Episode episode = episode("restart-all");
    lag(0, 69, 30_000);
    assertThat(missed(episode)).containsExactly("first answer");

    episode.add(OTHER, 39_000, 20_000 * MILLISECOND, null);
    assertThat(missed(episode)).isEmpty();
    lag(71, 72, 2100);
    assertThat(missed(episode)).containsExactly("fresh after the start");
  }

  @Test
  void anUnknownFailureIsRefused() {
    assertThatThrownBy(() -> GrayCase.parse("stutter@broker")).hasMessageContaining("see --help");
  }

  private static Episode episode(String name) {
    Episode episode = new Episode(GrayCase.parse(name), HIT, 0);
    episode.healed(30_000);
    episode.end(90_000);
    return episode;
  }

  private void lag(int fromSecond, int toSecond, long millis) {
    Arrays.fill(lags, 50 * fromSecond, 50 * toSecond, millis);
  }

  private List<String> missed(Episode episode) {
    return episode.judge(lags).stream().filter(each -> !each.met()).map(Target::claim).toList();
  }
}
