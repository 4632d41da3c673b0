package io.tidemark.dataflow;

import io.tidemark.plan.state.ReviewNeed;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;

/**
 * Whether the rankings' shared thresholds may change in one epoch, and what they ask of the next.
 * Only in such an epoch do all shards wait for the rankings before they seal. Safe from any thread.
 */
public final class ThresholdReview {
  private final boolean isHeld;
  private final AtomicReference<ReviewNeed> need = new AtomicReference<>(ReviewNeed.NONE);

  public ThresholdReview(boolean isHeld) {
    this.isHeld = isHeld;
  }

  public boolean isHeld() {
    return isHeld;
  }

  public void ask(ReviewNeed urgency) {
    need.accumulateAndGet(urgency, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }

  /** Returns the most urgent that has been asked for. */
  public ReviewNeed need() {
    return need.get();
  }
}
