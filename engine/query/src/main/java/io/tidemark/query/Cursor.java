package io.tidemark.query;

import org.jspecify.annotations.Nullable;

/**
 * One execution of a query, for one thread at a time. It works only inside {@link #next}, so a
 * client that stops reading holds no more than the pages that are in flight.
 */
public interface Cursor extends AutoCloseable {
  /**
   * Does a bounded amount of work, and blocks only if {@link #mayBlock} has said so.
   *
   * @throws SqlException if the query fails. Only {@link #close} may follow.
   * @throws WorkLimit.Reached if the thread's limit is. Nothing is lost, and the next call goes on.
   */
  Step next();

  /** Returns whether the next step may wait for a temporary file, which no event loop may do. */
  default boolean mayBlock() {
    return false;
  }

  /** Returns about how much memory it holds between two steps, and has not reserved. */
  default long unreservedBytes() {
    return 0;
  }

  /**
   * Says that the next step waits for a client. Throws {@link SqlException} if it cannot be kept.
   */
  default void rest() {}

  /** Returns the whole result if this cursor only repeats one that an earlier run has left. */
  default @Nullable SharedResult shared() {
    return null;
  }

  /** Cancels the query if it is unfinished, and recycles its memory. A second call does nothing. */
  @Override
  void close();
}
