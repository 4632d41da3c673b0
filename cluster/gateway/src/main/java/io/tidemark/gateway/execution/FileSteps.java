package io.tidemark.gateway.execution;

import io.tidemark.gateway.futures.ClientFutures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls of one COPY on its files, one after the other, on threads that may block. It
 * belongs to the session's event loop.
 */
final class FileSteps {
  private final Executor executor;
  private final Runnable closer;
  private CompletableFuture<?> last = ClientFutures.NOW;
  private boolean isClosed;

  FileSteps(Executor executor, Runnable closer) {
    this.executor = executor;
    this.closer = closer;
  }

  /** Starts a call, once the one before has ended. */
  <T extends @Nullable Object> CompletableFuture<T> start(Supplier<T> call) {
    CompletableFuture<T> started = last.handleAsync((_, _) -> call.get(), executor);
    last = started;
    return started;
  }

  CompletableFuture<?> run(Runnable call) {
    return start(() -> {
      call.run();
      return true;
    });
  }

  /** Has the files closed after the call that is under way, and returns when that is done. */
  CompletableFuture<?> close() {
    if (!isClosed) {
      isClosed = true;
      var _ = run(closer);
    }
    return last;
  }
}
