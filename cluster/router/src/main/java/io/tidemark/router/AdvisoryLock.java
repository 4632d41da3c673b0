package io.tidemark.router;

/** A key that one session of the whole cluster holds. Safe from any thread. */
public interface AdvisoryLock {
  /** Returns whether its lease has run out, so that another session may have it. */
  boolean isLost();

  void release();
}
