package io.tidemark.coordinator.placement;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.placement.StallDetector.Holdup;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.LinkProbes;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator.Delays;
import io.tidemark.protocol.ToCoordinator.LinkDelay;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.HeldTime;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one rule that leaves out a worker which half works. While commits are late, it names one
 * whose machine, disk or links have kept the epochs waiting far longer than the median worker's.
 * Time spent on work never counts, since the work would only move along.
 *
 * <p>It goes by the workers' latest {@link Delays}, so a new leader comes to the same verdict at
 * once. It only withdraws trust: {@link RecoveryRules} still says which replicas a commit needs.
 */
public final class SlowWorkers {
  /** More than one spell can add up to, so that a single pause names nobody. */
  private static final long NAMED_NANOS = HeldTime.SPELL_NANOS * 3 / 2;

  /** One spell is enough to keep out a worker that is out. */
  private static final long KEPT_OUT_NANOS = NAMED_NANOS / 2;

  private static final int FACTOR = 3;
  private static final int OUT_ONE_IN = 8;

  private final Clock clock;
  private final Network network;
  private final WorkerHeartbeats workers;
  private final ReliableWorkers trust;

  /** The leader's own, which carry the barriers and the reports. */
  private final LinkProbes links;

  private final DiskStalls disks;
  private long lateNanos;

  /** What speaks against one worker. */
  private static final class Charge {
    final NodeId node;
    final Delays own;
    @Nullable NodeId peer;
    long linkNanos;
    long queuedNanos;

    /** Of the two ends of a link, the one with more against it is at fault. */
    long totalNanos;

    Charge(NodeId node, Delays own) {
      this.node = node;
      this.own = own;
      totalNanos = own.stoppedNanos() + own.syncNanos();
    }

    void addLink(NodeId other, LinkDelay delay) {
      totalNanos += delay.nanos();
      queuedNanos = Math.max(queuedNanos, delay.queuedNanos());
      if (delay.nanos() > linkNanos) {
        linkNanos = delay.nanos();
        peer = other;
      }
    }

    long nanos() {
      return Math.max(linkNanos, Math.max(own.stoppedNanos(), own.syncNanos()));
    }

    /** A stop holds up syncs and pings too. */
    Cause cause() {
      if (2 * own.stoppedNanos() >= nanos()) {
        return Cause.STOPS;
      }
      if (2 * own.syncNanos() >= nanos()) {
        return Cause.DISK;
      }
      return 2 * queuedNanos >= nanos() ? Cause.link(requireNonNull(peer)) : Cause.DISTANCE;
    }
  }

  SlowWorkers(Platform platform, WorkerHeartbeats workers, ReliableWorkers trust) {
    clock = platform.clock();
    network = platform.network();
    links = new LinkProbes(platform, Channel.WORKER, ToWorker.Ping::new);
    this.workers = workers;
    this.trust = trust;
    disks = new DiskStalls(clock);
    lateNanos = clock.nanos();
  }

  /** Notes that a commit is late. Delays that hold nothing back cost no shard a replica. */
  public void commitIsLate() {
    lateNanos = clock.nanos();
  }

  public boolean areCommitsLate() {
    return clock.nanos() - lateNanos < HeldTime.WINDOW_NANOS;
  }

  /** Takes a worker's answer to a ping. */
  public void answered(NodeId worker, long dueNanos) {
    links.answered(worker, dueNanos);
  }

  /**
   * Applies the rule once. It is called at each of the leader's checks.
   *
   * @param holdup what the next commit waits for, unless no generation runs
   */
  public void review(
      Placement placement, ReplicaIndex replicas, CommittedEpoch latest, Optional<Holdup> holdup) {
    Timings timings = placement.grid().timings();
    if (holdup.isEmpty()
        || holdup.get().overdueNanos() > PlacementLimits.LATE_COMMIT_NANOS
        || timings.isBehind(latest.lagMillis())) {
      commitIsLate();
    }
    links.tick(
        holdup
            .filter(due -> due.overdueNanos() > timings.roundTrip().toNanos())
            .map(Holdup::atWork)
            .orElse(List.of()),
        placement);
    SortedMap<NodeId, Delays> reports = new TreeMap<>();
    for (NodeId node : workers.up()) {
      if (workers.isSteady(node)) {
        Delays told = workers.status(node).delays();
        long stoppedNanos = told.stoppedNanos() + workers.stopSoFarNanos(node);
        reports.put(
            node, new Delays(stoppedNanos, told.syncNanos(), told.loadNanos(), told.links()));
      } else if (workers.hasJustWoken(node) && !replicas.inSync().containsKey(node)) {
        trust.withdraw(node, Cause.SILENCE);
      }
    }
    if (workers.isUp(network.self())
        ? reports.containsKey(network.self())
        : workers.hasBeenAwake()) {
      Delays own = reports.getOrDefault(network.self(), Delays.NONE);
      SortedMap<NodeId, LinkDelay> all = links.delays();
      own.links().forEach((peer, delay) -> all.merge(peer, delay, LinkDelay::max));
      reports.put(
          network.self(), new Delays(own.stoppedNanos(), own.syncNanos(), own.loadNanos(), all));
    }
    disks.note(reports);
    while (leaveOutWorst(reports, replicas)) {
      // Its links then count against it alone.
    }
  }

  /** Returns whether a delay stands out against what is usual. */
  public static boolean standsOut(long nanos, long usualNanos) {
    return nanos > NAMED_NANOS + FACTOR * usualNanos;
  }

