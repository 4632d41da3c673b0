package io.tidemark.worker;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** Measures what share of their time the lanes spend in tasks, over the last few seconds. */
public final class Utilisation {
  private static final double MEMORY_NANOS = 2e9;

  private final Clock clock;
  private final AtomicLong busyNanos = new AtomicLong();
  private int loops;
  private long sampledNanos;
  private double share;

  Utilisation(Clock clock) {
    this.clock = clock;
    this.sampledNanos = clock.nanos();
  }

  /** Returns the loop with its tasks measured. */
  Loop measure(Loop loop) {
    loops++;
    return new Loop() {
      @Override
      public void execute(Runnable task) {
        loop.execute(timed(task));
      }

      @Override
      public void schedule(Duration delay, Runnable task) {
        loop.schedule(delay, timed(task));
      }
    };
  }

  /** Returns a figure between 0 and about 1. One thread at a time may call this. */
  public double sample() {
    long elapsedNanos = clock.nanos() - sampledNanos;
    sampledNanos += elapsedNanos;
    share =
        (share * MEMORY_NANOS + (double) busyNanos.getAndSet(0) / loops)
            / (MEMORY_NANOS + elapsedNanos);
    return share;
  }

  private Runnable timed(Runnable task) {
    return () -> {
      long startNanos = clock.nanos();
      task.run();
      busyNanos.addAndGet(clock.nanos() - startNanos);
    };
  }
}
