package io.tidemark.gateway.futures;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes results out of futures, and turns their failures into the errors that clients get. */
public final class ClientFutures {
  private static final Logger LOG = LoggerFactory.getLogger(ClientFutures.class);

  /** A future that is complete already. */
  public static final CompletableFuture<?> NOW = CompletableFuture.completedFuture(true);

  private ClientFutures() {}

  /** Returns the result of a completed future, or throws its failure as clients should see it. */
  public static <T extends @Nullable Object> T result(CompletableFuture<T> future) {
    // A join would fill in a stack trace for each refusal.
    if (future.state() == Future.State.FAILED) {
      throw forClient(future.exceptionNow());
    }
    return future.join();
  }

  /** Returns the error that a client gets for a failure. */
  public static SqlException forClient(Throwable failure) {
    return switch (failure) {
      case SqlException expected -> expected;
      case CompletionException wrapper when wrapper.getCause() != null ->
          forClient(wrapper.getCause());
      case StackOverflowError _ ->
          new SqlException(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
      default -> {
        LOG.error("A statement failed unexpectedly", failure);
        yield new SqlException(SqlState.INTERNAL_ERROR, "internal error: " + failure);
      }
    };
  }
}