  private boolean leaveOutWorst(SortedMap<NodeId, Delays> reports, ReplicaIndex replicas) {
    Map<NodeId, Delays> relied = new HashMap<>(reports);
    relied.keySet().removeIf(trust::isLeftOut);
    List<Charge> charges = charges(reports, relied.keySet());
    long keptOutNanos = charges.isEmpty() ? 0 : KEPT_OUT_NANOS + FACTOR * usualNanos(relied);
    List<Charge> suspects = new ArrayList<>();
    for (Charge charge : charges) {
      if (!relied.containsKey(charge.node)) {
        if (charge.nanos() > keptOutNanos) {
          trust.withdraw(charge.node, charge.cause());
        }
      } else if (areCommitsLate()
          // A disk that takes in whole replicas is busy for a reason.
          && (replicas.inSync().containsKey(charge.node) || !charge.cause().equals(Cause.DISK))) {
        suspects.add(charge);
      }
    }
    Charge worst =
        suspects.stream()
            .max(
                Comparator.<Charge>comparingLong(charge -> charge.totalNanos)
                    // To replace the coordinators' leader costs more.
                    .thenComparing(charge -> !charge.node.equals(network.self())))
            .orElse(null);
    // A leader that is no worker can only hand its lead on.
    if (worst == null || !workers.isUp(worst.node)) {
      return false;
    }
    relied.remove(worst.node);
    long usualNanos = Math.max(usualNanos(relied), usualStallNanos(worst, relied.keySet()));
    if (!standsOut(worst.nanos() / doubt(worst.node), usualNanos) || !canSpare(worst.node)) {
      return false;
    }
    trust.withdraw(worst.node, worst.cause());
    return true;
  }

  /** A disk must also stand out against the others' last stalls, unless it does nothing at all. */
  private long usualStallNanos(Charge charge, Set<NodeId> others) {
    return charge.cause().equals(Cause.DISK)
            && charge.own.syncNanos() < HeldTime.WINDOW_NANOS
            && !others.isEmpty()
        ? upperMedian(others.stream().map(disks::worstNanos).toList())
        : 0;
  }

  /** Code that is cold, and processors that all share, delay one worker after another. */
  private int doubt(NodeId node) {
    return workers.isYoung(node) || network.isShortOfCpu() ? 2 : 1;
  }

  /** A link counts against an end only while the other is relied on. */
  private List<Charge> charges(SortedMap<NodeId, Delays> reports, Set<NodeId> relied) {
    SortedMap<NodeId, Charge> charges = new TreeMap<>();
    reports.forEach((node, delays) -> charges.put(node, new Charge(node, delays)));
    for (Charge one : charges.values()) {
      one.own
          .links()
          .forEach((peer, whole) -> {
            Charge other = charges.get(peer);
            if (other == null) {
              return;
            }
            LinkDelay delay =
                whole.beyond(Math.max(explained(one, whole), explained(other, whole)));
            if (relied.contains(peer)) {
              one.addLink(peer, delay);
            }
            if (relied.contains(one.node)) {
              other.addLink(one.node, delay);
            }
          });
    }
    return charges.values().stream().filter(charge -> charge.nanos() > KEPT_OUT_NANOS).toList();
  }

  /**
   * Returns how much of a link's delay one end's work accounts for. A young process still has its
   * handshakes to make, so only distance counts against its links.
   */
  private long explained(Charge end, LinkDelay delay) {
    boolean isYoung = workers.isUp(end.node) && workers.isYoung(end.node);
    return isYoung && 2 * delay.queuedNanos() >= delay.nanos()
        ? delay.nanos()
        : FACTOR * end.own.loadNanos();
  }

  /** Returns the median worker's delay, as it would be if only these were left. */
  private static long usualNanos(Map<NodeId, Delays> others) {
    List<Long> delays = new ArrayList<>();
    for (Delays own : others.values()) {
      List<Long> links =
          own.links().entrySet().stream()
              .filter(link -> link.getValue().isSample() && others.containsKey(link.getKey()))
              .map(link -> link.getValue().nanos())
              .toList();
      delays.add(
          Math.max(
              Math.max(own.stoppedNanos(), own.syncNanos()),
              links.isEmpty() ? 0 : upperMedian(links)));
    }
    return delays.isEmpty() ? HeldTime.WINDOW_NANOS : upperMedian(delays);
  }

  /** Of two in the middle it takes the higher, so that chance names nobody among few. */
  private static long upperMedian(List<Long> values) {
    return values.stream().sorted().toList().get(values.size() / 2);
  }

  /**
   * The others must do the work, so one machine in eight may be out, or two of at least five, or
   * one. Where all share a machine, workers are counted instead.
   */
  private boolean canSpare(NodeId node) {
    List<NodeId> up = workers.up();
    boolean oneMachine = up.stream().map(this::machineOf).distinct().count() == 1;
    Map<String, List<NodeId>> machines =
        up.stream().collect(Collectors.groupingBy(oneMachine ? NodeId::name : this::machineOf));
    Set<String> out =
        machines.entrySet().stream()
            .filter(each ->
                each.getValue().contains(node)
                    || each.getValue().stream().anyMatch(trust::isLeftOut))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    int count = machines.size();
    return out.size() <= Math.max(count / OUT_ONE_IN, Math.clamp((count - 1) / 2, 1, 2));
  }

  private String machineOf(NodeId node) {
    return workers.status(node).machine();
  }
}
