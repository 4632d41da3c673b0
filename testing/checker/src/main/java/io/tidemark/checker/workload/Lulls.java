package io.tidemark.checker.workload;

import io.tidemark.checker.history.Clock;

/** The spells in which producers and clients do nothing, so that the cluster comes to rest. */
final class Lulls {
  private static final long BUSY = 15 * Clock.SECOND;
  private static final long QUIET = 10 * Clock.SECOND;

  private final long start = Clock.now();
  private volatile boolean wanted;

  Lulls(boolean wanted) {
    this.wanted = wanted;
  }

  boolean isQuiet() {
    return wanted && (Clock.now() - start) % (BUSY + QUIET) > BUSY;
  }

  /** Returns whether there was a lull to wait for. */
  boolean waitOut() {
    boolean waited = false;
    while (isQuiet()) {
      Clock.sleepMillis(5);
      waited = true;
    }
    return waited;
  }

  void end() {
    wanted = false;
  }
}
