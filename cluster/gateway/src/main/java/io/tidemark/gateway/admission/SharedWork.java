package io.tidemark.gateway.admission;

import static java.util.Objects.requireNonNull;

import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The result of work on another thread that several sessions may wait for, such as a plan. Long
 * work stops once all of them have given up, and starts again if another comes. Safe from any
 * thread.
 */
public final class SharedWork<T> extends CompletableFuture<T> {
  /** Shorter work is finished, so that a statement with a short timeout succeeds the next time. */
  private static final Duration GRACE = Duration.ofSeconds(1);

  private final Executor executor;

  /** Null once it is done. It may refer to far more than its result, which others keep. */
  private volatile @Nullable Supplier<T> work;

  private int waiters;
  private boolean stopped;
  private volatile boolean abandoned;

  private SharedWork(Supplier<T> work, Executor executor) {
    this.work = work;
    this.executor = executor;
  }

  public static <T> CompletableFuture<T> start(Supplier<T> work, Executor executor) {
    SharedWork<T> result = new SharedWork<>(work, executor);
    result.enqueue();
    return result;
  }

  public synchronized void addWaiter() {
    waiters++;
    abandoned = false;
    resumeIfWanted();
  }

  /** Notes that a waiter has given up. */
  public synchronized void removeWaiter() {
    abandoned = --waiters == 0;
  }

  /**
   * Returns whether work was never begun for lack of time, so that its failure must not be kept.
   */
  public static boolean wasRefused(CompletableFuture<?> work) {
    return work.state() == State.FAILED && Admission.REFUSAL.equals(work.exceptionNow());
  }

  /** Returns whether a future is unfinished work that no session waits for yet. */
  public static boolean lacksWaiters(CompletableFuture<?> future) {
    return !future.isDone() && future instanceof SharedWork<?> work && !work.hasWaiters();
  }

  private synchronized boolean hasWaiters() {
    return waiters > 0;
  }

  private void enqueue() {
    long sinceNanos = System.nanoTime();
    executor.execute(() -> {
      if (System.nanoTime() - sinceNanos > Admission.MAX_WAIT_NANOS
          && executor instanceof Planners planners
          && planners.isCrowded()) {
        work = null;
        completeExceptionally(Admission.REFUSAL);
      } else {
        run();
      }
    });
  }

  private void run() {
    WorkLimit grace = CostlyCursor.limit(GRACE);
    try {
      T result =
          WorkLimit.current().or(() -> grace.isReached() && abandoned).over(requireNonNull(work));
      work = null;
      complete(result);
    } catch (WorkLimit.Reached _) {
      synchronized (this) {
        stopped = true;
        resumeIfWanted();
      }
    } catch (RuntimeException | Error e) {
      work = null;
      completeExceptionally(e);
    }
  }

  private void resumeIfWanted() {
    if (stopped && !abandoned) {
      stopped = false;
      enqueue();
    }
  }
}
