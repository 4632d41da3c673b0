package io.tidemark.worker.status;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Measures how busy the lanes and the disk have been in the last few seconds. */
public final class Utilisation {
  private static final double MEMORY_NANOS = 2e9;

  private final Clock clock;
  private final AtomicLong busyNanos = new AtomicLong();
  private final AtomicInteger busyLanes = new AtomicInteger();
  private int loops;
  private long sampledNanos;
  private volatile double share;
  private int syncs;
  private long syncsCountedNanos;
  private long syncingNanos;
  private double syncingShare;

  public Utilisation(Clock clock) {
    this.clock = clock;
    this.sampledNanos = clock.nanos();
  }

  /** Returns the loop with its tasks measured. */
  public Loop measure(Loop loop) {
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

  /** Counts the time until a sync ends. Time in which several are running counts once. */
  public <T> CompletableFuture<T> measure(CompletableFuture<T> sync) {
    countSyncs(1);
    return sync.whenComplete((_, _) -> countSyncs(-1));
  }

  /** Returns how many lanes are in a task right now, whether or not they have a CPU. */
  public int busyLanes() {
    return busyLanes.get();
  }

  /** Shares of the time, between 0 and about 1. */
  public record Sample(double lanes, double disk) {}

  public synchronized Sample sample() {
    countSyncs(0);
    long elapsedNanos = clock.nanos() - sampledNanos;
    sampledNanos += elapsedNanos;
    share =
        (share * MEMORY_NANOS + (double) busyNanos.getAndSet(0) / loops)
            / (MEMORY_NANOS + elapsedNanos);
    syncingShare = (syncingShare * MEMORY_NANOS + syncingNanos) / (MEMORY_NANOS + elapsedNanos);
    syncingNanos = 0;
    return new Sample(share, syncingShare);
  }

  /** Returns how busy the lanes were at the last sample. */
  public int lanesPercent() {
    return (int) (100 * share);
  }

  private synchronized void countSyncs(int change) {
    long nanos = clock.nanos();
    syncingNanos += syncs > 0 ? nanos - syncsCountedNanos : 0;
    syncsCountedNanos = nanos;
    syncs += change;
  }

  private Runnable timed(Runnable task) {
    return () -> {
      long startNanos = clock.nanos();
      busyLanes.incrementAndGet();
      task.run();
      busyLanes.decrementAndGet();
      busyNanos.addAndGet(clock.nanos() - startNanos);
    };
  }
}
