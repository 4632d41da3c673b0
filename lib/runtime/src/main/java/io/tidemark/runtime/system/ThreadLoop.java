package io.tidemark.runtime.system;

import io.tidemark.runtime.Affinity;
import io.tidemark.runtime.Linux;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.TimeSlice;
import io.tidemark.runtime.codec.Codec;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** A loop on a thread of its own, which starts with the first task. Adding one takes no lock. */
public final class ThreadLoop implements Loop, AutoCloseable {
  private record Timer(long dueNanos, long order, Runnable task) implements Comparable<Timer> {
    @Override
    public int compareTo(Timer other) {
      return Long.signum(
          dueNanos == other.dueNanos ? order - other.order : dueNanos - other.dueNanos);
    }
  }

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private final Consumer<Throwable> onFailure;
  private final Thread thread;
  private final Executor starter;
  private final AtomicBoolean started = new AtomicBoolean();
  private final IntSupplier wantedNiceness;
  private int niceness;
  private long timersAdded;
  private volatile boolean idle;
  private volatile boolean closed;

  /** The first task that throws ends the thread and is reported to {@code onFailure}. */
  public ThreadLoop(String name, Consumer<Throwable> onFailure) {
    this(name, () -> 0, Runnable::run, onFailure);
  }

  /**
   * With a positive niceness, makes a loop for heavy work, which lets other threads go first. The
   * niceness may rise later.
   *
   * @param starter starts the thread, whose niceness is added to the starter's own
   */
  ThreadLoop(
      String name, IntSupplier wantedNiceness, Executor starter, Consumer<Throwable> onFailure) {
    this.starter = starter;
    this.onFailure = onFailure;
    this.wantedNiceness = wantedNiceness;
    niceness = wantedNiceness.getAsInt();
    thread =
        niceness > 0
            ? new TimeSlice.HeavyThread(
                Linux.yielding(niceness, Affinity.unconfined(this::run)), name, Codec.STACK_BYTES)
            : new Thread(null, Affinity.unconfined(this::run), name, Codec.STACK_BYTES);
    thread.setDaemon(true);
  }

  @Override
  public void execute(Runnable task) {
    if (closed) {
      return;
    }
    tasks.add(task);
    if (idle) {
      LockSupport.unpark(thread);
    } else if (!started.get() && started.compareAndSet(false, true)) {
      starter.execute(thread::start);
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    long dueNanos = System.nanoTime() + delay.toNanos();
    execute(() -> timers.add(new Timer(dueNanos, timersAdded++, task)));
  }

  /** Drops the waiting tasks, and waits for the running one unless that is the caller. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
    if (!Thread.currentThread().equals(thread)) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void run() {
    try {
      while (!closed) {
        long nanosToNextTimer = queueDueTimers();
        Runnable task = tasks.poll();
        if (task == null) {
          sleep(nanosToNextTimer);
        } else {
          followNiceness();
          task.run();
          TimeSlice.check();
        }
      }
    } catch (Throwable failure) {
      closed = true;
      onFailure.accept(failure);
    }
  }

  private void followNiceness() {
    int wanted = wantedNiceness.getAsInt();
    if (wanted > niceness) {
      Linux.lowerPriority(wanted - niceness);
      niceness = wanted;
    }
  }

  /** Timers go behind waiting tasks, so that a timeout never passes the message that averts it. */
  private long queueDueTimers() {
    for (Timer next = timers.peek(); next != null; next = timers.peek()) {
      long remaining = next.dueNanos - System.nanoTime();
      if (remaining > 0) {
        return remaining;
      }
      tasks.add(timers.remove().task);
    }
    return Long.MAX_VALUE;
  }

  private void sleep(long nanos) {
    idle = true;
    if (tasks.isEmpty()) {
      LockSupport.parkNanos(nanos);
    }
    idle = false;
  }
}
