package io.tidemark.types;

import java.util.function.Supplier;

/**
 * Tells the work on one thread when to stop. One batch of rows can take minutes, so functions ask
 * between their rows. Views run without a limit, since their rows must not fail by chance.
 */
public interface WorkLimit {
  WorkLimit NONE = () -> false;

  /** Ends the work. It is no {@link SqlException}, which would be taken for a row's own error. */
  final class Reached extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Reached() {
      super(null, null, false, false);
    }
  }

  /** Holds each thread's limit. */
  final class OfThreads {
    private static final ThreadLocal<WorkLimit> CURRENT = ThreadLocal.withInitial(() -> NONE);

    private OfThreads() {}
  }

  static WorkLimit current() {
    return OfThreads.CURRENT.get();
  }

  /** Is asked very often, on the thread that works. */
  boolean isReached();

  /** Throws {@link Reached} if the work must stop. */
  default void check() {
    if (isReached()) {
      throw new Reached();
    }
  }

  default WorkLimit or(WorkLimit other) {
    return () -> isReached() || other.isReached();
  }

  /** Runs work under this limit, in place of the thread's. It may throw {@link Reached}. */
  default <T> T over(Supplier<T> work) {
    WorkLimit outer = current();
    OfThreads.CURRENT.set(this);
    try {
      return work.get();
    } finally {
      OfThreads.CURRENT.set(outer);
    }
  }
}
