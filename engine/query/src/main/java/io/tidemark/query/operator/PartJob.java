package io.tidemark.query.operator;

import io.tidemark.query.spill.Workspace;
import io.tidemark.types.WorkLimit;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Work that a query has handed to the threads of its {@link Workspace}, with memory of its own. The
 * query's thread starts and closes it.
 */
final class PartJob implements AutoCloseable {
  /** After about this many milliseconds, the jobs of other queries get the thread. */
  private static final int TURNS_IN_A_ROW = 64;

  private final OperatorContext execution = new OperatorContext();
  private final Executor threads;
  private CompletableFuture<?> running = CompletableFuture.completedFuture(true);
  private volatile boolean closed;

  PartJob(OperatorContext query) {
    threads = query.workspace().threads();
    execution.begin(query.context(), query.memory().withoutWorkspace());
  }

  /** Returns whether a query that has so many jobs may start another, on so many bytes of rows. */
  static boolean mayStart(OperatorContext query, int jobs, long bytes) {
    // A job holds its rows, an index of them and its result.
    return jobs == 0
        || (jobs < 2 * query.workspace().threadCount()
            && query.memory().canSpare(3 * bytes * (jobs + 1)));
  }

  /** Returns the context for the job's operators, which do not spill. */
  OperatorContext execution() {
    return execution;
  }

  /** Takes turns until one has a result. An earlier call's work must be done. */
  <T> CompletableFuture<T> start(Supplier<Optional<T>> turn) {
    CompletableFuture<T> result = new CompletableFuture<>();
    running = result;
    threads.execute(() -> work(turn, result));
    // Cancelling it must not release the memory under the work.
    return result.copy();
  }

  private <T> void work(Supplier<Optional<T>> turn, CompletableFuture<T> result) {
    WorkLimit limit = () -> closed;
    try {
      for (int i = 0; i < TURNS_IN_A_ROW; i++) {
        limit.check();
        execution.beginTurn();
        Optional<T> outcome = limit.over(() -> execution.counting(turn));
        if (outcome.isPresent()) {
          result.complete(outcome.get());
          return;
        }
      }
      threads.execute(() -> work(turn, result));
    } catch (RuntimeException | StackOverflowError e) {
      result.completeExceptionally(e);
    }
  }

  /** Stops the work, and then gives its memory back. */
  @Override
  public void close() {
    closed = true;
    var _ = running.whenComplete((_, _) -> execution.end());
  }
}
