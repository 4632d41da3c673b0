package io.tidemark.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;

/** Says why an object store, or an object in it, cannot be used. Its message holds no secret. */
public final class ObjectStoreFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  private enum Kind {
    PASSING,
    REFUSAL,
    VACANT,
    GONE,
    UNREADABLE
  }

  private final Kind kind;

  public ObjectStoreFailure(String message, boolean passing) {
    this(message, passing ? Kind.PASSING : Kind.REFUSAL);
  }

  private ObjectStoreFailure(String message, Kind kind) {
    super(message);
    this.kind = kind;
  }

  /** Returns the failure for one object that its store, which is there, does not have. */
  public static ObjectStoreFailure gone(String message) {
    return new ObjectStoreFailure(message, Kind.GONE);
  }

  /**
   * Returns the failure for a folder that is missing or empty. It may be new, or not be mounted, so
   * that says nothing about any object.
   */
  public static ObjectStoreFailure vacant(String message) {
    return new ObjectStoreFailure(message, Kind.VACANT);
  }

  /** Returns the failure for what is damaged, too large, unsupported or not as it should be. */
  public static ObjectStoreFailure unreadable(String message) {
    return new ObjectStoreFailure(message, Kind.UNREADABLE);
  }

  /** Returns the failure for an object that has been written anew. */
  public static ObjectStoreFailure changed(String url, String version, String expected) {
    return unreadable("%s has changed: its %s, and was %s".formatted(url, version, expected));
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
    return kind == Kind.PASSING;
  }

  public boolean isGone() {
    return kind == Kind.GONE;
  }

  public boolean isVacant() {
    return kind == Kind.VACANT;
  }

  /**
   * Returns whether an object is gone or unreadable. Any other failure says nothing about it. That
   * is a cause to report, and never a leave to go on without it.
   */
  public boolean isLoss() {
    return kind == Kind.GONE || kind == Kind.UNREADABLE;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
