package io.tidemark.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToCoordinator.Holding;
import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.protocol.ToCoordinator.Work;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.HeldTime;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a coordinator last heard from each worker. None of it is durable. */
public final class WorkerHeartbeats {
  /** A coordinator or gateway that has been silent for this long is treated as failed. */
  public static final Duration SILENCE = Duration.ofSeconds(1);

  private final Clock clock;
  private final Network network;
  private final DiskHogs diskHogs;
  private final SilenceBudget silenceBudget = new SilenceBudget();
  private final Map<NodeId, Heard> heard = new HashMap<>();
  private final SortedSet<NodeId> known = new TreeSet<>();

  /** The last status of each faulty worker before its present fault. */
  private final Map<NodeId, Heard> beforeFault = new HashMap<>();

  /** The epoch that was open when each restarted worker was first heard. */
  private final Map<NodeId, Stamp> openAtRestart = new HashMap<>();

  /** When each worker was last heard after a long silence, of its own or of this coordinator's. */
  private final Map<NodeId, Long> wokenNanos = new HashMap<>();

  private long excusedNanos;
  private @Nullable NodeId sequencer;

  /** The newest epoch in which some worker does not rest. */
  private Stamp busy = Stamp.ORIGIN;

  private Timings timings = Timings.DIRECT;

  private record Heard(
      WorkerStatus status, boolean direct, long atNanos, long lenientUntilNanos, long firstNanos) {}

  public WorkerHeartbeats(Clock clock, Network network) {
    this.clock = clock;
    this.network = network;
    diskHogs = new DiskHogs(clock);
    excusedNanos = clock.nanos();
  }

  /** Names the relations for which no source waits, since they give way if a disk stays short. */
  public void exemptFromHogs(Set<RelationId> relations) {
    diskHogs.exempt(relations);
  }

  /** Returns the relations that are about to fill the disk of a worker that is up. */
  public Set<RelationId> diskHogs() {
    return diskHogs.on(this::isUp);
  }

  /** See {@link DiskHogs#largestInTheWay}. */
  public Optional<RelationId> largestOnAShortDisk(Map<RelationId, SinkBacklog> backlogs) {
    return diskHogs.largestInTheWay(backlogs, this::hasShortDisk);
  }

  /** See {@link DiskHogs#pinsAreInTheWay}. */
  public boolean pinsFillAShortDisk(Catalog catalog) {
    return diskHogs.pinsAreInTheWay(
        id ->
            catalog.find(id).isEmpty()
                && catalog.earlierVersions().values().stream().noneMatch(ids -> ids.contains(id)),
        this::hasShortDisk);
  }

  /**
   * A worker that comes back, perhaps with more space, is heard before it reports on its storage.
   */
  private boolean hasShortDisk(NodeId worker) {
    return isUp(worker) && status(worker).strain().freeDiskShare() < DiskHogs.WATCHED_SHARE;
  }

  public void accept(NodeId worker, ToCoordinator.StorageStatus status) {
    Heard last = heard.get(worker);
    if (last != null) {
      diskHogs.accept(worker, status, last.status.strain());
    }
  }

  /** Follows the cluster's size. */
  public void setTimings(Timings timings) {
    this.timings = timings;
  }

  /**
   * Takes a status unless a later one overtook it.
   *
   * @param direct whether it came without a relay
   */
  public void accept(NodeId node, WorkerStatus status, boolean direct) {
    Heard last = heard.get(node);
    long now = clock.nanos();
    if (last != null && isInService(last.status) && status.fault() != null) {
      beforeFault.put(node, last);
    } else if (last != null && !Objects.equals(last.status.fault(), status.fault())) {
      beforeFault.remove(node);
    }
    sequencer = status.work().writesWaiting() ? node : sequencer;
    Work work = status.work();
    boolean later =
        work.generation() == busy.generation()
            ? work.opened() > busy.epoch()
            : work.generation() > busy.generation();
    busy = later && !work.resting() ? new Stamp(work.generation(), work.opened()) : busy;
    if (last == null || last.status.incarnation() != status.incarnation()) {
      heard.put(node, new Heard(status, direct, now, now, now));
      silenceBudget.forget(node::equals);
      wokenNanos.remove(node);
      if (last != null) {
        openAtRestart.put(node, busy);
      }
      known.add(node);
    } else if (last.status.sequence() < status.sequence()) {
      long silentNanos = now - last.atNanos;
      silenceBudget.heard(node, silentNanos, timings);
      if (silentNanos >= timings.silence().toNanos()) {
        wokenNanos.put(node, now);
      }
      boolean wasOnlyLate =
          silentNanos >= timings.silence().toNanos()
              && silentNanos < PlacementLimits.FALSE_ALARM_NANOS;
      heard.put(
          node,
          new Heard(
              status,
              direct,
              now,
              wasOnlyLate ? now + PlacementLimits.LENIENT_FOR_NANOS : last.lenientUntilNanos,
              last.firstNanos));
    }
  }

