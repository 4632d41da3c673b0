package io.tidemark.query.spill;

import io.tidemark.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/** Gives each task to the first of some loops that is free. Safe from any thread. */
final class LoopPool implements Executor {
  private final Deque<Loop> idle;
  private final Deque<Runnable> waiting = new ArrayDeque<>();

  LoopPool(List<Loop> loops) {
    idle = new ArrayDeque<>(loops);
  }

  @Override
  public synchronized void execute(Runnable task) {
    waiting.add(task);
    if (!idle.isEmpty()) {
      employ(idle.removeLast());
    }
  }

  private synchronized void employ(Loop loop) {
    Runnable task = waiting.poll();
    if (task == null) {
      idle.add(loop);
      return;
    }
    loop.execute(() -> {
      task.run();
      employ(loop);
    });
  }
}
