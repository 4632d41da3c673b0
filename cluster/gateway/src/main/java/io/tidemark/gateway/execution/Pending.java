package io.tidemark.gateway.execution;

import static java.util.Objects.requireNonNull;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.query.Step;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A statement that waits for a future, and then goes on as another execution. */
final class Pending<T extends @Nullable Object> implements Execution {
  private final CompletableFuture<T> future;
  private final Runnable abandon;
  private final Function<T, Execution> sequel;
  private @Nullable Execution rest;
  private boolean settled;

  private Pending(CompletableFuture<T> future, Runnable abandon, Function<T, Execution> sequel) {
    this.future = future;
    this.abandon = abandon;
    this.sequel = sequel;
  }

  /** Waits for something that goes on even if the client gives up. */
  static <T extends @Nullable Object> Execution after(
      CompletableFuture<T> future, Function<T, Execution> sequel) {
    return new Pending<>(future, () -> {}, sequel);
  }

  /** Waits for something that stops if the client gives up. */
  static <T extends @Nullable Object> Execution afterCancellable(
      CompletableFuture<T> future, Function<T, Execution> sequel) {
    return new Pending<>(future, () -> future.cancel(false), sequel);
  }

  /** Waits for something that is undone, once it has succeeded, if the client gives up. */
  static <T extends @Nullable Object> Execution afterUndoable(
      CompletableFuture<T> future, Runnable undo, Function<T, Execution> sequel) {
    return new Pending<>(
        future,
        () -> {
          var _ = future.thenRun(undo);
        },
        sequel);
  }

  @Override
  public Step next() {
    if (rest == null) {
      if (!future.isDone()) {
        return new Step.Wait(future);
      }
      settled = true;
      rest = sequel.apply(ClientFutures.result(future));
    }
    return rest.next();
  }

  @Override
  public String tag(long rowsSent) {
    return requireNonNull(rest).tag(rowsSent);
  }

  @Override
  public void close() {
    if (rest != null) {
      rest.close();
    } else if (!settled) {
      settled = true;
      abandon.run();
    }
  }
}
