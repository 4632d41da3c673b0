package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.RelationId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Limits the replays of builds whose rows are dear. An ordinary replay has a least budget, and
 * keeps ahead of the live reader whatever that takes. For these, either would make all views stale.
 */
public final class CostlyReplays {
  /** A cost that fewer events would not lower must not bring a replay to a halt. */
  private static final int LEAST_EVENTS = PlacementLimits.LEAST_LANE_EVENTS / 8;

  /** By view, what an event last cost all views of its build, which read it together. */
  private final Map<RelationId, Estimate> estimates = new HashMap<>();

  private record Estimate(long nanos, boolean isMeasured) {
    /** Several epochs are planned before the first tells anything. */
    static final Estimate GUESS =
        new Estimate(PlacementLimits.BACKFILL_SEAL_NANOS / LEAST_EVENTS, false);

    /** A guess must not last, since a replay may read many events that its view never gets. */
    Estimate faded() {
      return isMeasured ? this : new Estimate(nanos * 7 / 8, false);
    }
  }

  /** Learns from what an epoch's views have cost on all workers. */
  public void observe(Catalog catalog, Map<RelationId, ViewCost> costs) {
    Set<RelationId> building = new HashSet<>();
    for (Build build : catalog.builds()) {
      building.addAll(build.adds());
      if (build.views(catalog).stream().anyMatch(view -> Rels.hasWindow(view.plan()))) {
        // A window rewrites a partition once for all of a step, so small steps only add to its
        // cost.
        build.adds().forEach(view -> estimates.put(view, new Estimate(0, true)));
        continue;
      }
      List<ViewCost> own =
          build.adds().stream().map(view -> costs.getOrDefault(view, ViewCost.NONE)).toList();
      long nanos = own.stream().mapToLong(ViewCost::nanos).sum();
      long events = own.stream().mapToLong(ViewCost::rows).max().orElse(0);
      for (RelationId view : build.adds()) {
        Estimate last = estimates.getOrDefault(view, Estimate.GUESS);
        estimates.put(view, events > 0 ? new Estimate(nanos / events, true) : last.faded());
      }
    }
    estimates.keySet().retainAll(building);
  }

  public EpochPlan.Replay limit(EpochPlan.Replay replay) {
    long nanos = estimates.getOrDefault(replay.view(), Estimate.GUESS).nanos;
    return nanos < CostlyViews.DEAR_NANOS_PER_ROW
        ? replay
        : replay.limitedTo(
            (int) Math.max(LEAST_EVENTS, PlacementLimits.BACKFILL_SEAL_NANOS / nanos));
  }
}
