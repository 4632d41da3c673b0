package io.tidemark.worker.status;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.HeldTime;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Measures how busy the lanes, the disk and the links have been in the last few seconds. */
public final class Utilisation {
  private static final double MEMORY_NANOS = 2e9;
  private static final Duration SYNC_ALLOWANCE = Duration.ofMillis(100);

  private final Clock clock;
  private final AtomicLong busyNanos = new AtomicLong();
  private final AtomicInteger busyLanes = new AtomicInteger();
  private int loops;
  private long sampledNanos;
  private volatile double share;
  private final HeldTime syncs;
  private final LinkLoad links;

  public Utilisation(Clock clock) {
    this.clock = clock;
    syncs = new HeldTime(clock);
    links = new LinkLoad(clock);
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

  /** Counts the time for which a sync is overdue. */
  public <T> CompletableFuture<T> measure(CompletableFuture<T> sync) {
    long due = syncs.begin(SYNC_ALLOWANCE);
    return sync.whenComplete((_, _) -> syncs.end(due));
  }

  /** See {@link HeldTime#nanos}. */
  long overdueSyncNanos() {
    return syncs.nanos();
  }

  public LinkLoad links() {
    return links;
  }

  /** Returns how many lanes are in a task right now, whether or not they have a CPU. */
  public int busyLanes() {
    return busyLanes.get();
  }

  /** Returns the share of their time that the lanes work, between 0 and about 1. */
  public synchronized double sample() {
    long elapsedNanos = clock.nanos() - sampledNanos;
    sampledNanos += elapsedNanos;
    share =
        (share * MEMORY_NANOS + (double) busyNanos.getAndSet(0) / loops)
            / (MEMORY_NANOS + elapsedNanos);
    return share;
  }

  /** Returns how busy the lanes were at the last sample. */
  public int lanesPercent() {
    return (int) (100 * share);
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
