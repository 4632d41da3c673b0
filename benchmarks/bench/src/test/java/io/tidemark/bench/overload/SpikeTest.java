package io.tidemark.bench.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.bench.check.Target;
import io.tidemark.bench.failover.Second;
import io.tidemark.bench.watch.StorageWatcher;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class SpikeTest {
  @Test
  void quickTriesDoNotHideTheWaitingInClients() {
    Target tries = judge(times(40_000_000), times(1000, 1000, 1000));
    assertThat(tries.met()).isTrue();
    assertThat(tries.line())
        .containsPattern("p99 of 40,[0-9]{3} ms")
        .contains("3 tries and 2 refusals");
  }

  @Test
  void triesThatNeverEndAreNotQuick() {
    assertThat(judge(times(), times()).met()).isFalse();
  }

  private static Target judge(Histogram answered, Histogram tries) {
    long refused = tries.getTotalCount() - answered.getTotalCount();
    Point second =
        new Point(
            new Second(0, 0, 0, 0, new TreeMap<>(), new TreeMap<>()),
            0,
            answered,
            tries,
            refused,
            0,
            0,
            0,
            new StorageWatcher.Stored(0, 0, 0));
    return new Spike(true, Spike.LENGTH).judge(new Timeline(List.of(second))).get(1);
  }

  private static Histogram times(long... micros) {
    Histogram times = new Histogram(2);
    Arrays.stream(micros).forEach(times::recordValue);
    return times;
  }
}
