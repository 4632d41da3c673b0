package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Timings;
import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Finds the views whose cost makes a source late for its other readers. A view is to blame only if
 * it costs several times as much as those, so views that are alike work a backlog off together. See
 * journal/falling-behind.md.
 */
public final class CostlyViews {
  /** A view that costs so many times as much is left behind as soon as it makes a source late. */
  static final int FAR_MORE = 10;

  /** One that costs so many times as much is left behind once the backlog keeps growing. */
  private static final int MORE = 3;

  /** About what it costs to store a row for later, which leaving a view behind does not save. */
  private static final long STORING_NANOS_PER_ROW = 1000;

  /** An ordinary aggregate or join costs less, even while its code is being compiled. */
  static final long DEAR_NANOS_PER_ROW = 30_000;

  private static final long MATTERING_NANOS = Timings.DIRECT.epoch().toNanos() / 2;

  private final SourceBacklogs backlogs;

  /** Those of the last epoch. Code that runs for the first time is slow in any view. */
  private Set<RelationId> suspects = Set.of();

  /** What any view may have cost without a worker reporting it. */
  private long unreportedNanos;

  public CostlyViews(SourceBacklogs backlogs) {
    this.backlogs = backlogs;
  }

  /** Notes how many workers the costs come from. */
  public void countWorkers(int workers) {
    unreportedNanos = workers * EpochResult.LEAST_REPORTED_NANOS;
  }

  /**
   * Returns the views to pace after an epoch.
   *
   * @param costs what the epoch's views and sources have cost on all workers
   * @param isSlow whether the epoch took so long that its sources are about to be late
   */
  public Set<RelationId> judge(
      Catalog catalog, Map<RelationId, ViewCost> costs, Set<RelationId> paced, boolean isSlow) {
    if (nanosOf(building(catalog), costs) >= MATTERING_NANOS) {
      backlogs.noteBackfill();
    }

    Set<RelationId> earlier = suspects;
    suspects = new HashSet<>();
    Set<RelationId> found = new TreeSet<>();
    for (RelationId source : rootsOfCostly(catalog, costs, paced)) {
      List<RelationId> culprits = culprits(catalog, source, costs, paced, isSlow);
      suspects.addAll(culprits);
      if (!Collections.disjoint(culprits, earlier) || leaveNoDoubt(culprits, costs, paced)) {
        found.addAll(culprits);
        // The others get their chance to catch up without these.
        backlogs.beginAnew(source);
      }
    }
    return found;
  }

  /** Returns the views to pace for what they have cost so far, in an epoch that is overdue. */
  public Set<RelationId> judgeOverdue(
      Catalog catalog, Map<RelationId, ViewCost> costs, Set<RelationId> paced) {
    Set<RelationId> found = new TreeSet<>();
    for (RelationId source : rootsOfCostly(catalog, costs, paced)) {
      List<RelationId> culprits = culprits(catalog, source, costs, paced, true);
      if (leaveNoDoubt(culprits, costs, paced)) {
        found.addAll(culprits);
      }
    }
    return found;
  }

  private static SortedSet<RelationId> rootsOfCostly(
      Catalog catalog, Map<RelationId, ViewCost> costs, Set<RelationId> paced) {
    SortedSet<RelationId> roots = new TreeSet<>();
    costs.forEach((id, cost) -> {
      if (matters(cost) && !paced.contains(id)) {
        roots.addAll(catalog.inputs().rootsOf(id));
      }
    });
    return roots;
  }

  /** A view that is being replaced must not become unreadable for what its backfill takes. */
  private List<RelationId> culprits(
      Catalog catalog,
      RelationId source,
      Map<RelationId, ViewCost> costs,
      Set<RelationId> paced,
      boolean isSlow) {
    List<RelationId> costliest = costliest(catalog, source, costs, paced, isSlow);
    boolean isTheirOwnDoing =
        backlogs.lastsByItself(source)
            || nanosOf(costliest, costs)
                >= Math.max(PlacementLimits.REVIEW.toNanos(), nanosOf(building(catalog), costs));
    return costliest.stream()
        .filter(view -> isTheirOwnDoing || !PacedViews.isReplaced(view, catalog))
        .toList();
  }

