package io.tidemark.worker;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads that wait for threads of their own, each of which takes the oldest. Thread-safe. */
final class ReadQueue {
  private static final int MAX_WAITING_PER_LOOP = 256;

  /** Resting this many times as long as it worked leaves a thread a sixth of the time. */
  private static final int REST_FACTOR = 5;

  /** A step may seem long only because it waited for the CPU or the disk. */
  private static final long MAX_REST_NANOS = Duration.ofMillis(50).toNanos();

  private final Clock clock;
  private final int capacity;
  private final Deque<Loop> idle;
  private final Deque<Job> waiting = new ArrayDeque<>();

  private record Job(Runnable read, boolean thenRest) {}

  ReadQueue(Clock clock, List<Loop> loops) {
    this.clock = clock;
    capacity = MAX_WAITING_PER_LOOP * loops.size();
    idle = new ArrayDeque<>(loops);
  }

  /**
   * Returns false if the queue is full.
   *
   * @param thenRest whether the thread should leave its CPU to ingest for a while afterwards
   */
  synchronized boolean offer(Runnable read, boolean thenRest) {
    if (waiting.size() >= capacity) {
      return false;
    }
    waiting.add(new Job(read, thenRest));
    Loop loop = idle.pollLast();
    if (loop != null) {
      loop.execute(() -> drain(loop));
    }
    return true;
  }

  private void drain(Loop loop) {
    for (Job job = takeOrIdle(loop); job != null; job = takeOrIdle(loop)) {
      long startNanos = clock.nanos();
      job.read.run();
      if (job.thenRest) {
        long restNanos = Math.min(MAX_REST_NANOS, REST_FACTOR * (clock.nanos() - startNanos));
        loop.schedule(Duration.ofNanos(restNanos), () -> drain(loop));
        return;
      }
    }
  }

  private synchronized @Nullable Job takeOrIdle(Loop loop) {
    Job job = waiting.poll();
    if (job == null) {
      idle.add(loop);
    }
    return job;
  }
}
