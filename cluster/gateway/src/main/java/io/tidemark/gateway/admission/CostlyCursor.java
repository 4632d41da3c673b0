package io.tidemark.gateway.admission;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.query.Allowance;
import io.tidemark.query.Cursor;
import io.tidemark.query.SharedResult;
import io.tidemark.query.Step;
import io.tidemark.query.operator.OperatorContext;
import io.tidemark.router.Snapshot;
import io.tidemark.runtime.Affinity;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.CpuBudget;
import io.tidemark.runtime.Linux;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query on a thread that serves others too, as long as each batch of its rows takes less
 * than a slice of time. Longer work, and any with temporary files, goes to a thread of its own,
 * which stops when this is closed. So its timeout can fire, and nobody waits for it. It belongs to
 * the thread that has opened it.
 */
public final class CostlyCursor implements Cursor {
  private static final Clock CLOCK = new SystemClock();
  private static final long LONGEST_STEP_NANOS = 3 * Admission.SLICE_NANOS;

  /** After this long, a query's own thread asks for the next turn. */
  private static final long LONGEST_TURN_NANOS = 10 * Admission.SLICE_NANOS;

  private static final long LONGEST_WAIT_MILLIS = 250;
  private static final int MAX_THREADS = 64;
  private static final int NICENESS = 8;
  private static final AtomicLong CPU_NANOS = new AtomicLong();
  private static final ThreadPoolExecutor THREADS =
      new ThreadPoolExecutor(
          MAX_THREADS,
          MAX_THREADS,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          body ->
              Thread.ofPlatform()
                  .name("costly-query")
                  .stackSize(Codec.STACK_BYTES)
                  .daemon()
                  .unstarted(Linux.yielding(NICENESS, Affinity.unconfined(body))));

  static {
    THREADS.allowCoreThreadTimeOut(true);
  }

  private final Cursor cursor;
  private final Snapshot epoch;
  private final Allowance allowance;

  /** As of the last step, since the cursor may be at work on another thread. */
  private volatile long unreservedBytes;

  /** The time that has gone into the next batch of rows. */
  private long workNanos;

  private boolean costly;
  private boolean hasRows;

  /** Is set once it has proved costly. */
  private Snapshot.@Nullable Hold hold;

  private @Nullable CompletableFuture<Step> running;
  private volatile boolean closed;

  private CostlyCursor(Cursor cursor, Snapshot epoch) {
    this.cursor = cursor;
    this.epoch = epoch;
    allowance = epoch.memory().newAllowance();
  }

  public static Cursor open(Snapshot epoch, Supplier<Cursor> opening) {
    return new CostlyCursor(sharedLimit().over(opening), epoch);
  }

  /**
   * Returns the limit for one stretch of work on a thread that serves others too. A pause reaches
   * it as well, so it must not end in an error.
   */
  public static WorkLimit sharedLimit() {
    long startNanos = CLOCK.nanos();
    return () -> CLOCK.nanos() - startNanos > LONGEST_STEP_NANOS;
  }

  /** Returns the CPU time that queries' own threads have taken since the last call. */
  public static long takeCpuNanos() {
    return CPU_NANOS.getAndSet(0);
  }

  /** Returns a limit that is reached after so much work. */
  public static WorkLimit limit(Duration cpuTime) {
    return new CpuBudget(CLOCK, cpuTime);
  }

  @Override
  public Step next() {
    Step step = nextOnSomeThread();
    if (step instanceof Step.Wait) {
      allowance.cover(unreservedBytes);
    }
    return step;
  }

  @Override
  public void rest() {
    allowance.coverAtRest(unreservedBytes);
  }

  private Step nextOnSomeThread() {
    if (running == null && !costly && !cursor.mayBlock()) {
      try {
        return step(sharedLimit());
      } catch (WorkLimit.Reached _) {
        costly = true;
      }
    }
    hold = hold == null ? epoch.hold() : hold;
    CompletableFuture<Step> step = running == null ? startStep() : running;
    if (!step.isDone()) {
      running = step;
      // A subscription's feed looks whether it has ended only between two steps.
      return new Step.Wait(
          step.handle((_, _) -> true)
              .completeOnTimeout(false, LONGEST_WAIT_MILLIS, TimeUnit.MILLISECONDS));
    }
    running = null;
    return ClientFutures.result(step);
  }

  @Override
  public @Nullable SharedResult shared() {
    return cursor.shared();
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    allowance.release();
    if (running == null) {
      release();
    } else {
      var _ = running.whenComplete((_, _) -> release());
    }
  }

  private Step step(WorkLimit limit) {
    long startNanos = CLOCK.nanos();
    Step step;
    try {
      step = limit.over(cursor::next);
    } finally {
      unreservedBytes = cursor.unreservedBytes();
    }
    workNanos += CLOCK.nanos() - startNanos;
    costly = workNanos > Admission.SLICE_NANOS;
    if (step instanceof Step.Rows) {
      workNanos = 0;
      // One slow batch has mostly lost its CPU, and is the query's only one.
      costly &= hasRows || hold != null;
      hasRows = true;
    }
    return step;
  }

  private CompletableFuture<Step> startStep() {
    return aside(() -> {
      Step[] last = {OperatorContext.YIELD};
      epoch.readTogether(() -> last[0] = takeTurn());
      return last[0];
    });
  }

  /** Does some of a statement's work on a thread of its own. */
  public static <T> CompletableFuture<T> aside(Supplier<T> work) {
    return CompletableFuture.supplyAsync(
        () -> {
          long cpuNanos = CLOCK.threadCpuNanos();
          try {
            return work.get();
          } finally {
            CPU_NANOS.addAndGet(CLOCK.threadCpuNanos() - cpuNanos);
          }
        },
        THREADS);
  }

  private Step takeTurn() {
    long startNanos = CLOCK.nanos();
    Step step;
    do {
      step = step(() -> closed);
    } while (step.equals(OperatorContext.YIELD)
        && !closed
        && CLOCK.nanos() - startNanos < LONGEST_TURN_NANOS);
    return step;
  }

  private void release() {
    cursor.close();
    if (hold != null) {
      hold.close();
    }
  }
}
