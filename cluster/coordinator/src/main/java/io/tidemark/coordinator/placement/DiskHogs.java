package io.tidemark.coordinator.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the relations that are about to fill the disks. If their sources wait, the space that is
 * left lasts for all the others.
 */
final class DiskHogs {
  /** Below this free share, a relation that would fill the rest within a minute waits a minute. */
  static final double WATCHED_SHARE = 0.25;

  /** All sources begin to slow down just above this share. Below it, a hog waits for good. */
  private static final double SHORT_SHARE = 0.08;

  private static final double RECOVERED_SHARE = 2 * SHORT_SHARE;
  private static final long SAMPLE_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int SAMPLES = 6;
  private static final long WAIT_NANOS = SAMPLES * SAMPLE_NANOS;

  /** A relation that would take more than this many minutes to fill the rest is no hog. */
  private static final int MINUTES = 20;

  /** A hog makes at least one part in so many of all growth. */
  private static final int PARTS = 4;

  private final Clock clock;
  private final SortedMap<NodeId, Sizes> sizesByWorker = new TreeMap<>();
  private final Set<NodeId> shortOfDisk = new TreeSet<>();
  private Set<RelationId> exempt = Set.of();

  /** One worker's bytes of each relation: now, and at intervals during the last minute. */
  private static final class Sizes {
    final Deque<Map<RelationId, Long>> earlier = new ArrayDeque<>();
    Map<RelationId, Long> latest = Map.of();
    final Set<RelationId> hogs = new TreeSet<>();

    /** Since when each has waited. */
    final Map<RelationId, Long> racing = new TreeMap<>();

    /** At the same intervals, its files and what was free, or 0 if the disk was short. */
    final Deque<Long> spaces = new ArrayDeque<>();

    /** For how long its reports have shown a short disk, or -1 if the last one did not. */
    long shortNanos = -1;

    long reportedNanos;
    long sampledNanos;
    long fileBytes;
    long pinnedBytes;
    long freeBytes;
  }

  DiskHogs(Clock clock) {
    this.clock = clock;
  }

  /** Returns the hogs of some workers' disks. They may have been dropped since. */
  Set<RelationId> on(Predicate<NodeId> workers) {
    Set<RelationId> all = new TreeSet<>();
    for (NodeId worker : shortOfDisk) {
      if (workers.test(worker)) {
        Sizes sizes = requireNonNull(sizesByWorker.get(worker));
        all.addAll(sizes.hogs);
        all.addAll(sizes.racing.keySet());
      }
    }
    all.removeAll(exempt);
    return all;
  }

  void exempt(Set<RelationId> relations) {
    exempt = relations;
  }

