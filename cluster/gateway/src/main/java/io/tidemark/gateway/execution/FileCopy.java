package io.tidemark.gateway.execution;

import io.tidemark.gateway.futures.ClientFutures;
import io.tidemark.types.Batch;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * COPY from or to a URL. It runs its calls on the files one after the other, on threads that may
 * block, and belongs to the session's event loop.
 */
abstract class FileCopy implements Execution {
  private final Executor executor;
  private CompletableFuture<?> last = ClientFutures.NOW;
  private boolean isClosed;
  private long rowCount;

  FileCopy(Executor executor) {
    this.executor = executor;
  }

  /** Is the last call on the files. */
  abstract void releaseFiles();

  /** Starts a call, once the one before has ended. */
  final <T extends @Nullable Object> CompletableFuture<T> start(Supplier<T> call) {
    CompletableFuture<T> started = last.handleAsync((_, _) -> call.get(), executor);
    last = started;
    return started;
  }

  final CompletableFuture<?> run(Runnable call) {
    return start(() -> {
      call.run();
      return true;
    });
  }

  final void count(Batch rows) {
    rowCount += rows.size();
  }

  /** Has the files closed after the call that is under way, and returns when that is done. */
  final CompletableFuture<?> closeFiles() {
    if (!isClosed) {
      isClosed = true;
      var _ = run(this::releaseFiles);
    }
    return last;
  }

  @Override
  public final String tag(long rowsSent) {
    return "COPY " + rowCount;
  }

  @Override
  public void close() {
    var _ = closeFiles();
  }
}
