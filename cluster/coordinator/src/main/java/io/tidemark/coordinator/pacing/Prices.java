package io.tidemark.coordinator.pacing;

import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.ViewCost;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.types.RelationId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/**
 * Measures what each kind of work costs, and decides nothing. A worker's busiest lane tells how
 * long an epoch's rows took, and the views' CPU times tell whose rows those were. Each kind is
 * charged the most that it took on any worker that was not held up.
 */
final class Prices {
  /** A new leader takes over a load that it has not measured, and must not begin with a trickle. */
  private static final Price GUESS = Price.UNKNOWN.after(100_000, Allocation.AIM_NANOS);

  /** Among many workers some are always held up, and fewer rows would not help those. */
  private static final int HELD_UP_ONE_IN = 8;

  /** Such a worker is charged at most so many times its CPU time, which a hot key does raise. */
  private static final int MOST_PER_CPU = 2;

  private final Queue<Sealed> sealed = new ArrayDeque<>();
  private final Queue<Long> commitNanos = new ArrayDeque<>();
  private Price events = GUESS;
  private Price lastEvents = GUESS;
  private Price elapsed = GUESS;
  private Price shards = Price.UNKNOWN;
  private int lanes = 1;
  private Map<RelationId, Price> views = Map.of();
  private Map<RelationId, Price> builds = Map.of();

  /** By build, the CPU time of all workers for an event. A busy machine does not raise it. */
  private Map<RelationId, Price> buildsCpu = Map.of();

  private record Sealed(
      double workNanos, double busyNanos, double share, Use events, Map<RelationId, Use> views) {}

  /** What one kind of work has taken in one epoch. */
  private record Use(double rows, double nanos) {
    static final Use NONE = new Use(0, 0);

    Use max(Use other) {
      return new Use(Math.max(rows, other.rows), Math.max(nanos, other.nanos));
    }

    Use plus(Use other) {
      return new Use(rows + other.rows, nanos + other.nanos);
    }

    Price after(Price price) {
      return price.after(rows, nanos);
    }
  }

  /** Learns from an epoch that all members have sealed, after this much work. */
  void sealed(
      EpochPlan plan,
      Catalog catalog,
      CommittedEpoch latest,
      Set<RelationId> paced,
      List<EpochResult> results,
      long workNanos) {
    Bill bill = new Bill(plan, catalog, latest, paced);
    double usualNanos = usualNanos(results);
    results.forEach(result -> bill.add(result, usualNanos));
    keep(sealed, new Sealed(workNanos, bill.busyNanos, bill.share, bill.events, bill.views));
    lanes = results.stream().mapToInt(result -> result.effort().lanes()).reduce(1, Math::max);
    events =
        bill.events.after(
            events.equals(GUESS) && bill.events.nanos > Allocation.AIM_NANOS
                ? Price.UNKNOWN
                : events);
    lastEvents = bill.events.rows > 0 ? bill.events.after(Price.UNKNOWN) : lastEvents;
    elapsed = elapsed.after(bill.events.rows, (double) workNanos);
    views = after(views, bill.views);
    builds = after(builds, bill.builds);
    buildsCpu = after(buildsCpu, bill.buildsCpu);
    shards =
        plan.loads().isEmpty()
            ? Price.UNKNOWN
            : shards.after(
                plan.loads().stream()
                    .mapToInt(load -> load.to() - load.from())
                    .reduce(0, Math::max),
                bill.builds.values().stream().mapToDouble(Use::nanos).sum());
  }

  /** Returns how long the busiest lane has taken, apart from those that were perhaps held up. */
  private static double usualNanos(List<EpochResult> results) {
    double[] sorted = results.stream().mapToDouble(Prices::busyNanos).sorted().toArray();
    return sorted[sorted.length - 1 - sorted.length / HELD_UP_ONE_IN];
  }

  private static double busyNanos(EpochResult result) {
    return result.times().laneReadingNanos() + result.times().laneStagesNanos();
  }

  private static <T> void keep(Queue<T> recent, T next) {
    recent.add(next);
    if (recent.size() > Price.EPOCHS) {
      recent.remove();
    }
  }

  private static Map<RelationId, Price> after(
      Map<RelationId, Price> prices, Map<RelationId, Use> uses) {
    Map<RelationId, Price> next = new HashMap<>();
    uses.forEach((id, use) -> next.put(id, use.after(prices.getOrDefault(id, Price.UNKNOWN))));
    return next;
  }

  /** Learns from an epoch that was committed this long after its closing barrier. */
  void committed(long tookNanos) {
    keep(commitNanos, tookNanos);
  }

  /** Keeps only what the last events have cost, since the next may meet other views. */
  void doubtEvents() {
    events = lastEvents;
  }

  /** Starts afresh, since most of what events have cost is no longer charged to them. */
  void forgetEvents() {
    events = GUESS;
    elapsed = GUESS;
  }

  Measures.Times times() {
    double share = mean(Sealed::share);
    double eventsNanos = mean(epoch -> epoch.events.nanos);
    return new Measures.Times(
        mean(Sealed::workNanos),
        mean(epoch -> Math.max(0, epoch.workNanos - epoch.busyNanos)),
        eventsNanos,
        share == 0 ? Double.POSITIVE_INFINITY : eventsNanos / share,
        commitNanos.stream().mapToLong(Long::longValue).average().orElse(0));
  }

  /** Returns what a view has lately taken of an epoch. */
  double nanosOf(RelationId view) {
    return mean(epoch -> epoch.views.getOrDefault(view, Use.NONE).nanos);
  }

