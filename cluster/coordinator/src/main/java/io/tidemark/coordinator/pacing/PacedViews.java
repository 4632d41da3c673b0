package io.tidemark.coordinator.pacing;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.ThrottledViews;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.plan.state.CatchUp;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochResult;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which views are {@linkplain CatchUp paced}, and what each does in an epoch. A view is
 * paced while it would otherwise hold others back, and for a minute longer. Workers look for stored
 * input only in paced views, so a view first stops storing, and is let go once such an epoch has
 * committed with nothing left. A new leader knows only those that the last commit shows behind.
 */
public final class PacedViews {
  private static final Logger LOG = LoggerFactory.getLogger(PacedViews.class);

  private static final int LEAST_ROWS = 16;
  private static final int MOST_ROWS = 4 * PlacementLimits.MOST_LANE_EVENTS;

  private final SortedMap<RelationId, Pace> paces = new TreeMap<>();

  /** By build, while it waits for nothing else: whether the operators that it keeps are level. */
  private final Map<RelationId, Boolean> switching = new HashMap<>();

  private static final class Pace {
    /** A window rewrites a partition once for all of a step, so small steps only add bursts. */
    final boolean sharesBursts;

    /** The most rows of an epoch, by the bursts that it has had. Its time may allow fewer. */
    int rows;

    long neededNanos;
    Stamp lastStoring = Stamp.ORIGIN;

    /** The most rows that a worker has lately given the view in one epoch. */
    long takenRows;

    boolean overloaded;

    /** Whether it stores nothing, so that it stays readable until its replacement is ready. */
    boolean isSpared;

    /** Whether it has been found too costly since its replacement began. */
    boolean isBlamed;

    /** The stored bytes when the present lap began, or 0 if none has. */
    long lapBytes;

    long lapNanos;
    boolean losesGround;

    Pace(Relation view, int rows) {
      this.rows = rows;
      sharesBursts = view instanceof Relation.View own && Rels.hasWindow(own.plan());
    }

    void limit(long wanted) {
      rows = Math.clamp(wanted, LEAST_ROWS, MOST_ROWS);
    }

    boolean mayStoreAfter(CommittedEpoch epoch) {
      return lastStoring.generation() >= epoch.stamp().generation()
          && lastStoring.epoch() > epoch.epoch();
    }
  }

  Set<RelationId> all() {
    return paces.keySet();
  }

