package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.ClusterReport.Decision;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.EpochResult;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Sizes epochs by how long workers take over them. What does not fit waits in the source, so a
 * backlog is committed in small epochs and memory stays bounded. New views get the time that live
 * events leave, and none while those catch up.
 */
public final class EpochSizer {

  private static final int TRICKLE_EVENTS = 1;

  /** A disk takes its own worker's changes, and about twice as many as a replica. */
  private static final int REPLICAS = 3;

  /** An epoch that ends on the furthest cut that fits has at least this share of its budget. */
  private static final double LEAST_CUT_SHARE = 0.4;

  private static final double SHORTER = 0.7;
  private static final double LONGER = 1.1;
  private static final double LEAST_USEFUL_SHARE = 0.1;

  private final IngestTrend ingest = new IngestTrend();
  private final WorthwhileSize worthwhile = new WorthwhileSize();
  private final ViewFailures failures = new ViewFailures();
  private final PacedViews paced = new PacedViews();
  private final ReadingCapacity capacity = new ReadingCapacity();
  private final DiskPacing liveOnDisk = new DiskPacing();
  private final DiskPacing replaysOnDisk = new DiskPacing();
  private int eventsPerLane = 100_000;
  private int replayEvents = PlacementLimits.LEAST_LANE_EVENTS;
  private int loadShards = PlacementLimits.FIRST_BACKFILL_SHARDS;
  private long targetNanos = PlacementLimits.SEAL_NANOS;
  private boolean behind;
  private boolean deepBacklog;
  private boolean wasSlow;
  private int lastEvents;
  private boolean lanesAreBusy;

  /** When a heavy load last delayed views that have no part in it, if that was lately. */
  private OptionalLong bystandersNanos = OptionalLong.empty();

  /** The share of a longer epoch in which lanes can go on reading, before it has all its bytes. */
  private double usefulShare = 1;

  private OptionalLong sealedNanos = OptionalLong.empty();

  /** Sources slow down as memory or disks run short, but epochs go on: only commits free either. */
  public int eventsPerLane(Strain worst, List<EpochPlan.Feed> feeds) {
    int wanted =
        worst.freeDiskShare() == 0
            ? 0
            : Math.max(TRICKLE_EVENTS, (int) (eventsPerLane * share(worst)));
    return liveOnDisk.limit(wanted, sources(feeds, EpochPlan.Feed::reading), worst);
  }

  /** Returns the {@linkplain EpochPlan.Feed#reservedEvents reserve} of a bystander's source. */
  public static int reservedEvents(Strain worst) {
    return worst.memoryPressure() < 1 && worst.freeDiskShare() > PlacementLimits.SHORT_DISK_SHARE
        ? PlacementLimits.LEAST_LANE_EVENTS
        : 0;
  }

  /**
   * Notes that a further source is read from now on. What its events cost is not known, and a
   * budget that has grown on others' could make those stale for seconds.
   */
  public void sourceJoined() {
    if (lastEvents > 0) {
      eventsPerLane = Math.min(eventsPerLane, 2 * (lastEvents + PlacementLimits.LEAST_LANE_EVENTS));
    }
  }

  /** Returns how long an epoch's stages should take. Its events are sized for the same time. */
  public long deadlineNanos() {
    return targetNanos;
  }

  /**
   * Takes note of whether some views have no part in the heaviest load. Epochs then stay short for
   * a while, which costs a backlog some speed and keeps those fresh.
   *
   * @param busy the share of their time that the busiest worker's lanes work
   */
  public void bystanders(boolean exist, double busy, long nowNanos) {
    lanesAreBusy = busy >= PlacementLimits.ROOMY;
    if (exist) {
      bystandersNanos = OptionalLong.of(nowNanos);
    } else if (nowNanos - bystandersNanos.orElse(nowNanos) >= PlacementLimits.LONGEST_YIELD_NANOS) {
      bystandersNanos = OptionalLong.empty();
    }
  }

  /** Takes note of the lag of an epoch that commits. */
  public void trailing(long millis, Timings timings, long nowNanos) {

    behind = timings.isBehind(millis) && bystandersNanos.isEmpty();
    deepBacklog = timings.isFarBehind(millis) && bystandersNanos.isEmpty();
    if (ingest.isLevel() && timings.isBehind(millis)) {
      replayEvents = withinLimits(replayEvents / 2);
    }
    ingest.trailing(timings.isBehind(millis) ? millis : 0, nowNanos);
    paced.noteRoom(ingest.isLevel() && !lanesAreBusy);
    paced.noteCatchingUp(yields());
  }

