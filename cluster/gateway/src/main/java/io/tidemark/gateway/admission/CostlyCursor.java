package io.tidemark.gateway.admission;

import io.tidemark.gateway.futures.ClientFutures;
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
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a query on a thread that serves others too, until its rows prove costly. From then on its
 * steps run on a thread of their own, which stops when this is closed. So its timeout can fire, and
 * nobody waits for it. It belongs to the thread that has opened it.
 */
public final class CostlyCursor implements Cursor {
  private static final Clock CLOCK = new SystemClock();
  private static final long LONGEST_STEP_NANOS = Duration.ofMillis(50).toNanos();

  /** Turns are counted in rows, and so would never end for a few rows from each slow step. */
  private static final long LONGEST_TURN_NANOS = Duration.ofMillis(10).toNanos();

  private static final long LONGEST_WAIT_MILLIS = 250;
  private static final int MAX_THREADS = 64;
  private static final int NICENESS = 8;
  private static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          MAX_THREADS,
          5,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          body ->
              Thread.ofPlatform()
                  .name("costly-query")
                  .stackSize(Codec.STACK_BYTES)
                  .daemon()
                  .unstarted(Linux.yielding(NICENESS, Affinity.unconfined(body))));

  private final Cursor cursor;
  private final Snapshot epoch;
  private long turnNanos;

  /** Is set once it has proved costly. */
  private Snapshot.@Nullable Hold hold;

  private @Nullable CompletableFuture<Step> running;
  private volatile boolean closed;

  private CostlyCursor(Cursor cursor, Snapshot epoch) {
    this.cursor = cursor;
    this.epoch = epoch;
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

  /** Returns a limit that is reached after so much work. */
  public static WorkLimit limit(Duration cpuTime) {
    return new CpuBudget(CLOCK, cpuTime);
  }

  @Override
  public Step next() {
    if (hold == null) {
      try {
        return nextInPlace();
      } catch (WorkLimit.Reached _) {
        hold = epoch.hold();
      }
    }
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
    if (running == null) {
      release();
    } else {
      var _ = running.whenComplete((_, _) -> release());
    }
  }

  private Step nextInPlace() {
    if (turnNanos > LONGEST_TURN_NANOS) {
      turnNanos = 0;
      return OperatorContext.YIELD;
    }
    long startNanos = CLOCK.nanos();
    Step step = sharedLimit().over(cursor::next);
    turnNanos = step instanceof Step.Wait ? 0 : turnNanos + CLOCK.nanos() - startNanos;
    return step;
  }

  private CompletableFuture<Step> startStep() {
    WorkLimit untilClosed = () -> closed;
    try {
      return CompletableFuture.supplyAsync(() -> untilClosed.over(cursor::next), THREADS);
    } catch (RejectedExecutionException _) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "this gateway is running %d statements with costly rows; try again later"
              .formatted(MAX_THREADS));
    }
  }

  private void release() {
    cursor.close();
    if (hold != null) {
      hold.close();
    }
  }
}
