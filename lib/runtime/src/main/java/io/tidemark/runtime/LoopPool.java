package io.tidemark.runtime;

import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;

/**
 * Runs each task on a bulk loop that has no other, so that tasks may block. It keeps as many loops
 * as were ever busy at once, which its callers must bound. Safe from any thread.
 */
public final class LoopPool implements Executor {
  private final Platform platform;
  private final String name;
  private final Queue<Loop> idle = new ConcurrentLinkedQueue<>();

  public LoopPool(Platform platform, String name) {
    this.platform = platform;
    this.name = name;
  }

  @Override
  public void execute(Runnable task) {
    Loop loop = Objects.requireNonNullElseGet(idle.poll(), () -> platform.newBulkLoop(name));
    loop.execute(() -> {
      task.run();
      idle.add(loop);
    });
  }
}