  /** Does not count a stretch in which this coordinator stood still against anyone. */
  public void excuse(long nanos) {
    excusedNanos = nanos >= timings.silence().toNanos() ? clock.nanos() : excusedNanos;
    heard.replaceAll((_, last) ->
        new Heard(
            last.status,
            last.direct,
            Math.min(clock.nanos(), last.atNanos + nanos),
            last.lenientUntilNanos,
            last.firstNanos));
  }

  public void forget(Predicate<NodeId> gone) {
    known.removeIf(gone);
    silenceBudget.forget(gone);
    heard.keySet().retainAll(known);
    beforeFault.keySet().retainAll(known);
    wokenNanos.keySet().retainAll(known);
  }

  /** Gives a worker that has turned out to be slower than the others no longer to report. */
  void endLeniency(NodeId node) {
    heard.computeIfPresent(
        node,
        (_, last) ->
            new Heard(last.status, last.direct, last.atNanos, last.atNanos, last.firstNanos));
  }

  /**
   * Returns whether the reports on a worker can be compared with the others'. Around a long silence
   * they only tell of that.
   */
  boolean isSteady(NodeId node) {
    long now = clock.nanos();
    return now - requireNonNull(heard.get(node)).atNanos < timings.silence().toNanos()
        && !hasJustWoken(node)
        && hasBeenAwake();
  }

  /**
   * Returns for how long a worker that has lately stood still has been late with its next report.
   * It can tell of that stop only once it is over.
   */
  public long stopSoFarNanos(NodeId node) {
    Heard last = requireNonNull(heard.get(node));
    return isPrompt(node)
            || isBusy(node)
            || last.status.delays().stoppedNanos() < HeldTime.SPELL_NANOS
        ? 0
        : clock.nanos() - last.atNanos - timings.late().toNanos();
  }

  /** Returns false just after this coordinator has stood still for long. */
  boolean hasBeenAwake() {
    return clock.nanos() - excusedNanos > settlingNanos();
  }

  boolean hasJustWoken(NodeId node) {
    Long woken = wokenNanos.get(node);
    return woken != null && clock.nanos() - woken <= settlingNanos();
  }

  private long settlingNanos() {
    return 2 * timings.late().toNanos() + timings.roundTrip().toNanos();
  }

  /** Returns whether a worker's process, or this coordinator's, has only just started. */
  boolean isYoung(NodeId node) {
    return clock.nanos() - requireNonNull(heard.get(node)).firstNanos
        < PlacementLimits.YOUNG.toNanos();
  }

  public Set<NodeId> known() {
    return known;
  }

  public WorkerStatus status(NodeId node) {
    return requireNonNull(heard.get(node)).status;
  }

  public boolean isHeard(NodeId node) {
    Heard last = heard.get(node);
    if (last == null) {
      return false;
    }
    long silentNanos = clock.nanos() - last.atNanos;
    long limitNanos =
        last.atNanos - last.lenientUntilNanos < 0
            ? PlacementLimits.LENIENT_SILENCE_NANOS
            : timings.silence().toNanos();
    if (last.status.placementVersion() == 0 && !timings.equals(Timings.DIRECT)) {
      // Cold code takes long over the whole placement of a large cluster.
      limitNanos *= 3;
    }
    // One that has missed a few heartbeats and takes no connections has died, and is not waited
    // for.
    return silentNanos < timings.late().toNanos() + timings.check().toNanos() * 3 / 2
        || isBusy(node)
        || (silentNanos < limitNanos && !network.isUnreachable(node, Channel.WORKER));
  }

  /** Returns whether some worker's reports are late only because it is short of CPU time. */
  public boolean isAnyBusy() {
    return known.stream().anyMatch(this::isBusy);
  }

  /** Giving up on such a worker would make more work for all. */
  private boolean isBusy(NodeId node) {
    long silentNanos = clock.nanos() - requireNonNull(heard.get(node)).atNanos;
    return silentNanos > timings.silence().toNanos() / 3
        && silenceBudget.allows(node, silentNanos, known.size())
        && !isPrompt(node)
        && (network.isBusy(node, Channel.WORKER) || mayBeStarved(node, silentNanos));
  }

  private boolean mayBeStarved(NodeId node, long silentNanos) {
    return silentNanos < Network.STARVED_SILENCE.toNanos()
        && network.isShortOfCpu()
        && !network.isUnreachable(node, Channel.WORKER);
  }

