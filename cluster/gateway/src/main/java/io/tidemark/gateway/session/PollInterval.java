package io.tidemark.gateway.session;

import java.util.concurrent.CompletableFuture;

/**
 * Decides whether an event loop reads its sockets as input arrives, or once in each period. The
 * latter pays when queries are many, and their clients are not waiting to send the next.
 */
public final class PollInterval {
  private static final long PERIOD_NANOS = 2_500_000;

  /** A round costs as much as ten or twenty queries, so a loop with fewer waits longer for them. */
  private static final long LONG_PERIOD_NANOS = 4_000_000;

  private static final long FULL_ROUND_GAP_NANOS = PERIOD_NANOS / 20;

  /** Below 2,000 queries a second, a period would gather too few to be worth the delay. */
  private static final long CROWD_GAP_NANOS = 500_000;

  /** A client that asks again this soon would ask more often if it were answered sooner. */
  private static final long EAGER_NANOS = 4 * PERIOD_NANOS;

  private static final int QUERIES_PER_ESTIMATE = 256;

  /** A process's loops keep one beat and so share confirmations. Other processes keep theirs. */
  private static final long BEAT_NANOS = System.nanoTime();

  /** So many queries on the beat, without a break, are no passing burst. */
  private static final int LASTING_CROWD_QUERIES = 20_000;

  private final CompletableFuture<Void> lastingCrowd = new CompletableFuture<>();
  private long crowdQueries;
  private long roundNanos;
  private long countedSinceNanos;
  private int queries;
  private int eagerQueries;

  /** Is zero while input is read as it arrives. */
  private long periodNanos;

  PollInterval(long nowNanos) {
    roundNanos = nowNanos;
    countedSinceNanos = nowNanos;
  }

  /** Completes, on the loop, when that has first kept the beat for a while. */
  public CompletableFuture<Void> lastingCrowd() {
    return lastingCrowd;
  }

  /** Counts a query. It takes what it returned for the session's last one. */
  public long count(long previousNanos) {
    queries++;
    eagerQueries += roundNanos - previousNanos < EAGER_NANOS ? 1 : 0;
    return roundNanos;
  }

  /** Returns when the loop should read its sockets again, having just done so. */
  public long endOfRound(long nowNanos) {
    roundNanos = nowNanos;
    long elapsedNanos = nowNanos - countedSinceNanos;
    if (queries >= QUERIES_PER_ESTIMATE || elapsedNanos > QUERIES_PER_ESTIMATE * CROWD_GAP_NANOS) {
      long gapNanos = 2 * eagerQueries < queries ? elapsedNanos / queries : Long.MAX_VALUE;
      periodNanos = periodFor(gapNanos);
      crowdQueries = periodNanos > 0 ? crowdQueries + queries : 0;
      if (crowdQueries >= LASTING_CROWD_QUERIES) {
        lastingCrowd.complete(null);
      }
      queries = 0;
      eagerQueries = 0;
      countedSinceNanos = nowNanos;
    }

    return periodNanos == 0
        ? nowNanos
        : nowNanos + periodNanos - Math.floorMod(nowNanos - BEAT_NANOS, periodNanos);
  }

  private static long periodFor(long gapNanos) {
    if (gapNanos < FULL_ROUND_GAP_NANOS) {
      return PERIOD_NANOS;
    }
    return gapNanos < CROWD_GAP_NANOS ? LONG_PERIOD_NANOS : 0;
  }
}
