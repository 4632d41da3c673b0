package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.pacing.CostlyViews;
import io.tidemark.coordinator.pacing.PacedViews;
import io.tidemark.coordinator.pacing.SourceBacklogs;
import io.tidemark.coordinator.pacing.Steering;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Draws the consequences from what the views cost in the epochs of one generation. */
final class CostReview {
  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final SourceWatch watch;
  private final Steering pacing;
  private final SourceBacklogs backlogs;
  private final CostlyViews costly;
  private Set<RelationId> bystanders = Set.of();
  private Map<RelationId, ViewCost> lastCosts = Map.of();
  private long lookedNanos;

  CostReview(
      Clock clock,
      WorkerHeartbeats workers,
      SourceWatch watch,
      Steering pacing,
      SourceBacklogs backlogs) {
    this.clock = clock;
    this.workers = workers;
    this.watch = watch;
    this.pacing = pacing;
    this.backlogs = backlogs;
    costly = new CostlyViews(backlogs);
    lookedNanos = clock.nanos();
  }

  /** Learns from an epoch that commits which views hold others back. */
  void committed(UncommittedEpoch sealed, CommittedEpoch epoch, Timings timings) {
    Catalog catalog = sealed.planned.catalog();
    PacedViews paced = pacing.paced();
    backlogs.observe(sealed.planned.plan(), epoch, watch, timings, clock.nanos());
    backlogs.observeTables(catalog, epoch.errors(), paced.views());
    bystanders = backlogs.bystanders(catalog, clock.nanos());
    pacing.bystanders(bystanders, clock.nanos());
    Map<RelationId, ViewCost> costs = new HashMap<>();
    sealed.results.forEach(
        result -> result.costs().forEach((id, cost) -> costs.merge(id, cost, ViewCost::plus)));
    lastCosts = costs;
    // Epochs that take longer than they stay open queue up, and each gathers more than the last.
    boolean isSlow =
        sealed.workNanos
            > Math.max(
                timings.longestEpoch().toNanos(),
                paced.views().isEmpty() ? 0 : sealed.planned.plan().deadlineNanos());
    costly.countWorkers(sealed.results.size());
    Set<RelationId> found = costly.judge(catalog, costs, paced.views(), isSlow);
    found.forEach(view -> paced.addCostly(catalog.get(view), clock.nanos()));
    if (!found.isEmpty()) {
      pacing.relieved();
    }
    paced.observe(catalog, sealed.results, epoch);
  }

  Optional<RelationId> costliest() {
    return lastCosts.entrySet().stream()
        .max(Comparator.comparingLong(cost -> cost.getValue().nanos()))
        .map(Map.Entry::getKey);
  }

  /**
   * Paces the views that keep the oldest epoch from being sealed, and returns why to roll back if
   * there are any. Its commit, which would tell the same, may be minutes away.
   */
  Optional<String> judgeOverdue(UncommittedEpoch epoch) {
    long now = clock.nanos();
    if (!epoch.results.isEmpty()
        || now - epoch.closedNanos <= epoch.planned.plan().deadlineNanos()
        || now - lookedNanos < epoch.opener.length().toNanos()) {
      return Optional.empty();
    }
    lookedNanos = now;
    Map<RelationId, ViewCost> costs = new HashMap<>();
    for (NodeId member : epoch.assignment.memberNodes()) {
      costsSoFar(member, epoch).forEach((id, cost) -> costs.merge(id, cost, ViewCost::plus));
    }
    Catalog catalog = epoch.planned.catalog();
    costly.countWorkers(epoch.assignment.members().size());
    Set<RelationId> found = costly.judgeOverdue(catalog, costs, pacing.paced().views());
    // A view that has been paced since this epoch was planned still takes all its input in it.
    pacing.paced().views().stream()
        .filter(view -> !epoch.planned.plan().caution().storing().containsKey(view))
        .filter(view -> CostlyViews.tookSeconds(costs.getOrDefault(view, ViewCost.NONE).nanos()))
        .forEach(found::add);
    found.forEach(view -> pacing.paced().addOfUnknownCost(catalog.get(view), now));
    return found.stream()
        .findFirst()
        .map(view -> "%s holds all views up".formatted(catalog.get(view).name()));
  }

  private Map<RelationId, ViewCost> costsSoFar(NodeId member, UncommittedEpoch epoch) {
    ToCoordinator.Work work = workers.work(member, epoch.planned.plan().stamp().generation());
    if (work == null) {
      return Map.of();
    }
    if (work.overdue() != null && work.overdue().epoch() == epoch.number()) {
      return work.overdue().costs();
    }
    return work.results().stream()
        .filter(result -> result.epoch() == epoch.number())
        .<Map<RelationId, ViewCost>>map(result -> result.unpack().costs())
        .findAny()
        .orElse(Map.of());
  }

  /** See {@link SourceBacklogs#bystanders}. */
  boolean isBystander(RelationId source) {
    return bystanders.contains(source);
  }
}
