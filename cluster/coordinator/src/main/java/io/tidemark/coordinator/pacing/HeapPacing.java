package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.EpochResult;
import java.util.List;

/**
 * Limits an epoch to the events whose rows fit the heap of the fullest shard's leader. Each reader
 * keeps to a room of its own, but a hundred of them can still overrun one small worker, and a
 * backlog would then get a sound view suspended.
 */
final class HeapPacing {
  /** A stage holds its input four times, and the dataflow is sure of a quarter of the heap. */
  private static final double MOST_SHARE = 1.0 / 16;

  private double fitting = Double.POSITIVE_INFINITY;

  /** Learns from an epoch, unless some of its rows came from replays. */
  void observe(List<EpochResult> results) {
    int events = results.stream().mapToInt(EpochResult::mostEvents).max().orElse(0);
    if (events > 0 && results.stream().allMatch(result -> result.effort().replayed() == 0)) {
      double share = results.stream().mapToDouble(EpochResult::inputShare).max().orElseThrow();
      fitting = events * MOST_SHARE / share;
    }
  }

  /** A view that makes too much of even a few events is slowed, and must not hold the others. */
  int limit(int wanted) {
    return (int) Math.min(wanted, Math.max(PlacementLimits.LEAST_LANE_EVENTS, fitting));
  }
}