  /** Returns the paced views, without those that are spared and so have to be judged anew. */
  public Set<RelationId> views() {
    return paces.entrySet().stream()
        .filter(pace -> !pace.getValue().isSpared)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** The input that was on its way may be what has failed, so it comes in small steps again. */
  public void generationStarted(CommittedEpoch latest) {
    switching.clear();
    in(WorkLeft.Behind.class, latest).stream()
        .flatMap(view -> Stream.ofNullable(paces.get(view)))
        .forEach(pace -> pace.limit(LEAST_ROWS));
  }

  /** Paces a view that takes too much time or memory. */
  public void addCostly(Relation view, long nowNanos) {
    add(view, MOST_ROWS, nowNanos).isBlamed = true;
  }

  /** Does the same, and begins with small steps. */
  public void addOfUnknownCost(Relation view, long nowNanos) {
    add(view, LEAST_ROWS, nowNanos).isBlamed = true;
  }

  private Pace add(Relation view, int firstRows, long nowNanos) {
    if (paces.putIfAbsent(view.id(), new Pace(view, firstRows)) == null) {
      LOG.info("Letting {} fall behind if it has to, so that other views stay fresh", view.name());
    }
    Pace pace = requireNonNull(paces.get(view.id()));
    pace.neededNanos = nowNanos;
    return pace;
  }

  /** Returns what the paced views do in the next epoch. */
  public List<CatchUp> plan(
      Stamp stamp,
      Catalog catalog,
      CommittedEpoch latest,
      ThrottledViews caution,
      Allocation allocation,
      long nowNanos) {
    Set<RelationId> blocked =
        caution.blocked().stream()
            .filter(RelationStatus::confined)
            .map(RelationStatus::view)
            .collect(Collectors.toSet());
    Set<RelationId> overloaded = in(WorkLeft.Overloaded.class, latest);
    // A held operator must get the deletions that can mend it.
    overloaded.removeAll(catalog.suspended().keySet());
    Set<RelationId> behind = in(WorkLeft.Behind.class, latest);
    Stream.of(
            behind.stream(), blocked.stream(), overloaded.stream().filter(catalog::mayLeaveBehind))
        .flatMap(Function.identity())
        .flatMap(view -> catalog.find(view).stream())
        .forEach(view -> add(view, LEAST_ROWS, nowNanos));
    caution.slowed().stream()
        .filter(view -> catalog.mayLeaveBehind(view) && readsOperators(view, catalog))
        .forEach(view -> addCostly(catalog.get(view), nowNanos));
    forgetOthers(catalog, latest, nowNanos);
    Set<RelationId> bursting = bursting(catalog, latest);

    List<CatchUp> all = new ArrayList<>();
    paces.forEach((view, pace) -> {
      Relation.View heir = heirOf(view, catalog);
      Build build = heir == null ? null : catalog.buildOf(heir.id()).orElseThrow();
      boolean switches =
          build != null && (build.mayBeWritten() || switching.getOrDefault(build.id(), false));
      boolean isReplaced = isReplaced(view, catalog);
      pace.isBlamed &= isReplaced;
      pace.isSpared =
          isReplaced
              && !pace.isBlamed
              && Stream.of(behind, overloaded, blocked).noneMatch(views -> views.contains(view));
      boolean mayFallBehind = catalog.mayLeaveBehind(view) && !pace.isSpared;
      boolean stores =
          !switches
              && nowNanos - pace.neededNanos <= ViewFailures.REMEMBERED_NANOS
              && (blocked.contains(view) || mayFallBehind);
      pace.lastStoring = stores ? stamp : pace.lastStoring;
      if (overloaded.contains(view) && !pace.overloaded && !pace.sharesBursts) {
        pace.limit(Math.min(pace.rows, pace.takenRows) / 2);
      }
      pace.overloaded = overloaded.contains(view);
      long paidRows =
          pace.sharesBursts && bursting.contains(view)
              ? MOST_ROWS
              : allocation.rows().getOrDefault(view, Long.MAX_VALUE);
      int rows = Math.clamp(paidRows, LEAST_ROWS, pace.rows);
      if (heir != null && build != null && switching.containsKey(build.id())) {
        all.add(new CatchUp(view, stores, rows, keptOperators(heir)));
      } else {
        // Fewer rows would not make a window cheaper, so it gives way by taking none.
        boolean givesWay =
            allocation.yields() && pace.sharesBursts && stores && latest.hasWorkLeft(view);
        boolean rests = pace.overloaded || givesWay || caution.halted().contains(view);
        all.add(new CatchUp(view, stores, rests ? 0 : rows, List.of()));
      }
    });
    all.sort(
        Comparator.comparing(each -> catalog.hasPriority(each.view(), ViewPriority.BACKGROUND)));
    return all;
  }

  /** Returns whether a view is being replaced, or lies under one that is. */
  static boolean isReplaced(RelationId view, Catalog catalog) {
    return catalog.builds().stream()
        .flatMap(build -> build.replaces().stream())
        .anyMatch(old -> catalog.inputs().needs(old, view));
  }

  /** Returns whether other relations' operators feed a view, and would be slowed along with it. */
  private static boolean readsOperators(RelationId view, Catalog catalog) {
    return ((Relation.View) catalog.get(view))
        .reads().stream()
            .map(catalog::get)
            .anyMatch(input -> input.needsBuild() || Upserts.feed(input));
  }

  private void forgetOthers(Catalog catalog, CommittedEpoch latest, long nowNanos) {
    switching.keySet().removeIf(build -> catalog.buildOf(build).isEmpty());
    paces.keySet().removeIf(view -> catalog.find(view).isEmpty());
    paces
        .values()
        .removeIf(pace ->
            nowNanos - pace.neededNanos > ViewFailures.REMEMBERED_NANOS
                && !pace.mayStoreAfter(latest));
  }

  /** Learns from an epoch that commits how many rows each view can take without a burst. */
  public void observe(Catalog catalog, List<EpochResult> results, CommittedEpoch epoch) {
    Set<RelationId> bursting = bursting(catalog, epoch);
    paces.forEach((view, pace) -> {
      long rows =
          results.stream()
              .mapToLong(result -> result.costs().getOrDefault(view, ViewCost.NONE).rows())
              .reduce(0, Math::max);
      pace.takenRows = rows == 0 ? pace.takenRows : rows;
      if (pace.sharesBursts || !bursting.contains(view)) {
        pace.limit(Math.max(pace.rows, rows + rows / 2));
      }
    });
  }

  private static Set<RelationId> bursting(Catalog catalog, CommittedEpoch epoch) {
    Set<RelationId> bursting = in(WorkLeft.Bursting.class, epoch);
    bursting.removeAll(catalog.suspended().keySet());
    return bursting;
  }

  /** Returns whether a view's stored input has grown in the last lap in which it took any. */
  public boolean losesGround(RelationId view, CommittedEpoch epoch, long nowNanos) {
    Pace pace = paces.get(view);
    if (pace == null) {
      return false;
    }
    long bytes = InputQuota.storedBytes(epoch).getOrDefault(view, 0L);
    boolean isDue = pace.lapBytes == 0 || nowNanos - pace.lapNanos >= PlacementLimits.LAP_NANOS;
    if (bytes == 0 || (isDue && !pace.overloaded)) {
      pace.losesGround = pace.lapBytes > 0 && bytes > pace.lapBytes;
      pace.lapBytes = bytes;
      pace.lapNanos = nowNanos;
    }
    return pace.losesGround;
  }

  /**
   * Returns whether a build may take over the operators that it keeps, from a committing epoch on.
   * Stored input has the form that the old version reads, so the old one has to work it off.
   *
   * @param isReady whether the build waits for nothing else
   */
  public boolean maySwitch(Catalog catalog, Build build, CommittedEpoch epoch, boolean isReady) {
    if (!isReady) {
      switching.remove(build.id());
      return false;
    }
    List<KeptState> kept =
        build.views(catalog).stream()
            .flatMap(view -> Stream.ofNullable(view.inheritance()))
            .toList();
    boolean isLevel =
        epoch.errors().stream()
            .filter(error -> error instanceof WorkLeft.Behind)
            .noneMatch(error -> kept.stream().anyMatch(state -> state.isDelayedBy(error)));
    switching.put(build.id(), isLevel);
    return isLevel
        && kept.stream()
            .flatMap(state -> Stream.ofNullable(paces.get(state.predecessor())))
            .noneMatch(pace -> pace.mayStoreAfter(epoch));
  }

  private static Relation.@Nullable View heirOf(RelationId view, Catalog catalog) {
    return catalog.builds().isEmpty()
        ? null
        : catalog.views().filter(next -> next.follows(view)).findAny().orElse(null);
  }

  private static List<Integer> keptOperators(Relation.View heir) {
    return requireNonNull(heir.inheritance()).kept().stream()
        .map(kept -> kept.earlierOperator() + 1)
        .toList();
  }

  private static Set<RelationId> in(Class<? extends WorkLeft> state, CommittedEpoch epoch) {
    return RelationStatus.all(state, epoch.errors())
        .map(RelationStatus::view)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
