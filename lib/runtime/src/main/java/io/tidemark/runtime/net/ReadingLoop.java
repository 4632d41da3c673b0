package io.tidemark.runtime.net;

import static java.util.Objects.requireNonNull;

import io.netty.channel.EventLoop;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A role's loop on the thread that reads its connections, so that a message wakes one thread.
 *
 * <p>While Netty's own queue has tasks, it leaves sockets and timers alone for up to a second, in
 * which the node would count as silent. So tasks wait here, and run in rounds.
 */
final class ReadingLoop implements Loop {
  private static final long ROUND_NANOS = Duration.ofMillis(20).toNanos();

  private final EventLoop thread;
  private final Consumer<Throwable> onFailure;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  /** The tasks that wait or belong to the running round. A round is due whenever there are any. */
  private final AtomicInteger unfinished = new AtomicInteger();

  private volatile boolean ended;

  /** The first task that throws is the last, and is reported to {@code onFailure}. */
  ReadingLoop(EventLoop thread, Consumer<Throwable> onFailure) {
    this.thread = thread;
    this.onFailure = onFailure;
  }

  @Override
  public void execute(Runnable task) {
    if (ended) {
      return;
    }
    tasks.add(task);
    if (unfinished.getAndIncrement() == 0) {
      try {
        thread.execute(this::runRound);
      } catch (RejectedExecutionException _) {
        ended = true;
      }
    }
  }

  /** Timers go behind waiting tasks, so that a timeout never passes the message that averts it. */
  @Override
  public void schedule(Duration delay, Runnable task) {
    after(delay, () -> execute(task));
  }

  private void after(Duration delay, Runnable step) {
    try {
      var _ = thread.schedule(step, delay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException _) {
      ended = true;
    }
  }

  /**
   * Runs the tasks that wait now, as far as the time allows. Sockets and timers get their turn
   * before any others.
   */
  private void runRound() {
    int count = unfinished.get();
    int done = 0;
    long startNanos = System.nanoTime();
    try {
      do {
        if (thread.isShuttingDown()) {
          ended = true;
          return;
        }
        requireNonNull(tasks.poll()).run();
      } while (++done < count && System.nanoTime() - startNanos < ROUND_NANOS);
    } catch (Throwable failure) {
      ended = true;
      onFailure.accept(failure);
      return;
    }
    if (unfinished.addAndGet(-done) > 0) {
      after(Duration.ZERO, this::runRound);
    }
  }
}
