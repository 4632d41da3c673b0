package io.tidemark.coordinator.reads;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToCoordinator.GatewayStatus;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The gateways' leases, which decide what the next commit keeps readable. They run on this node's
 * monotonic time. Each process has its own, since a late heartbeat of an earlier one looks like
 * news.
 */
public final class GatewayLeases {
  /** A silent gateway's transactions keep their epochs at least as long as a pin does. */
  private static final long LEASE_NANOS = PinTimers.LIFETIME.toNanos();

  /** A process that is heard for this long is alive, so the node's other processes are not. */
  private static final long VOTER_CHANGE_NANOS = Duration.ofSeconds(3).toNanos();

  /**
   * A gateway whose floor trails by more than this can send but not receive. All changes since the
   * floor stay in memory, so the floor goes on without it, and the epochs that it knows are held.
   */
  private static final long DEAFNESS_NANOS = Duration.ofSeconds(4).toNanos();

  /** Stands for whichever process the log's lease belonged to. */
  private static final long INHERITED = 0;

  private final Clock clock;
  private final SortedMap<NodeId, SortedMap<Long, Lease>> leases = new TreeMap<>();

  /** The latest epoch at each recent commit. */
  private final NavigableMap<Long, Long> epochsByNanos = new TreeMap<>();

  private long keptFrom = Long.MAX_VALUE;
  private long usualDelayNanos;
  private long usualDelayExpiresNanos;

  private static final class Lease {
    final GatewayStatus status;
    final long renewedNanos;
    final long unbrokenSinceNanos;

    /** Set once the gateway is silent: the newest epoch that it can have begun a transaction at. */
    long lastPossibleEpoch = -1;

    Lease(GatewayStatus status, long renewedNanos, long unbrokenSinceNanos) {
      this.status = status;
      this.renewedNanos = renewedNanos;
      this.unbrokenSinceNanos = unbrokenSinceNanos;
    }
  }

  public GatewayLeases(Clock clock) {
    this.clock = clock;
    usualDelayExpiresNanos = clock.nanos();
  }

  /** Renews a lease, and returns false for a status that was seen or overtaken. */
  public boolean accept(GatewayStatus status) {
    SortedMap<Long, Lease> own = leases.computeIfAbsent(status.gateway(), _ -> new TreeMap<>());
    Lease last = own.get(status.incarnation());
    if (last != null && last.status.sequence() >= status.sequence()) {
      return false;
    }
    long now = clock.nanos();
    long sinceNanos = last != null && isHeard(last) ? last.unbrokenSinceNanos : now;
    if (now - sinceNanos > VOTER_CHANGE_NANOS) {
      own.values().removeIf(other -> !isHeard(other));
    }
    own.put(status.incarnation(), new Lease(status, now, sinceNanos));
    return true;
  }

  /** Starts leases afresh for a new leader, which may never have heard from those in the log. */
  public void inherit(ReadableEpochs history) {
    leases
        .values()
        .forEach(own ->
            own.values().stream()
                .filter(lease -> !isHeard(lease))
                .forEach(lease -> lease.lastPossibleEpoch = 0));
    history
        .holds()
        .forEach((gateway, held) -> {
          // Only a gateway that was heard at the last commit holds an epoch from the floor on.
          boolean wasServing = held.getLast() >= history.floor();
          GatewayStatus status =
              new GatewayStatus(
                  gateway,
                  INHERITED,
                  0,
                  new ToCoordinator.Knowledge(HistoryPoint.ORIGIN, -1, -1),
                  history.floor(),
                  held,
                  List.of(),
                  null,
                  0);
          long silentNanos = clock.nanos() - WorkerHeartbeats.SILENCE.toNanos();
          Lease lease = new Lease(status, silentNanos, silentNanos);
          lease.lastPossibleEpoch = wasServing ? -1 : 0;
          leases.computeIfAbsent(gateway, _ -> new TreeMap<>()).put(INHERITED, lease);
        });
  }

  /** Ends the leases of silent gateways that will not come back. */
  public void forget(Predicate<NodeId> gone) {
    leases.keySet().removeIf(gateway -> gone.test(gateway) && !isHeard(gateway));
  }

  public Set<NodeId> known() {
    return leases.keySet();
  }

  /** Returns what a node has last said of its serving replicas, or null if it has none. */
  public @Nullable String servingObstacle(NodeId node) {
    return leases.getOrDefault(node, Collections.emptySortedMap()).values().stream()
        .filter(lease -> lease.status.incarnation() != INHERITED)
        .max(Comparator.comparingLong(lease -> lease.renewedNanos))
        .map(lease -> lease.status.servingObstacle())
        .orElse(null);
  }

  /** Returns the lower median of the gateways' delays. Each of a thousand may ask at any time. */
  public long usualDelayNanos() {
    if (clock.nanos() - usualDelayExpiresNanos >= 0) {
      long[] delays =
          heard().stream()
              .mapToLong(GatewayStatus::delayNanos)
              .filter(nanos -> nanos > 0)
              .sorted()
              .toArray();
      usualDelayNanos = delays.length == 0 ? 0 : delays[(delays.length - 1) / 2];
      usualDelayExpiresNanos = clock.nanos() + Timings.RESTING_HEARTBEAT.toNanos();
    }
    return usualDelayNanos;
  }

