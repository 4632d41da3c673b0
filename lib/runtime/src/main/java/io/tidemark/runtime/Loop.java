package io.tidemark.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, in the order given. State that belongs to a loop needs no locks. Any
 * thread may add tasks. A task that throws stops the whole node: see {@link Platform#halt}.
 */
public interface Loop extends Executor {
  /** Runs the task once, after the delay. */
  void schedule(Duration delay, Runnable task);

  /** Runs the task for as long as the node lives, with this pause before each run. */
  default void repeat(Duration pause, Runnable task) {
    schedule(
        pause,
        () -> {
          task.run();
          repeat(pause, task);
        });
  }
}
