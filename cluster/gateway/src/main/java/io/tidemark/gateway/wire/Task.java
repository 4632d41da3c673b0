package io.tidemark.gateway.wire;

/** The handling of a message, where that may take more than one step. */
interface Task extends AutoCloseable {
  /**
   * Returns true when done. Otherwise it waits for the session's waiter, for room in the outbox or
   * for input, and is called again after any of those.
   */
  boolean advance();

  /** Abandons the work if it is unfinished. */
  @Override
  default void close() {}
}
