package io.tidemark.gateway.admission;

import io.netty.channel.EventLoop;
import io.tidemark.router.Pressure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Runs the steps of one event loop's long statements in turn. However many there are, the loop
 * looks at its sockets again after about a millisecond. It belongs to that loop.
 */
public final class LongStatementQueue implements Executor {
  private static final long SLICE_NANOS = 500_000;

  /** While ingest is behind, long statements get a quarter of the loop's time. */
  private static final int REST_FACTOR = 3;

  private static final long MAX_REST_NANOS = Duration.ofMillis(50).toNanos();

  private final EventLoop loop;
  private final Supplier<Pressure> pressure;
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private boolean scheduled;

  public LongStatementQueue(EventLoop loop, Supplier<Pressure> pressure) {
    this.loop = loop;
    this.pressure = pressure;
  }

  @Override
  public void execute(Runnable step) {
    steps.add(step);
    if (!scheduled) {
      scheduleSlice(0);
    }
  }

  private void runSlice() {
    long startNanos = System.nanoTime();
    try {
      while (!steps.isEmpty() && System.nanoTime() - startNanos < SLICE_NANOS) {
        steps.remove().run();
      }
    } finally {
      scheduled = false;
      if (!steps.isEmpty()) {
        long restNanos = REST_FACTOR * (System.nanoTime() - startNanos);
        scheduleSlice(pressure.get() == Pressure.NONE ? 0 : Math.min(restNanos, MAX_REST_NANOS));
      }
    }
  }

  private void scheduleSlice(long delayNanos) {
    scheduled = true;
    var _ = loop.schedule(this::runSlice, delayNanos, TimeUnit.NANOSECONDS);
  }
}
