package io.tidemark.fakes;

import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** A loop whose tasks each wait a random time, which interleaves it with all others. */
final class SimulatedLoop implements Loop {
  private final SimulatedProcess process;
  private final LongSupplier taskDelayNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long freeNanos;

  SimulatedLoop(SimulatedProcess process, LongSupplier taskDelayNanos) {
    this.process = process;
    this.taskDelayNanos = taskDelayNanos;
    freeNanos = process.nanos();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      long busyNanos = Math.max(0, freeNanos - process.nanos());
      process.after(busyNanos + taskDelayNanos.getAsLong(), this::runFirst);
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    process.after(delay.toNanos(), () -> execute(task));
  }

  private void runFirst() {
    tasks.element().run();
    tasks.remove();
    freeNanos = process.nanos();
    if (!tasks.isEmpty()) {
      process.after(taskDelayNanos.getAsLong(), this::runFirst);
    }
  }
}
