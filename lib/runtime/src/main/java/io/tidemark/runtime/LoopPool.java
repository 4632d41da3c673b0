package io.tidemark.runtime;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs each task on a bulk loop that has no other, so that tasks may block. It keeps as many loops
 * as were ever busy at once, which its callers must bound. Safe from any thread.
 */
public final class LoopPool implements Executor {
  private final Supplier<Loop> starter;
  private final Queue<Loop> idle = new ConcurrentLinkedQueue<>();

  public LoopPool(Platform platform, String name) {
    this(() -> platform.newBulkLoop(name));
  }

  /** Makes a pool of another kind of loop. */
  public LoopPool(Supplier<Loop> starter) {
    this.starter = starter;
  }

  @Override
  public void execute(Runnable task) {
    Loop loop = Objects.requireNonNullElseGet(idle.poll(), starter);
    loop.execute(() -> {
      task.run();
      idle.add(loop);
    });
  }
}