  /** Returns whether the node's heartbeat is on time. */
  public boolean isPrompt(NodeId node) {
    Heard last = heard.get(node);
    return last != null
        && clock.nanos() - last.atNanos
            <= timings.late().toNanos()
                + (last.status.work().resting() ? timings.restingPause().toNanos() : 0);
  }

  public boolean reportsDirectly(NodeId node) {
    return requireNonNull(heard.get(node)).direct;
  }

  /**
   * Returns the placed nodes whose heartbeat is late. A message to one shows whether it still
   * listens.
   */
  public List<NodeId> late() {
    return known.stream()
        .filter(node -> !isPrompt(node) && isUp(node) && status(node).placementVersion() > 0)
        .toList();
  }

  public boolean isUp(NodeId node) {
    return isHeard(node) && isInService(status(node));
  }

  private static boolean isInService(WorkerStatus status) {
    return status.fault() == null && !status.loading();
  }

  /** Returns whether this very life of a worker is up. */
  public boolean isRunning(Placement.Member member) {
    return isUp(member.node()) && status(member.node()).incarnation() == member.incarnation();
  }

  /**
   * Returns whether a worker has started, and is still reading its replicas from its disk, and does
   * not seem to hang.
   */
  public boolean isLoading(NodeId node) {
    return isHeard(node)
        && status(node).loading()
        && clock.nanos() - requireNonNull(heard.get(node)).firstNanos
            < PlacementLimits.LONGEST_LOAD.toNanos();
  }

  /** Returns the worst of each figure over the workers that are up. */
  public Strain worstStrain() {
    return up().stream()
        .map(node -> status(node).strain())
        .reduce(
            new Strain(0, 0, 1, Long.MAX_VALUE, false),
            (a, b) ->
                new Strain(
                    Math.max(a.busy(), b.busy()),
                    Math.max(a.memoryPressure(), b.memoryPressure()),
                    Math.min(a.freeDiskShare(), b.freeDiskShare()),
                    Math.min(a.freeDiskBytes(), b.freeDiskBytes()),
                    a.isReserveLow() || b.isReserveLow()));
  }

  /**
   * Returns how much of the fullest disk is free, also among the workers that are expected back.
   * One whose store is closed cannot measure its disk, and a full disk may be what has closed it.
   */
  public double leastFreeDiskShare() {
    double least = worstStrain().freeDiskShare();
    for (Map.Entry<NodeId, Heard> entry : beforeFault.entrySet()) {
      Heard last = entry.getValue();
      if (isHeard(entry.getKey())
          && clock.nanos() - last.atNanos < PlacementLimits.REBUILD_AFTER.toNanos()) {
        least = Math.min(least, last.status.strain().freeDiskShare());
      }
    }
    return least;
  }

  public List<NodeId> up() {
    return known.stream().filter(this::isUp).toList();
  }

  /** Returns the node's progress in a generation, or null if it has not entered that generation. */
  public @Nullable Work work(NodeId node, long generation) {
    Heard last = heard.get(node);
    return last == null || last.status.work().generation() != generation
        ? null
        : last.status.work();
  }

  /** Returns whether events have reached some worker in an epoch of rest. */
  public boolean haveEventsIn(Stamp epoch) {
    return busy.equals(epoch);
  }

  /** Returns whether users' writes wait for the next barrier. */
  public boolean areWritesWaiting(long generation) {
    Work work = sequencer == null ? null : work(sequencer, generation);
    return work != null && work.writesWaiting();
  }

  /**
   * Returns whether a worker has just restarted, and an epoch has yet to commit whose changes may
   * have been sent to its former process.
   */
  boolean mayHaveMissedNext(NodeId node, long generation, long committedEpoch) {
    Stamp open = openAtRestart.get(node);
    Heard last = heard.get(node);
    return open != null
        && last != null
        && open.generation() == generation
        && committedEpoch < open.epoch()
        && clock.nanos() - last.firstNanos < timings.silence().toNanos();
  }

  /** Returns the shards that the node has shown to hold on disk through an epoch. */
  public BitSet holding(NodeId node, Placement placement, long epoch) {
    BitSet shards = new BitSet();
    if (heard.containsKey(node)) {
      for (Holding holding : status(node).durable()) {
        if (placement.survivingEpoch(holding.head()) >= epoch) {
          shards.or(holding.shards());
        }
      }
    }
    return shards;
  }

  /** Returns {@link #holding} as a function that looks each node up once. */
  public Function<NodeId, BitSet> holdings(Placement placement, long epoch) {
    Map<NodeId, BitSet> found = new HashMap<>();
    return node -> found.computeIfAbsent(node, _ -> holding(node, placement, epoch));
  }
}
