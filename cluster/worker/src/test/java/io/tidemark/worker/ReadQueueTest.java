package io.tidemark.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private static final long MILLI = 1_000_000;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nanos;
  private long laneBusyUntilNanos;

  @Test
  void readsFollowEachOtherWhileNoLaneWorks() {
    assertThat(startMillisOfThreeReads()).containsExactly(0L, 2L, 4L);
  }

  @Test
  void aReadWaitsUntilTheLaneIsDone() {
    laneBusyUntilNanos = 6 * MILLI;
    assertThat(startMillisOfThreeReads()).containsExactly(0L, 6L, 8L);
  }

  @Test
  void aLaneThatNeverRestsDoesNotStopReads() {
    laneBusyUntilNanos = Long.MAX_VALUE;
    assertThat(startMillisOfThreeReads()).containsExactly(0L, 11L, 22L);
  }

  private List<Long> startMillisOfThreeReads() {
    ReadQueue queue =
        new ReadQueue(
            new Manual(), List.of(new Manual()), () -> nanos < laneBusyUntilNanos ? 1 : 0);
    List<Long> starts = new ArrayList<>();
    Runnable read =
        () -> {
          starts.add(nanos / MILLI);
          nanos += 2 * MILLI;
        };
    for (int i = 0; i < 3; i++) {
      assertThat(queue.offer(read, false)).isTrue();
    }
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    return starts;
  }

  private final class Manual implements Loop, Clock {
    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
      nanos += delay.toNanos();
      tasks.add(task);
    }

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public long wallMillis() {
      return nanos / MILLI;
    }
  }
}
