package io.tidemark.query.planning;

/** How long a query's runs have lately taken. A lost update does no harm. */
public final class RunTime {
  /** A run that takes this much longer than usual has mostly lost its CPU. */
  private static final long MAX_STEP_NANOS = 50_000;

  private long usualNanos;

  public long usualNanos() {
    return usualNanos;
  }

  public void note(long nanos) {
    usualNanos += Math.min(nanos - usualNanos, MAX_STEP_NANOS) / 16;
  }
}
