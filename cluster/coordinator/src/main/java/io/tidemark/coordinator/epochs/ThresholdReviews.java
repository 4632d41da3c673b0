package io.tidemark.coordinator.epochs;

import io.tidemark.plan.state.ReviewNeed;
import io.tidemark.protocol.EpochResult;
import io.tidemark.runtime.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Says which of a generation's epochs review the rankings' shared thresholds. A review makes all
 * workers wait for the slowest, so a busy cluster holds them only when a ranking asks. A generation
 * begins with them, since the one before may have ended for the lack of one.
 */
final class ThresholdReviews {
  /** The events and writes of an epoch that has rolled back come again well within this. */
  private static final long HELD_NANOS = Duration.ofSeconds(5).toNanos();

  /** Slow epochs get at least so many. */
  private static final int HELD_EPOCHS = 8;

  private final Clock clock;
  private long askedNanos;
  private long epochsSinceAsked;

  ThresholdReviews(Clock clock) {
    this.clock = clock;
  }

  /** Returns whether the epoch that opens now holds one. */
  boolean takeNext(boolean isResting) {
    if (epochsSinceAsked++ == 0) {
      askedNanos = clock.nanos();
    }
    return isResting || epochsSinceAsked <= HELD_EPOCHS || clock.nanos() - askedNanos < HELD_NANOS;
  }

  /** Takes the results of an epoch, and returns why it must not commit, if there is a reason. */
  Optional<String> judge(List<EpochResult> results) {
    for (EpochResult result : results) {
      if (result.reviewNeed() == ReviewNeed.MISSED) {
        return Optional.of("a ranking has lost its leading rows at once, and must look for others");
      }
      if (result.reviewNeed() == ReviewNeed.SOON) {
        epochsSinceAsked = 0;
      }
    }
    return Optional.empty();
  }
}
