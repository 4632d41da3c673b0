package io.tidemark.runtime.net;

import io.netty.channel.EventLoop;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A role's loop on the thread that reads its connections, so that a message wakes one thread. */
final class ReadingLoop implements Loop {
  private final EventLoop thread;
  private final Consumer<Throwable> onFailure;
  private volatile boolean ended;

  /** The first task that throws is the last, and is reported to {@code onFailure}. */
  ReadingLoop(EventLoop thread, Consumer<Throwable> onFailure) {
    this.thread = thread;
    this.onFailure = onFailure;
  }

  @Override
  public void execute(Runnable task) {
    try {
      thread.execute(() -> run(task));
    } catch (RejectedExecutionException _) {
      ended = true;
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    try {
      var _ = thread.schedule(() -> run(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      ended = true;
    }
  }

  private void run(Runnable task) {
    if (ended || thread.isShuttingDown()) {
      return;
    }
    try {
      task.run();
    } catch (Throwable failure) {
      ended = true;
      onFailure.accept(failure);
    }
  }
}
