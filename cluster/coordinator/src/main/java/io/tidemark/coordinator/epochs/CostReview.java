package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.pacing.CostlyReplays;
import io.tidemark.coordinator.pacing.CostlyViews;
import io.tidemark.coordinator.pacing.EpochSizer;
import io.tidemark.coordinator.pacing.PacedViews;
import io.tidemark.coordinator.pacing.SourceBacklogs;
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
  private final EpochSizer pacing;
  private final SourceBacklogs backlogs;
  private final CostlyViews costly;
  private final CostlyReplays replays = new CostlyReplays();
  private Set<RelationId> bystanders = Set.of();
  private Map<RelationId, ViewCost> lastCosts = Map.of();
  private long lookedNanos;

  CostReview(
      Clock clock,
      WorkerHeartbeats workers,
      SourceWatch watch,
      EpochSizer pacing,
      SourceBacklogs backlogs) {
    this.clock = clock;
    this.workers = workers;
    this.watch = watch;
    this.pacing = pacing;
    this.backlogs = backlogs;
    costly = new CostlyViews(backlogs);
    lookedNanos = clock.nanos();
  }

  /**
   * Learns from an epoch that commits which views hold others back. Returns why to roll back the
   * epochs under way, if they would be ever slower without the pacing that starts now.
   */
  Optional<String> committed(UncommittedEpoch sealed, CommittedEpoch epoch, Timings timings) {
    Catalog catalog = sealed.planned.catalog();
    PacedViews paced = pacing.paced();
    backlogs.observe(sealed.planned.plan(), epoch, watch, timings, clock.nanos());
    backlogs.observeTables(catalog, epoch.errors(), paced.views());
    bystanders = backlogs.bystanders(catalog, clock.nanos());
    pacing.bystanders(!bystanders.isEmpty(), workers.worstStrain().busy(), clock.nanos());
    Map<RelationId, ViewCost> costs = new HashMap<>();
    sealed.results.forEach(
        result -> result.costs().forEach((id, cost) -> costs.merge(id, cost, ViewCost::plus)));
    lastCosts = costs;
    replays.observe(catalog, costs);
    long tookNanos = Math.max(0, sealed.workNanos - timings.overhead().toNanos());
    // Epochs that take longer than they stay open queue up, and each gathers more than the last.
    boolean isSlow = sealed.workNanos > pacing.longestNanos(timings);
    costly.countWorkers(sealed.results.size());
    Set<RelationId> found = costly.judge(catalog, costs, paced.views(), isSlow);
    found.forEach(view -> paced.addCostly(catalog.get(view), clock.nanos()));
    paced.observe(
        catalog,
        sealed.results,
        epoch,
        tookNanos,
        pacing.pacedAimNanos(tookNanos, timings.overhead()));
    return isSlow ? blame(found, catalog) : Optional.empty();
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
    found.forEach(view -> pacing.paced().addOfUnknownCost(catalog.get(view), now));
    return blame(found, catalog);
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

  private static Optional<String> blame(Set<RelationId> views, Catalog catalog) {
    return views.stream()
        .findFirst()
        .map(view -> "%s holds all views up".formatted(catalog.get(view).name()));
  }

  /** See {@link SourceBacklogs#bystanders}. */
  boolean isBystander(RelationId source) {
    return bystanders.contains(source);
  }

  CostlyReplays replays() {
    return replays;
  }
}
