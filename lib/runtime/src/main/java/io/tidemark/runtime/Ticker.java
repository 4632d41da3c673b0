package io.tidemark.runtime;

import java.time.Duration;
import java.util.function.Supplier;

/**
 * Repeats a task that chooses its own pauses, so that an idle node seldom wakes. A long pause can
 * be cut short when work comes. It belongs to its loop.
 */
public final class Ticker {
  private final Loop loop;
  private final Clock clock;
  private final Supplier<Duration> task;
  private boolean waiting;
  private long dueNanos;
  private long timers;

  /** The task returns the pause before its next run. It first runs when {@link #within} says. */
  public Ticker(Loop loop, Clock clock, Supplier<Duration> task) {
    this.loop = loop;
    this.clock = clock;
    this.task = task;
  }

  /** Returns, within the task, for how long this run has waited for the loop. */
  public long lateNanos() {
    return clock.nanos() - dueNanos;
  }

  /** Has the next run come after this pause, unless it comes sooner anyway. */
  public void within(Duration pause) {
    long nanos = clock.nanos() + pause.toNanos();
    if (waiting && dueNanos - nanos <= 0) {
      return;
    }
    waiting = true;
    dueNanos = nanos;
    long timer = ++timers;
    loop.schedule(
        pause,
        () -> {
          if (timer == timers) {
            waiting = false;
            within(task.get());
          }
        });
  }
}
