package io.tidemark.worker.copies;

import io.tidemark.runtime.Clock;
import java.time.Duration;

/**
 * Decides how many copies are fetched at once. A repair goes at full speed. A move can wait, so it
 * goes alone, and rests longer the more commits have slowed down.
 */
final class TransferPace {
  private static final int REPAIRS = 6;

  /** Commits that come this far apart show that the cluster has little time to spare. */
  private static final long SLOW_COMMIT_NANOS = Duration.ofMillis(500).toNanos();

  private static final int REST_WHILE_SLOW = 3;
  private static final long LONGEST_REST_NANOS = Duration.ofSeconds(5).toNanos();

  private final Clock clock;
  private int running;
  private long restUntilNanos;
  private long committedNanos;
  private long slowNanos;

  TransferPace(Clock clock) {
    this.clock = clock;
    committedNanos = clock.nanos();
    restUntilNanos = committedNanos;
    slowNanos = committedNanos;
  }

  /** Takes note of a new commit. */
  void committed() {
    noteDelay();
    committedNanos = clock.nanos();
  }

  boolean allows(boolean repair) {
    return repair ? running < REPAIRS : running == 0 && clock.nanos() - restUntilNanos >= 0;
  }

  /** Counts a transfer, and returns what to run when it has ended. */
  Runnable start() {
    running++;
    long startNanos = clock.nanos();
    return () -> {
      running--;
      noteDelay();
      long now = clock.nanos();
      if (slowNanos - startNanos > 0) {
        restUntilNanos =
            now
                + Math.min(
                    LONGEST_REST_NANOS,
                    REST_WHILE_SLOW * Math.max(now - startNanos, SLOW_COMMIT_NANOS / 2));
      }
    };
  }

  private void noteDelay() {
    if (clock.nanos() - committedNanos > SLOW_COMMIT_NANOS) {
      slowNanos = clock.nanos();
    }
  }
}
