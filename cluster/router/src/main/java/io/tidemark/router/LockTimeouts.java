package io.tidemark.router;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.time.Duration;

/** Ends a wait for a lock, as the setting {@code lock_timeout} asks. */
public final class LockTimeouts {
  private LockTimeouts() {}

  /** Throws if a statement has waited for longer than a limit, unless that is zero. */
  public static void check(Duration limit, long waitedNanos) {
    if (!limit.isZero() && waitedNanos > limit.toNanos()) {
      throw new SqlException(
          SqlState.LOCK_NOT_AVAILABLE, "canceling statement due to lock timeout");
    }
  }
}
