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
  private final boolean cancellable;
  private final Function<T, Execution> sequel;
  private @Nullable Execution rest;

  private Pending(CompletableFuture<T> future, boolean cancellable, Function<T, Execution> sequel) {
    this.future = future;
    this.cancellable = cancellable;
    this.sequel = sequel;
  }

  /** Waits for something that goes on even if the client gives up. */
  static <T extends @Nullable Object> Execution after(
      CompletableFuture<T> future, Function<T, Execution> sequel) {
    return new Pending<>(future, false, sequel);
  }

  /** Waits for something that stops if the client gives up. */
  static <T extends @Nullable Object> Execution afterCancellable(
      CompletableFuture<T> future, Function<T, Execution> sequel) {
    return new Pending<>(future, true, sequel);
  }

  @Override
  public Step next() {
    if (rest == null) {
      if (!future.isDone()) {
        return new Step.Wait(future);
      }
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
    } else if (cancellable) {
      future.cancel(false);
    }
  }
}
