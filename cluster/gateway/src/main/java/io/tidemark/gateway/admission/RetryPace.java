package io.tidemark.gateway.admission;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;

/**
 * Holds back a session's next statement after an error that invites a retry. The pause doubles
 * while such errors go on, so a client that retries at once costs no more than one that backs off.
 */
public final class RetryPace {
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(10).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMillis(320).toNanos();

  /** An error that comes later than this after the last starts again from the first pause. */
  private static final long MEMORY_NANOS = Duration.ofSeconds(1).toNanos();

  private long failedNanos;
  private long pauseNanos;

  public void failed(SqlException error, long nowNanos) {
    if (error.state() == SqlState.INSUFFICIENT_RESOURCES
        || error.state() == SqlState.CANNOT_CONNECT_NOW) {
      boolean again = pauseNanos > 0 && nowNanos - failedNanos < MEMORY_NANOS;
      pauseNanos = again ? Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS) : FIRST_PAUSE_NANOS;
      failedNanos = nowNanos;
    }
  }

  /** Returns how much longer a statement that arrives now must wait. */
  public long remainingNanos(long nowNanos) {
    return pauseNanos == 0 ? 0 : Math.max(0, failedNanos + pauseNanos - nowNanos);
  }
}