  public boolean isHeard(NodeId gateway) {
    return heard().stream().anyMatch(status -> status.gateway().equals(gateway));
  }

  /** Returns whether one process of a gateway has been heard lately, and not been succeeded. */
  public boolean hasHeardWithin(long incarnation, long nanos) {
    return all()
        .anyMatch(lease ->
            lease.status.incarnation() == incarnation
                && clock.nanos() - lease.renewedNanos < nanos);
  }

  /** Returns whether a gateway last said that a transaction or statement of its reads an epoch. */
  public boolean isReading(NodeId gateway, long epoch) {
    return leases.getOrDefault(gateway, Collections.emptySortedMap()).values().stream()
        .anyMatch(lease -> lease.status.held().contains(epoch));
  }

  public List<GatewayStatus> heard() {
    return all().filter(this::isHeard).map(lease -> lease.status).toList();
  }

  /** Keeps the floor from passing an epoch that gateways may yet be told is the newest. */
  void keepFrom(long epoch) {
    keptFrom = epoch;
  }

  /** Returns the oldest epoch that short queries may be reading. */
  public long floor(long latestEpoch) {
    long now = clock.nanos();
    epochsByNanos.put(now, latestEpoch);
    Long oldestUseful = epochsByNanos.floorKey(now - DEAFNESS_NANOS);
    if (oldestUseful != null) {
      epochsByNanos.headMap(oldestUseful).clear();
    }
    // A gateway that has yet to hear of any epoch will start at the latest. A deaf one may yet
    // get a confirmation that was up to 3 s on its way, and needs a moment to hold that epoch.
    long lowest =
        heard().stream()
            .filter(status -> status.floor() > 0 && !status.endsLease())
            .mapToLong(this::floorOf)
            .min()
            .orElse(latestEpoch);
    return Math.min(keptFrom, Math.max(lowest, epochBefore(DEAFNESS_NANOS)));
  }

  /**
   * A serving node needs the workers' epochs only to pin one that it has just read. It gets as long
   * for that as a healthy gateway takes, however far it trails.
   */
  private long floorOf(GatewayStatus status) {
    return status.fromServingNode()
        ? Math.max(status.floor(), epochBefore(WorkerHeartbeats.SILENCE.toNanos()))
        : status.floor();
  }

  private boolean isDeaf(GatewayStatus status) {
    return status.floor() > 0 && status.floor() < epochBefore(DEAFNESS_NANOS);
  }

  /** Returns an epoch that was committed at least this long ago, or 0. */
  private long epochBefore(long nanos) {
    Map.Entry<Long, Long> entry = epochsByNanos.floorEntry(clock.nanos() - nanos);
    return entry == null ? 0 : entry.getValue();
  }

  /**
   * Returns the epochs that each gateway holds, or may hold for all that it has been able to say.
   * The epoch that is being committed is among them only if the gateway is heard, which tells the
   * gateway that it may serve that epoch.
   */
  public SortedMap<NodeId, List<Long>> holds(ReadableEpochs history, long committing) {
    SortedMap<NodeId, List<Long>> holds = new TreeMap<>();
    leases.forEach((gateway, own) -> {
      own.values().removeIf(lease -> clock.nanos() - lease.renewedNanos > LEASE_NANOS);
      List<Long> held =
          own.values().stream()
              .filter(lease -> !lease.status.endsLease())
              .flatMap(lease -> held(lease, history, committing))
              .distinct()
              .sorted()
              .toList();
      if (!held.isEmpty()) {
        holds.put(gateway, held);
      }
    });
    return holds;
  }

  private Stream<Long> held(Lease lease, ReadableEpochs history, long committing) {
    GatewayStatus status = lease.status;
    if (status.fromServingNode()) {
      return status.pins().stream();
    }
    if (isHeard(lease)) {
      List<Long> known =
          isDeaf(status)
              ? history.readableEpochs(status.floor(), status.knowledge().epoch())
              : List.of();
      // One that knows of no epoch yet does not keep the floor from passing this one.
      long newest = status.floor() > 0 ? committing : history.latest().epoch();
      return Stream.of(status.held(), status.pins(), known, List.of(newest)).flatMap(List::stream);
    }
    if (lease.lastPossibleEpoch < 0) {
      lease.lastPossibleEpoch = status.incarnation() == INHERITED ? committing : committing - 1;
    }
    List<Long> leased = history.readableEpochs(status.floor(), lease.lastPossibleEpoch);
    return Stream.of(status.held(), status.pins(), leased).flatMap(List::stream);
  }

  private Stream<Lease> all() {
    return leases.values().stream().flatMap(own -> own.values().stream());
  }

  private boolean isHeard(Lease lease) {
    return clock.nanos() - lease.renewedNanos < WorkerHeartbeats.SILENCE.toNanos();
  }
}
