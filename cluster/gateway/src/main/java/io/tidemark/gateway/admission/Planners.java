package io.tidemark.gateway.admission;

import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that plan statements and compute the rows of writes. While a task spends long on
 * expressions, another thread stands in for it, so that other sessions' texts are still planned.
 */
public final class Planners implements Executor, AutoCloseable {
  private static final Duration LONG_TASK = Duration.ofMillis(500);
  private static final int MAX_STAND_INS = 16;

  private final ThreadPoolExecutor pool;
  private final int threads;
  private int longTasks;

  public Planners(int threads, ThreadFactory factory) {
    this.threads = threads;
    pool =
        new ThreadPoolExecutor(
            threads,
            threads + MAX_STAND_INS,
            1,
            TimeUnit.MILLISECONDS,
            new LinkedBlockingQueue<>(),
            factory);
  }

  @Override
  public void execute(Runnable task) {
    pool.execute(() -> new Watch().run(task));
  }

  /** Returns whether many tasks wait, and not only a few behind a long one. */
  boolean isCrowded() {
    return pool.getQueue().size() > pool.getMaximumPoolSize();
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }

  private synchronized void countLongTasks(int change) {
    longTasks += change;
    pool.setCorePoolSize(threads + Math.min(longTasks, MAX_STAND_INS));
  }

  /** Notices a long task, and never stops it. */
  private final class Watch implements WorkLimit {
    private final WorkLimit usual = CostlyCursor.limit(LONG_TASK);
    private boolean isLong;

    @Override
    public boolean isReached() {
      if (!isLong && usual.isReached()) {
        isLong = true;
        countLongTasks(1);
      }
      return false;
    }

    void run(Runnable task) {
      try {
        var _ =
            over(() -> {
              task.run();
              return true;
            });
      } finally {
        if (isLong) {
          countLongTasks(-1);
        }
      }
    }
  }
}
