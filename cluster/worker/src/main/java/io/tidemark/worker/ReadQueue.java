package io.tidemark.worker;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads that wait for threads of their own, each of which takes the oldest of the small ones, and
 * now and then one that is part of a large scan. Thread-safe.
 */
final class ReadQueue {
  private static final int MAX_WAITING_PER_LOOP = 256;

  /** Resting this many times as long as it worked leaves a thread a sixth of the time. */
  private static final int REST_FACTOR = 5;

  /** A step may seem long only because it waited for the CPU or the disk. */
  private static final long MAX_REST_NANOS = Duration.ofMillis(50).toNanos();

  private static final int MAX_SMALL_IN_A_ROW = 4;

  private static final Duration LOOK_AGAIN = Duration.ofMillis(1);

  private final Clock clock;
  private final List<Loop> loops;
  private final IntSupplier busyLanes;
  private final int capacity;
  private final Deque<Loop> idle;
  private final Deque<Runnable> small = new ArrayDeque<>();
  private final Deque<Runnable> large = new ArrayDeque<>();
  private int smallInARow;

  /**
   * For each lane that is at work, one of the loops rests between reads, but never the last of
   * several.
   */
  ReadQueue(Clock clock, List<Loop> loops, IntSupplier busyLanes) {
    this.loops = loops;
    this.busyLanes = busyLanes;
    this.clock = clock;
    capacity = MAX_WAITING_PER_LOOP * loops.size();
    idle = new ArrayDeque<>(loops);
  }

  /**
   * Returns false if the queue is full.
   *
   * @param isLarge whether it is part of a large scan
   */
  synchronized boolean offer(Runnable read, boolean isLarge) {
    if (small.size() + large.size() >= capacity) {
      return false;
    }
    (isLarge ? large : small).add(read);
    Loop loop = idle.pollLast();
    if (loop != null) {
      loop.execute(() -> drain(loop));
    }
    return true;
  }

  private void drain(Loop loop) {
    for (Runnable job = takeOrIdle(loop); job != null; job = takeOrIdle(loop)) {
      long startNanos = clock.nanos();
      job.run();
      long endNanos = clock.nanos();
      long restNanos = Math.min(MAX_REST_NANOS, REST_FACTOR * (endNanos - startNanos));
      if (standsAside(loop, endNanos + restNanos)) {
        return;
      }
    }
  }

  /** Returns whether the loop rests for a lane. It then goes on by itself, at the latest then. */
  private boolean standsAside(Loop loop, long untilNanos) {
    boolean rests =
        loops.indexOf(loop) < Math.min(busyLanes.getAsInt(), Math.max(1, loops.size() - 1))
            && untilNanos - clock.nanos() > LOOK_AGAIN.toNanos();
    if (rests) {
      loop.schedule(
          LOOK_AGAIN,
          () -> {
            if (!standsAside(loop, untilNanos)) {
              drain(loop);
            }
          });
    }
    return rests;
  }

  private synchronized @Nullable Runnable takeOrIdle(Loop loop) {
    boolean takesSmall = large.isEmpty() || (!small.isEmpty() && smallInARow < MAX_SMALL_IN_A_ROW);
    smallInARow = takesSmall && !large.isEmpty() ? smallInARow + 1 : 0;
    Runnable job = (takesSmall ? small : large).poll();
    if (job == null) {
      idle.add(loop);
    }
    return job;
  }
}
