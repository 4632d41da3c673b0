package io.tidemark.router;

import java.util.concurrent.CompletableFuture;

/** A key that one session of the whole cluster holds. Safe from any thread. */
public interface AdvisoryLock {
  long key();

  /** Returns whether its lease is running out, so that its session may begin no more changes. */
  boolean isLost();

  /** Puts off any release until the next holder would see all that comes of a change. */
  void keepThrough(CompletableFuture<?> change);

  void release();
}
