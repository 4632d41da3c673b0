package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.pacing.Measures.Claim;
import io.tidemark.coordinator.pacing.Measures.Kind;
import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ViewPriority;
import io.tidemark.protocol.ClusterReport.Decision;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Gathers what a leader has measured, has {@link Allocation} divide each epoch by that, and keeps
 * the result within the bounds on memory and disk. It outlives generations, so that a recovery goes
 * at full speed from its first epoch.
 */
public final class Steering {
  private static final int TRICKLE_EVENTS = 1;

  /** A disk takes its own worker's changes, and about twice as many as a replica. */
  private static final int REPLICAS = 3;

  private final Prices prices = new Prices();
  private final IngestTrend ingest = new IngestTrend();
  private final ViewFailures failures = new ViewFailures();
  private final PacedViews paced = new PacedViews();
  private final ReadingCapacity capacity = new ReadingCapacity();
  private final HeapPacing inHeap = new HeapPacing();
  private final DiskPacing liveOnDisk = new DiskPacing();
  private final DiskPacing replaysOnDisk = new DiskPacing();
  private long lagMillis;

  /** The sources of views that a heavy load has lately delayed, and when it last did. */
  private Set<RelationId> bystanders = Set.of();

  private long bystandersNanos;
  private Set<RelationId> inStepWithHeaviest = Set.of();

  private OptionalLong sealedNanos = OptionalLong.empty();
  private List<EpochPlan.Feed> sealedFeeds = List.of();

  /** Returns how the next epoch is to be spent. */
  public Allocation allocate(Catalog catalog, CommittedEpoch latest, Timings timings) {
    List<Claim> claims = new ArrayList<>();
    for (RelationId view : paced.all()) {
      claims.add(
          new Claim(
              view,
              Kind.VIEW,
              catalog.hasPriority(view, ViewPriority.BACKGROUND) ? 0.5 : 1,
              latest.hasWorkLeft(view) ? Double.POSITIVE_INFINITY : prices.nanosOf(view),
              prices.ofView(view)));
    }
    for (Build build : catalog.builds()) {
      claims.add(
          new Claim(
              build.id(),
              kindOf(build, catalog),
              1,
              Double.POSITIVE_INFINITY,
              prices.ofBuild(build.id())));
    }
    return Allocation.of(
        new Measures(
            timings,
            lagMillis,
            yields(),
            !inStepWithHeaviest.containsAll(bystanders),
            prices.lanes(),
            prices.times(),
            prices.events(),
            prices.elapsed(),
            prices.shards(),
            claims));
  }

  /** Sources slow down as memory or disks run short, but epochs go on: only commits free either. */
  public int eventsPerLane(Allocation allocation, Strain worst, List<EpochPlan.Feed> feeds) {
    int wanted =
        worst.freeDiskShare() == 0
            ? 0
            : Math.max(TRICKLE_EVENTS, (int) (allocation.laneEvents() * share(worst)));
    return liveOnDisk.limit(
        inHeap.limit(wanted, feeds), sources(feeds, EpochPlan.Feed::reading), worst);
  }

  /** Returns the {@linkplain EpochPlan.Feed#reservedEvents reserve} of a bystander's source. */
  public static int reservedEvents(Strain worst) {
    return worst.memoryPressure() < 1 && worst.freeDiskShare() > PlacementLimits.SHORT_DISK_SHARE
        ? PlacementLimits.LEAST_LANE_EVENTS
        : 0;
  }

  /** Gives a replay of a source its build's budget, which shrinks in the same way. */
  public EpochPlan.Replay limit(
      EpochPlan.Replay replay,
      RelationId source,
      Catalog catalog,
      Allocation allocation,
      Strain worst) {
    RelationId build = catalog.buildOf(replay.view()).orElseThrow().id();
    int events = (int) (allocation.rows().getOrDefault(build, 0L) * share(worst));
    return replay.limitedTo(
        replaysOnDisk.limit(events, Set.of(source), worst), allocation.outpacing().contains(build));
  }

  /** A window rewrites a partition once for all of a step, so small steps only add to its cost. */
  private Kind kindOf(Build build, Catalog catalog) {
    Price cpu = prices.cpuOfBuild(build.id());
    return (cpu.isKnown() && cpu.nanosPerRow() < CostlyViews.DEAR_NANOS_PER_ROW)
            || build.views(catalog).stream().anyMatch(view -> Rels.hasWindow(view.plan()))
        ? Kind.CHEAP_BUILD
        : Kind.DEAR_BUILD;
  }