  private static List<RelationId> building(Catalog catalog) {
    return catalog.builds().stream().flatMap(build -> build.adds().stream()).toList();
  }

  private List<RelationId> costliest(
      Catalog catalog,
      RelationId source,
      Map<RelationId, ViewCost> costs,
      Set<RelationId> paced,
      boolean isSlow) {
    boolean fallsBehind = backlogs.fallsBehind(source, isSlow);
    if (!fallsBehind && !backlogs.lasts(source)) {
      return List.of();
    }
    Function<RelationId, ViewCost> costOf = id -> costs.getOrDefault(id, ViewCost.NONE);
    List<RelationId> readers =
        catalog.inputs().readersOf(source).stream()
            .filter(view -> !paced.contains(view))
            .sorted(Comparator.comparingLong(view -> -costOf.apply(view).nanos()))
            .toList();
    List<RelationId> background =
        readers.stream()
            .filter(view -> catalog.hasPriority(view, ViewPriority.BACKGROUND))
            .filter(view -> matters(costOf.apply(view)))
            .toList();
    boolean grows = backlogs.grows(source);
    if ((grows || fallsBehind) && delayOthers(catalog, background, readers)) {
      return background;
    }
    for (int count = 1; count < readers.size(); count++) {
      ViewCost least = costOf.apply(readers.get(count - 1));
      long others =
          Math.max(
              Math.max(costOf.apply(readers.get(count)).nanos(), costOf.apply(source).nanos()),
              Math.max(STORING_NANOS_PER_ROW * least.rows(), unreportedNanos));
      boolean costsFarMore =
          least.nanos() >= Math.max(FAR_MORE * others, DEAR_NANOS_PER_ROW * least.rows());
      // A backlog that grows beside a backfill proves nothing against an ordinary view.
      boolean costsMore =
          costsFarMore
              || (backlogs.growsByItself(source) && fallsBehind && least.nanos() >= MORE * others);
      // In a backlog that all share, leaving a view behind must really free the others.
      if (matters(least)
          && ((costsFarMore && fallsBehind)
              || (costsMore && takeMost(readers.subList(0, count), costs, paced, MORE)))) {
        List<RelationId> costly =
            readers.stream().limit(count).filter(catalog::mayLeaveBehind).toList();
        if (delayOthers(catalog, costly, readers)) {
          return costly;
        }
      }
    }
    return List.of();
  }

  /**
   * Returns whether some views took seconds, and far more than all else in their epoch together.
   */
  private static boolean leaveNoDoubt(
      List<RelationId> views, Map<RelationId, ViewCost> costs, Set<RelationId> paced) {
    return tookSeconds(nanosOf(views, costs)) && takeMost(views, costs, paced, FAR_MORE);
  }

  /** Returns whether so much time in one epoch is worth a rollback. */
  public static boolean tookSeconds(long nanos) {
    return nanos >= PlacementLimits.REVIEW.toNanos();
  }

  /** Returns whether some views cost so many times as much as all other work that cannot wait. */
  private static boolean takeMost(
      List<RelationId> views, Map<RelationId, ViewCost> costs, Set<RelationId> paced, int times) {
    long own = nanosOf(views, costs);
    return own >= times * (nanosOf(costs.keySet(), costs) - nanosOf(paced, costs) - own);
  }

  private static long nanosOf(Collection<RelationId> ids, Map<RelationId, ViewCost> costs) {
    return ids.stream().mapToLong(id -> costs.getOrDefault(id, ViewCost.NONE).nanos()).sum();
  }

  private static boolean matters(ViewCost cost) {
    return cost.rows() > 0 && cost.nanos() >= MATTERING_NANOS;
  }

  private static boolean delayOthers(
      Catalog catalog, List<RelationId> views, List<RelationId> readers) {
    return !views.isEmpty()
        && readers.stream()
            .anyMatch(
                other -> views.stream().noneMatch(view -> catalog.inputs().needs(other, view)));
  }
}
