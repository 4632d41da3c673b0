package io.tidemark.worker;

import io.tidemark.runtime.Loop;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Loops that share one bounded queue. Safe from any thread. */
final class Pool {
  /** A task takes a few milliseconds at most, so this bounds the wait to about a second. */
  private static final int MAX_QUEUED_PER_LOOP = 256;

  private final List<Loop> loops;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queued = new AtomicInteger();
  private final AtomicInteger turns = new AtomicInteger();

  Pool(int size, IntFunction<Loop> newLoop) {
    loops = IntStream.range(0, size).mapToObj(newLoop).toList();
  }

  /** Queues the task, or returns false if too many wait. */
  boolean offer(Runnable task) {
    if (queued.get() >= MAX_QUEUED_PER_LOOP * loops.size()) {
      return false;
    }
    queued.incrementAndGet();
    tasks.add(task);
    loops.get(Math.floorMod(turns.getAndIncrement(), loops.size())).execute(this::drain);
    return true;
  }

  private void drain() {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      queued.decrementAndGet();
      task.run();
    }
  }
}