  /**
   * Returns the largest of some backlogs on a disk that stays short or that they are about to fill,
   * if it would not be short without them. It does not matter how many they are.
   */
  Optional<RelationId> largestInTheWay(
      Map<RelationId, SinkBacklog> backlogs, Predicate<NodeId> workers) {
    for (Map.Entry<NodeId, Sizes> worker : sizesByWorker.entrySet()) {
      Sizes sizes = worker.getValue();
      Map<RelationId, Long> theirs = new TreeMap<>();
      double grownBytes = 0;
      for (Map.Entry<RelationId, SinkBacklog> backlog : backlogs.entrySet()) {
        long heldBytes = sizes.latest.getOrDefault(backlog.getKey(), 0L);
        theirs.put(backlog.getKey(), heldBytes);
        grownBytes += backlog.getValue().grownBytesOf(heldBytes);
      }
      boolean staysShort = sizes.shortNanos > SinkBacklog.GRACE.toNanos();
      if ((staysShort || isAboutToFill(sizes, grownBytes))
          && workers.test(worker.getKey())
          && sum(theirs) > SHORT_SHARE * Math.max((double) sizes.fileBytes, sum(sizes.latest))) {
        return theirs.entrySet().stream().max(Map.Entry.comparingByValue()).map(Map.Entry::getKey);
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether pinned versions and dropped relations take a share of a worker's disk that
   * matters.
   */
  boolean pinsAreInTheWay(Predicate<RelationId> isDropped, Predicate<NodeId> workers) {
    return sizesByWorker.entrySet().stream()
        .filter(worker -> workers.test(worker.getKey()))
        .map(Map.Entry::getValue)
        .anyMatch(sizes ->
            sizes.pinnedBytes + sum(Maps.filterKeys(sizes.latest, isDropped::test))
                > SHORT_SHARE * Math.max((double) sizes.fileBytes, sum(sizes.latest)));
  }

  /**
   * Returns whether little is left of a disk, and as much growth again would take it. Growth may
   * end, so this waits as long as leaves the time to free the space. What other programs have just
   * taken counts as free, since they may give it back.
   */
  private static boolean isAboutToFill(Sizes sizes, double grownBytes) {
    long spaceBytes = sizes.spaces.stream().mapToLong(Long::longValue).max().orElse(0);
    long leftBytes = Math.max(sizes.freeBytes, spaceBytes - sizes.fileBytes);
    return leftBytes < Math.min(grownBytes, RECOVERED_SHARE * spaceBytes)
        || leftBytes < Math.min(grownBytes / 3, WATCHED_SHARE * spaceBytes);
  }

  /** Takes a worker's report, given its last word on how much of its disk is free. */
  void accept(NodeId worker, ToCoordinator.StorageStatus status, ToCoordinator.Strain strain) {
    double freeShare = strain.freeDiskShare();
    Sizes sizes = sizesByWorker.computeIfAbsent(worker, _ -> new Sizes());
    if (freeShare >= SHORT_SHARE) {
      sizes.shortNanos = -1;
    } else if (sizes.shortNanos < 0) {
      sizes.shortNanos = 0;
    } else {
      // A long silence says nothing of the disk.
      sizes.shortNanos += Math.min(clock.nanos() - sizes.reportedNanos, SAMPLE_NANOS);
    }
    sizes.reportedNanos = clock.nanos();
    sizes.fileBytes = status.bytes().stream().mapToLong(ToCoordinator.Bytes::diskBytes).sum();
    sizes.freeBytes = strain.freeDiskBytes();
    sizes.pinnedBytes =
        status.bytes().stream()
            .filter(held -> held.purpose().equals("pinned versions"))
            .mapToLong(held -> held.memoryBytes() + held.diskBytes())
            .sum();
    sizes.latest = new HashMap<>();
    for (ToCoordinator.Bytes held : status.bytes()) {
      if (held.relation() != null && held.purpose().equals("live rows")) {
        sizes.latest.put(held.relation(), held.memoryBytes() + held.diskBytes());
      }
    }
    if (sizes.earlier.isEmpty() || clock.nanos() - sizes.sampledNanos >= SAMPLE_NANOS) {
      sizes.sampledNanos = clock.nanos();
      sizes.earlier.add(sizes.latest);
      boolean showsSpace = freeShare >= SHORT_SHARE && sizes.freeBytes < Long.MAX_VALUE;
      sizes.spaces.add(showsSpace ? sizes.fileBytes + sizes.freeBytes : 0);
    }
    if (sizes.earlier.size() > SAMPLES) {
      sizes.earlier.removeFirst();
      sizes.spaces.removeFirst();
    }
    // A relation that waits does not grow, so its growth cannot say when to let it go.
    sizes
        .racing
        .values()
        .removeIf(since -> clock.nanos() - since >= WAIT_NANOS || freeShare > 2 * WATCHED_SHARE);
    if (freeShare < WATCHED_SHARE) {
      filling(sizes, freeShare).forEach(id -> sizes.racing.putIfAbsent(id, clock.nanos()));
    }
    if (freeShare > RECOVERED_SHARE) {
      sizes.hogs.clear();
    } else if (freeShare < SHORT_SHARE) {
      sizes.hogs.addAll(filling(sizes, freeShare / MINUTES));
    }
    if (sizes.hogs.isEmpty() && sizes.racing.isEmpty()) {
      shortOfDisk.remove(worker);
    } else {
      shortOfDisk.add(worker);
    }
  }

  /** Returns the relations that have grown by more than a share of all in the last minute. */
  private static Set<RelationId> filling(Sizes sizes, double share) {
    Map<RelationId, Long> before = sizes.earlier.getFirst();
    Map<RelationId, Long> growth = new TreeMap<>(sizes.latest);
    growth.replaceAll((id, bytes) -> Math.max(0, bytes - before.getOrDefault(id, 0L)));
    double least = Math.max(sum(growth) / PARTS, share * sum(sizes.latest));
    growth.values().removeIf(bytes -> bytes <= least);
    return growth.keySet();
  }

  private static double sum(Map<RelationId, Long> bytes) {
    return bytes.values().stream().mapToDouble(Long::doubleValue).sum();
  }
}
