package io.tidemark.query.write;

import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The queries of one writing statement, which run one after another until it ends or is cancelled.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed on to another future.
final class StatementRun {
  private static final CompletableFuture<?> AT_ONCE = CompletableFuture.completedFuture(true);

  private final Executor executor;
  private final CompletableFuture<?> result;

  private StatementRun(Executor executor, CompletableFuture<?> result) {
    this.executor = executor;
    this.result = result;
  }

  /**
   * Starts a statement. Its future has failures unwrapped, and cancelling it stops the statement.
   */
  static <T> CompletableFuture<T> start(
      Executor executor, Function<StatementRun, CompletableFuture<T>> statement) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture.completedFuture(new StatementRun(executor, result))
        .thenCompose(statement)
        .whenComplete((value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(Objects.requireNonNullElse(failure.getCause(), failure));
          }
        });
    return result;
  }

  /** Gives all of a query's rows to the sink. */
  CompletableFuture<?> drain(PreparedQuery query, QueryContext context, Consumer<Batch> sink) {
    return drain(query, context, sink, () -> AT_ONCE);
  }

  /** Gives the rows to a sink that says when it has room for more. */
  CompletableFuture<?> drain(
      PreparedQuery query,
      QueryContext context,
      Consumer<Batch> sink,
      Supplier<CompletableFuture<?>> room) {
    Cursor cursor = query.open(context);
    CompletableFuture<Step> drained = new CompletableFuture<>();
    pump(cursor, sink, room, drained);
    return drained.whenComplete((_, _) -> cursor.close());
  }

  private void pump(
      Cursor cursor,
      Consumer<Batch> sink,
      Supplier<CompletableFuture<?>> room,
      CompletableFuture<Step> drained) {
    Step step;
    try {
      do {
        if (result.isDone()) {
          throw new SqlException(SqlState.QUERY_CANCELED, "the statement was cancelled");
        }
        CompletableFuture<?> ready = room.get();
        if (ready.isCompletedExceptionally()) {
          drained.completeExceptionally(ready.exceptionNow());
          return;
        }
        step = ready.state() == Future.State.SUCCESS ? cursor.next() : new Step.Wait(ready);
        if (step instanceof Step.Rows(Batch rows)) {
          sink.accept(rows);
        }
      } while (step instanceof Step.Rows);
    } catch (RuntimeException | StackOverflowError e) {
      drained.completeExceptionally(e);
      return;
    }
    if (step instanceof Step.Wait(CompletableFuture<?> ready)) {
      ready.whenCompleteAsync((_, _) -> pump(cursor, sink, room, drained), executor);
    } else {
      drained.complete(step);
    }
  }
}
