package io.tidemark.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;

/** Says why an object store, or an object in it, cannot be used. Its message holds no secret. */
public final class ObjectStoreFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean passing;

  public ObjectStoreFailure(String message, boolean passing) {
    super(message);
    this.passing = passing;
  }

  /** Returns the failure that a future has met. Not even a bug in a backup may stop a node. */
  public static ObjectStoreFailure of(Throwable thrown) {
    if ((thrown instanceof CompletionException ? thrown.getCause() : thrown)
        instanceof ObjectStoreFailure failure) {
      return failure;
    }
    LoggerFactory.getLogger(ObjectStoreFailure.class)
        .error("A call of an object store has failed unexpectedly", thrown);
    return new ObjectStoreFailure(String.valueOf(thrown.getMessage()), false);
  }

  /** Returns the result of a future that is done, or throws its failure. */
  public static <T> T resultOf(CompletableFuture<T> done) {
    if (done.isCompletedExceptionally()) {
      throw of(done.exceptionNow());
    }
    return done.resultNow();
  }

  /** Returns whether the store was away or busy, as opposed to having refused. */
  public boolean isPassing() {
    return passing;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
