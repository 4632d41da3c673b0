package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import java.util.IntSummaryStatistics;
import java.util.List;

/**
 * Limits an epoch to the events whose rows fit the heap of the fullest shard's leader. Each reader
 * keeps to a room of its own, but a hundred of them can still overrun one small worker, and a
 * backlog would then get a sound view suspended.
 *
 * <p>An epoch that overruns a heap never reports. So the bound falls at once, but rises only past
 * an epoch that has fitted, and by no more events than that has had.
 */
final class HeapPacing {
  /** A stage holds its input four times, and the dataflow is sure of a quarter of the heap. */
  private static final double MOST_SHARE = 1.0 / 16;

  /** The sum of the readers' budgets for a lane. A new leader begins with a guess. */
  private double fitting = 1_000_000;

  /** Learns from an epoch, unless some of its rows came from replays. */
  void observe(List<EpochPlan.Feed> feeds, List<EpochResult> results) {
    IntSummaryStatistics events =
        results.stream().mapToInt(EpochResult::mostEvents).summaryStatistics();
    if (events.getSum() > 0 && results.stream().allMatch(each -> each.effort().replayed() == 0)) {
      double share = results.stream().mapToDouble(EpochResult::inputShare).max().orElseThrow();
      double tried = (double) events.getMax() * readers(feeds);
      fitting = Math.max(fitting, tried + (double) events.getSum());
      fitting = share == 0 ? fitting : Math.min(fitting, tried * MOST_SHARE / share);
    }
  }

  /** A view that makes too much of even a few events is slowed, and must not hold the others. */
  int limit(int wanted, List<EpochPlan.Feed> feeds) {
    return (int)
        Math.min(wanted, Math.max(PlacementLimits.LEAST_LANE_EVENTS, fitting / readers(feeds)));
  }

  private static int readers(List<EpochPlan.Feed> feeds) {
    return Math.max(1, EpochPlan.readersOf(feeds).cardinality());
  }
}