  /** Notes that a further source is read from now on, or that the views have changed. */
  public void workChanged() {
    prices.doubtEvents();
  }

  /** Notes that a costly view is paced from now on. */
  public void relieved() {
    prices.forgetEvents();
  }

  /**
   * Takes note of the {@linkplain SourceBacklogs#bystanders bystanders}. They count for a while.
   */
  public void bystanders(Set<RelationId> sources, long nowNanos) {
    if (!sources.isEmpty() || nowNanos - bystandersNanos >= PlacementLimits.LONGEST_YIELD_NANOS) {
      bystanders = sources;
      bystandersNanos = nowNanos;
    }
  }

  /** Notes which sources wait for the heaviest backlog. Short epochs would only delay those. */
  public void inStepWithHeaviest(Set<RelationId> sources) {
    inStepWithHeaviest = sources;
  }

  /** Learns from an epoch that all members have just sealed, and returns how long its work took. */
  public long sealed(
      EpochPlan plan,
      Catalog catalog,
      CommittedEpoch latest,
      List<EpochResult> results,
      long closedNanos,
      long nowNanos) {
    // The wait behind an earlier epoch says nothing about this one.
    long workNanos = Math.min(nowNanos - closedNanos, nowNanos - sealedNanos.orElse(closedNanos));
    sealedNanos = OptionalLong.of(nowNanos);
    prices.sealed(plan, catalog, latest, paced.views(), results, workNanos);
    observeBytes(results, plan);
    inHeap.observe(plan.feeds(), results);
    sealedFeeds = plan.feeds();
    return workNanos;
  }

  /** Learns from an epoch that commits this long after its closing barrier, with this lag. */
  public void committed(long tookNanos, long lagMillis, Timings timings, long nowNanos) {
    this.lagMillis = lagMillis;
    prices.committed(tookNanos);
    ingest.trailing(timings.isBehind(lagMillis) ? lagMillis : 0, nowNanos);
  }

  public List<Decision> decisions(
      Catalog catalog, CommittedEpoch latest, Timings timings, Strain worst) {
    Allocation next = allocate(catalog, latest, timings);
    long replayed =
        catalog.builds().stream()
            .mapToLong(build -> next.rows().getOrDefault(build.id(), 0L))
            .max()
            .orElse(0);
    return List.of(
        new Decision("events_per_lane", null, eventsPerLane(next, worst, sealedFeeds)),
        new Decision("event_nanos", null, Math.round(prices.events().nanosPerRow())),
        new Decision("fixed_millis", null, Math.round(prices.times().fixedNanos() / 1e6)),
        new Decision("epoch_millis", null, next.length().toMillis()),
        new Decision("backfill_events_per_lane", null, (int) (replayed * share(worst))),
        new Decision("backfill_shards", null, next.loadShards()));
  }

  /** Returns which views take their input in smaller steps than an epoch. */
  public ViewFailures failures() {
    return failures;
  }

  public ReadingCapacity capacity() {
    return capacity;
  }

  public PacedViews paced() {
    return paced;
  }

  /** Returns whether any source is behind, whatever its priority. */
  public boolean isBehind(Timings timings) {
    return timings.isBehind(lagMillis);
  }

  /** Returns whether all work that can wait should. */
  public boolean yields() {
    return ingest.isCatchingUp();
  }

  private void observeBytes(List<EpochResult> results, EpochPlan plan) {
    LongSummaryStatistics changed =
        results.stream().mapToLong(EpochResult::changedBytes).summaryStatistics();
    long bytes = Math.min(changed.getSum(), REPLICAS * changed.getMax());
    liveOnDisk.observe(
        sources(plan.feeds(), EpochPlan.Feed::reading),
        results.stream().mapToInt(EpochResult::mostEvents).max().orElse(0),
        bytes);
    replaysOnDisk.observe(
        sources(plan.feeds(), feed -> !feed.replays().isEmpty()), plan.replayBudget(), bytes);
  }

  private static Set<RelationId> sources(
      List<EpochPlan.Feed> feeds, Predicate<EpochPlan.Feed> which) {
    return feeds.stream().filter(which).map(EpochPlan.Feed::source).collect(Collectors.toSet());
  }

  private static double share(Strain worst) {
    double room =
        Math.clamp(
            Math.min(
                1 - worst.memoryPressure(),
                worst.freeDiskShare() / PlacementLimits.SHORT_DISK_SHARE),
            0,
            1);
    return room * room;
  }
}