  private double mean(ToDoubleFunction<Sealed> figure) {
    return sealed.stream().mapToDouble(figure).average().orElse(0);
  }

  int lanes() {
    return lanes;
  }

  Price events() {
    return events;
  }

  Price elapsed() {
    return elapsed;
  }

  Price shards() {
    return shards;
  }

  Price ofView(RelationId view) {
    return views.getOrDefault(view, Price.UNKNOWN);
  }

  Price ofBuild(RelationId build) {
    return builds.getOrDefault(build, Price.UNKNOWN);
  }

  Price cpuOfBuild(RelationId build) {
    return buildsCpu.getOrDefault(build, Price.UNKNOWN);
  }

  /** Divides one epoch's time among the kinds of work. */
  private static final class Bill {
    final Catalog catalog;
    final CommittedEpoch latest;
    final Set<RelationId> paced;
    final Map<RelationId, Boolean> storing;

    /** By build, the budgets of its replays. Those that read at all mostly use them up. */
    final Map<RelationId, Double> budgets = new HashMap<>();

    /** By build, the largest of them. */
    final Map<RelationId, Double> largestBudgets = new HashMap<>();

    final Map<RelationId, RelationId> buildsByView = new HashMap<>();
    final Map<RelationId, Use> views = new HashMap<>();
    final Map<RelationId, Use> builds = new HashMap<>();
    final Map<RelationId, Use> buildsCpu = new HashMap<>();
    final boolean loads;
    Use events = Use.NONE;
    double busyNanos;
    double share;

    Bill(EpochPlan plan, Catalog catalog, CommittedEpoch latest, Set<RelationId> paced) {
      this.paced = paced;
      this.catalog = catalog;
      this.latest = latest;
      storing = plan.caution().storing();
      loads = plan.loads().stream().anyMatch(load -> load.to() > load.from());
      for (Build build : catalog.builds()) {
        build.adds().forEach(view -> buildsByView.put(view, build.id()));
        builds.put(build.id(), Use.NONE);
        buildsCpu.put(build.id(), Use.NONE);
      }
      storing.keySet().forEach(view -> views.put(view, Use.NONE));
      for (EpochPlan.Feed feed : plan.feeds()) {
        for (EpochPlan.Replay replay : feed.distinctReplays()) {
          RelationId build = buildsByView.getOrDefault(replay.view(), replay.view());
          budgets.merge(build, (double) replay.budget(), Double::sum);
          largestBudgets.merge(build, (double) replay.budget(), Math::max);
        }
      }
    }

    void add(EpochResult result, double usualNanos) {
      ReadingEffort effort = result.effort();
      int lanes = Math.max(1, effort.lanes());
      double replayedShare =
          (double) effort.replayed() / Math.max(1, effort.replayed() + effort.events());

      // First in the CPU time of one lane.
      double whole = (double) result.costNanos() / lanes;
      double apart = 0;
      double decoding = 0;
      Map<RelationId, Use> ownViews = new HashMap<>();
      Map<RelationId, Double> ownBuilds = new HashMap<>();
      for (Map.Entry<RelationId, ViewCost> entry : result.costs().entrySet()) {
        RelationId id = entry.getKey();
        ViewCost cost = entry.getValue();
        double even = (double) cost.nanos() / lanes;
        double nanos = storing.containsKey(id) ? cost.serialNanos() : even;
        whole += nanos - even;
        ownViews.put(id, new Use(cost.rows(), nanos));
        RelationId build = buildsByView.get(id);
        if (catalog.find(id).orElse(null) instanceof Relation.Source) {
          decoding += nanos * replayedShare;
        } else if (build != null && !storing.containsKey(id) && (loads || replayedShare > 0)) {
          ownBuilds.merge(build, nanos, Double::sum);
          apart += nanos;
        } else if (!followsEvents(id)) {
          apart += nanos;
        }
      }

      // Sealing, sending and the waits for a CPU are charged in proportion.
      double busy = Math.min(busyNanos(result), Math.max(usualNanos, MOST_PER_CPU * whole));
      double scale = whole == 0 ? 0 : busy / whole;
      busyNanos = Math.max(busyNanos, busy);
      share = Math.max(share, effort.share());
      events =
          events.max(
              new Use(
                  (double) effort.events() / lanes,
                  Math.max(0, busy - scale * (apart + decoding))));
      ownViews.forEach(
          (id, use) -> views.merge(id, new Use(use.rows, scale * use.nanos), Use::max));
      double allBudgets = budgets.values().stream().reduce(0.0, Double::sum);
      for (RelationId build : List.copyOf(builds.keySet())) {
        double part = budgets.getOrDefault(build, 0.0) / Math.max(1, allBudgets);
        double largest = largestBudgets.getOrDefault(build, 0.0) / Math.max(1, allBudgets);
        double nanos = ownBuilds.getOrDefault(build, 0.0);
        builds.merge(
            build,
            new Use(largest * effort.replayed() / lanes, scale * (nanos + part * decoding)),
            Use::max);
        buildsCpu.merge(build, new Use(part * effort.replayed(), nanos * lanes), Use::plus);
      }
    }

    /** Returns whether a view would have taken less time if the epoch had had fewer events. */
    private boolean followsEvents(RelationId view) {
      return !storing.getOrDefault(view, paced.contains(view))
          && !latest.hasWorkLeft(view)
          && catalog.inputs().rootsOf(view).stream()
              .anyMatch(root -> catalog.get(root) instanceof Relation.Source);
    }
  }
}
