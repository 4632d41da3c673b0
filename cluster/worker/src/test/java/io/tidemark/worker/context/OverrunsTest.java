package io.tidemark.worker.context;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.dataflow.Dataflow;
import io.tidemark.dataflow.ViewFailure;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OverrunsTest implements Clock {
  private static final RelationId VIEW = new RelationId(1000);
  private static final long LONG = Duration.ofSeconds(3).toNanos();

  private final Overruns overruns = new Overruns(this);
  private long nanos;
  private long cpuNanos;

  @Test
  void theFifthOverrunInTwoMinutesFailsTheView() {
    for (int epoch = 0; epoch < 4; epoch++) {
      work(1, LONG);
    }
    assertThatThrownBy(() -> work(1, LONG))
        .isInstanceOf(ViewFailure.class)
        .hasMessageContaining("3000 ms");
  }

  @Test
  void theFirstOverrunSlowsTheViewForTwoMinutes() {
    work(1, LONG);
    assertThat(overruns.recent()).containsExactly(VIEW);
    nanos += Duration.ofSeconds(121).toNanos();
    assertThat(overruns.recent()).isEmpty();
  }

  @Test
  void manyLanesInOneEpochCountOnce() {
    work(10, LONG);
    work(10, LONG);
  }

  @Test
  void timeWithoutACpuDoesNotCount() {
    for (int epoch = 0; epoch < 10; epoch++) {
      work(1, LONG / 2);
    }
  }

  @Test
  void rareOverrunsAreForgotten() {
    for (int epoch = 0; epoch < 10; epoch++) {
      work(1, LONG);
      nanos += Duration.ofSeconds(30).toNanos();
    }
  }

  /** Has some lanes work on the view at the same time, and use so much CPU time each. */
  private void work(int lanes, long cpuUsed) {
    Overruns.Watch watch = overruns.watch();
    nanos += LONG;
    cpuNanos += cpuUsed;
    for (int lane = 0; lane < lanes; lane++) {
      watch.end(new Dataflow.Busiest(new ViewFailure.Culprit(VIEW, 1), LONG));
    }
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long threadCpuNanos() {
    return cpuNanos;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
