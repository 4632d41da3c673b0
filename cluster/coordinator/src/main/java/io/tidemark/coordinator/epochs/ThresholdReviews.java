package io.tidemark.coordinator.epochs;

import io.tidemark.plan.state.ReviewNeed;
import io.tidemark.protocol.EpochResult;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Says which of a leader's epochs review the rankings' shared thresholds. A review makes all
 * workers wait for the slowest, so a busy cluster holds them only when a ranking asks. A generation
 * begins with them, since the one before may have ended for the lack of one under another leader.
 */
public final class ThresholdReviews {
  private static final Duration HELD = Duration.ofSeconds(5);

  /** A miss rolls all tables back, so no number of rankings may cause another any sooner. */
  private static final Duration HELD_AFTER_A_MISS = Duration.ofMinutes(10);

  /** Slow epochs get at least so many. */
  private static final int HELD_EPOCHS = 8;

  private final Clock clock;
  private long heldUntilNanos;
  private long epochsSinceAsked;

  public ThresholdReviews(Clock clock) {
    this.clock = clock;
    heldUntilNanos = clock.nanos();
  }

  /** Has the next epochs hold one. */
  void ask() {
    epochsSinceAsked = 0;
  }

  /** Returns whether the epoch that opens now holds one. */
  boolean takeNext(boolean isResting) {
    if (epochsSinceAsked++ == 0) {
      holdFor(HELD);
    }
    return isResting || epochsSinceAsked <= HELD_EPOCHS || heldUntilNanos - clock.nanos() > 0;
  }

  /** Takes the results of an epoch, and returns why it must not commit, if there is a reason. */
  Optional<String> judge(List<EpochResult> results) {
    for (EpochResult result : results) {
      if (result.reviewNeed() == ReviewNeed.MISSED) {
        holdFor(HELD_AFTER_A_MISS);
        return Optional.of("a ranking has lost its leading rows at once, and must look for others");
      }
      if (result.reviewNeed() == ReviewNeed.SOON) {
        ask();
      }
    }
    return Optional.empty();
  }

  private void holdFor(Duration time) {
    long nowNanos = clock.nanos();
    heldUntilNanos = nowNanos + Math.max(time.toNanos(), heldUntilNanos - nowNanos);
  }
}