  /**
   * Returns how long an epoch is at least. Behind, its fixed cost matters more than its delay. But
   * an epoch that is full takes in nothing more, so keeping it open would lower the rate just when
   * a higher one is needed.
   */
  Duration leastLength(Timings timings) {
    Duration least =
        behind && timings.epoch().compareTo(PlacementLimits.BEHIND_EPOCH) < 0
            ? PlacementLimits.BEHIND_EPOCH
            : timings.epoch();
    long nanos = (long) (least.toNanos() * (deepBacklog ? 2 : 1) * usefulShare);
    return Duration.ofNanos(Math.max(nanos, timings.epoch().toNanos()));
  }

  /**
   * Returns whether an epoch of this age that has its ends may close, so that it waits in the
   * workers' queues. That would delay views without a part in the backlog.
   */
  public boolean mayHurry(long ageNanos, Timings timings) {
    return bystandersNanos.isEmpty() && ageNanos >= LEAST_CUT_SHARE * timings.epoch().toNanos();
  }

  public List<Decision> decisions(Strain worst) {
    return List.of(
        new Decision("events_per_lane", null, eventsPerLane(worst, List.of())),
        new Decision("backfill_events_per_lane", null, replayBudget(worst, Set.of())),
        new Decision("backfill_shards", null, shardsPerLoad()));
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

  /** Returns whether all work that can wait should. */
  public boolean yields() {
    return ingest.isCatchingUp();
  }

  /** Returns how many shards of stored tables a new view loads in one epoch. */
  public int shardsPerLoad() {
    return yields() ? 0 : loadShards;
  }

  /** Returns the {@linkplain EpochPlan.Replay#budget budget} of each replay while there is room. */
  int replayBudget() {
    return yields() ? 0 : replayEvents;
  }

  /** Returns the budget of each replay, which shrinks in the same way. */
  public int replayBudget(Strain worst, Set<RelationId> sources) {
    return replaysOnDisk.limit((int) (replayBudget() * share(worst)), sources, worst);
  }

  /** Learns from an epoch that all members have just sealed, and returns how long its work took. */
  public long observe(
      long closedNanos,
      long nowNanos,
      List<EpochResult> results,
      EpochPlan plan,
      Duration overhead) {
    lastEvents = results.stream().mapToInt(EpochResult::mostEvents).max().orElse(0);
    observeBytes(results, lastEvents, plan);
    int mostEvents = usedBudget(lastEvents, results, plan);
    boolean full = results.stream().anyMatch(EpochResult::outOfRoom);
    usefulShare = Math.clamp(usefulShare * (full ? SHORTER : LONGER), LEAST_USEFUL_SHARE, 1);
    targetNanos =
        overhead.toNanos()
            + (deepBacklog ? PlacementLimits.DEEP_SEAL_NANOS : PlacementLimits.SEAL_NANOS);
    sizeBackfills(nowNanos - closedNanos, plan, overhead);
    // The wait behind an earlier epoch says nothing about this one's size.
    long workNanos = Math.min(nowNanos - closedNanos, nowNanos - sealedNanos.orElse(closedNanos));
    sealedNanos = OptionalLong.of(nowNanos);
    long aimNanos = eventsAimNanos(overhead);
    // With idle lanes an epoch waits for disks or the network, which smaller ones do not cure.
    if (bystandersNanos.isPresent() && lanesAreBusy) {
      eventsPerLane =
          withinLimits(
              fit(
                  eventsPerLane,
                  mostEvents,
                  1.5,
                  nowNanos - closedNanos - overhead.toNanos(),
                  PlacementLimits.BACKFILL_SEAL_NANOS));
    } else if (workNanos > aimNanos) {
      // One stall of a node must not take the budget far below what the epochs around it read.
      int cut = Math.max(mostEvents * 3 / 4, wasSlow ? 0 : eventsPerLane / 2);
      eventsPerLane =
          mostEvents == 0
              ? eventsPerLane
              : Math.clamp(cut, PlacementLimits.LEAST_LANE_EVENTS, eventsPerLane);
    } else if (mostEvents >= eventsPerLane * 3 / 4 && workNanos < aimNanos * 3 / 4) {
      eventsPerLane =
          Math.min(
              PlacementLimits.MOST_LANE_EVENTS,
              workNanos < aimNanos / 3 ? eventsPerLane * 3 : eventsPerLane * 3 / 2);
    }
    wasSlow = workNanos > aimNanos;
    worthwhile.observe(mostEvents, workNanos, aimNanos, ingest, bystandersNanos.isPresent());
    eventsPerLane = Math.max(eventsPerLane, worthwhile.leastEvents());
    return workNanos;
  }

  /** An epoch that stops at a cut cannot fill its budget, but would be larger with a larger one. */
  private static int usedBudget(int mostEvents, List<EpochResult> results, EpochPlan plan) {
    return plan.isCatchingUp() && results.stream().allMatch(result -> result.effort().share() < 1)
        ? Math.max(mostEvents, (int) Math.min(plan.eventBudget(), mostEvents / LEAST_CUT_SHARE))
        : mostEvents;
  }

  private long eventsAimNanos(Duration overhead) {
    return bystandersNanos.isPresent()
        ? overhead.toNanos() + PlacementLimits.BACKFILL_SEAL_NANOS
        : targetNanos;
  }

  /**
   * Returns how long paced views may make an epoch's work, without its overhead. Up to that the
   * budget of events still grows, so those views take only what events leave.
   */
  public long pacedAimNanos(long tookNanos, Duration overhead) {
    long aimNanos = (eventsAimNanos(overhead) - overhead.toNanos()) * 3 / 4;
    return yields() ? Math.min(tookNanos / 2, aimNanos) : aimNanos;
  }

  /**
   * Returns how long an epoch stays open at most. Epochs whose work takes longer queue up. Paced
   * views lengthen that work on purpose, which must not make the others wait for several epochs.
   */
  public long longestNanos(Timings timings) {
    return Math.max(timings.longestEpoch().toNanos(), paced.views().isEmpty() ? 0 : targetNanos);
  }

  private void sizeBackfills(long tookNanos, EpochPlan plan, Duration overhead) {
    if (plan.loads().isEmpty()) {
      replayEvents = PlacementLimits.LEAST_LANE_EVENTS;
      loadShards = PlacementLimits.FIRST_BACKFILL_SHARDS;
      return;
    }
    replayEvents =
        withinLimits(
            fit(
                replayEvents,
                plan.replayBudget(),
                3,
                tookNanos - overhead.toNanos(),
                PlacementLimits.BACKFILL_SEAL_NANOS));
    int loaded = plan.loads().stream().mapToInt(load -> load.to() - load.from()).max().orElse(0);
    // Under overload every epoch is as long as a backlog's may be, with or without a load.
    long aimNanos = (ingest.isOverloaded() ? 2 : 1) * targetNanos * 3 / 4;
    loadShards =
        Math.clamp(
            fit(loadShards, Math.min(loadShards, loaded), 4, tookNanos, aimNanos),
            1,
            Integer.MAX_VALUE);
  }

  /**
   * Returns the next budget for work that must leave others fresh, so the wait behind earlier
   * epochs counts. It goes by what the epoch has used, or each one in flight would repeat the same
   * step.
   */
  static long fit(int budget, long used, double mostGrowth, long tookNanos, long aimNanos) {
    long fitting = (long) ((double) used * aimNanos / Math.max(1, tookNanos));
    return fitting < used
        ? Math.min(budget, fitting)
        : Math.max(budget, Math.min(fitting, (long) (used * mostGrowth)));
  }

  private static int withinLimits(long events) {
    return Math.clamp(events, PlacementLimits.LEAST_LANE_EVENTS, PlacementLimits.MOST_LANE_EVENTS);
  }

  private void observeBytes(List<EpochResult> results, int mostEvents, EpochPlan plan) {
    LongSummaryStatistics changed =
        results.stream().mapToLong(EpochResult::changedBytes).summaryStatistics();
    long bytes = Math.min(changed.getSum(), REPLICAS * changed.getMax());
    liveOnDisk.observe(sources(plan.feeds(), EpochPlan.Feed::reading), mostEvents, bytes);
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
