package io.tidemark.query.write;

import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.Step;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.types.Batch;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.WorkLimit;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The queries of one writing statement, which run one after another until it ends or is cancelled.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Every outcome is passed on to another future.
final class StatementRun {
  private static final CompletableFuture<?> AT_ONCE = CompletableFuture.completedFuture(true);

  private final Executor executor;
  private final CompletableFuture<?> result;

  /** Takes a query's rows, as many at a time as it likes. */
  interface Sink {
    /** Takes at least one row, and returns the first that it has left. */
    int take(Batch rows, int first);
  }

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
    return drain(
        query,
        context,
        (rows, _) -> {
          sink.accept(rows);
          return rows.size();
        },
        () -> AT_ONCE);
  }

  /** Gives the rows to a sink that says when it has room for more. */
  CompletableFuture<?> drain(
      PreparedQuery query, QueryContext context, Sink sink, Supplier<CompletableFuture<?>> room) {
    Cursor cursor = query.open(context);
    CompletableFuture<Step> drained = new CompletableFuture<>();
    new Pump(cursor, sink, room, drained).run();
    return drained.whenComplete((_, _) -> cursor.close());
  }

  /** Moves one query's rows to its sink. */
  private final class Pump {
    private final Cursor cursor;
    private final Sink sink;
    private final Supplier<CompletableFuture<?>> room;
    private final CompletableFuture<Step> drained;

    /** The rows that the sink has taken only a part of. */
    private Step.@Nullable Rows current;

    private int taken;

    Pump(
        Cursor cursor,
        Sink sink,
        Supplier<CompletableFuture<?>> room,
        CompletableFuture<Step> drained) {
      this.cursor = cursor;
      this.sink = sink;
      this.room = room;
      this.drained = drained;
    }

    void run() {
      WorkLimit limit = WorkLimit.current().or(result::isDone);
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
          step =
              ready.state() == Future.State.SUCCESS
                  ? limit.over(this::advance)
                  : new Step.Wait(ready);
        } while (step instanceof Step.Rows);
      } catch (RuntimeException | StackOverflowError e) {
        drained.completeExceptionally(e);
        return;
      }
      if (step instanceof Step.Wait(CompletableFuture<?> ready)) {
        ready.whenCompleteAsync((_, _) -> run(), executor);
      } else {
        drained.complete(step);
      }
    }

    private Step advance() {
      Step step = current == null ? cursor.next() : current;
      if (step instanceof Step.Rows rows) {
        taken = sink.take(rows.batch(), current == null ? 0 : taken);
        current = taken < rows.batch().size() ? rows : null;
      }
      return step;
    }
  }
}
