package io.tidemark.coordinator.pacing;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ReviewNeed;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.EpochTimes;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Reports made-up epochs of one worker to a {@link Steering}, on a clock of its own. */
final class ModelWorker {
  static final long MILLI = 1_000_000;
  static final Strain ROOMY = new Strain(0, 0, 1, Long.MAX_VALUE, false);
  static final EpochPlan PLAIN = new EpochPlan(new Stamp(1, 1), null, 1000, List.of(), List.of());

  final Steering steering = new Steering();
  Catalog catalog = new Catalog(1, 1000, List.of());
  CommittedEpoch latest = epoch();
  long nowNanos;

  static CommittedEpoch epoch(RelationStatus... errors) {
    return new CommittedEpoch(
        Stamp.ORIGIN, 0, 0, 0, 1, new TreeMap<>(), new TreeMap<>(), List.of(errors));
  }

  Allocation allocate() {
    return steering.allocate(catalog, latest, Timings.DIRECT);
  }

  /** Seals an epoch in which all lanes were busy for some time, and then waited. */
  EpochResult seal(
      EpochPlan plan,
      ReadingEffort effort,
      Map<RelationId, ViewCost> costs,
      long busyNanos,
      long waitNanos) {
    EpochResult result = result(effort, costs, busyNanos, busyNanos, 0);
    long closedNanos = nowNanos;
    nowNanos += busyNanos + waitNanos;
    var _ = steering.sealed(plan, catalog, latest, List.of(result), closedNanos, nowNanos);
    return result;
  }

  /** Makes the result of lanes that took some time, and had a CPU for a part of it. */
  static EpochResult result(
      ReadingEffort effort,
      Map<RelationId, ViewCost> costs,
      long busyNanos,
      long cpuNanos,
      double inputShare) {
    return new EpochResult(
        1,
        List.of(),
        List.of(),
        (int) (effort.events() / effort.lanes()),
        effort,
        1,
        inputShare,
        new TreeMap<>(),
        List.of(),
        new TreeMap<>(costs),
        cpuNanos * effort.lanes(),
        ReviewNeed.NONE,
        new EpochTimes(0, 0, 0, 0, 0, busyNanos, 0, busyNanos));
  }

  void trail(long lagMillis) {
    steering.committed(0, lagMillis, Timings.DIRECT, nowNanos);
  }
}
