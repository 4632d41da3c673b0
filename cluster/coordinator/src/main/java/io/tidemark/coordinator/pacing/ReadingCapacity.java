package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.protocol.ReadingEffort;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Knows how many offsets each worker can pass in one epoch, by what the last ones have cost it. It
 * outlives generations, so that a recovery goes at full speed from its first epoch.
 */
public final class ReadingCapacity {
  /** A first plan that went too far could not be taken back. */
  private static final Capacity UNTRIED = new Capacity(1, 1, PlacementLimits.TRIVIAL_EVENTS);

  /** An epoch that takes less mostly shows its fixed costs. */
  private static final double TELLING_SHARE = 0.25;

  /** A stretch that compaction has emptied says little about the next. */
  private static final double MOST_OFFSETS_PER_EVENT = 64;

  private final Map<NodeId, Capacity> workers = new HashMap<>();

  /**
   * One worker's.
   *
   * @param mostOffsets how many its room in bytes and its time allow, whatever the budget
   */
  private record Capacity(int lanes, double offsetsPerEvent, double mostOffsets) {
    double offsets(int eventBudget) {
      return Math.min(mostOffsets, offsetsPerEvent * lanes * eventBudget);
    }
  }

  /** Learns from an epoch in which a worker has passed so many offsets. */
  void observe(NodeId worker, long offsets, ReadingEffort effort) {
    if (offsets == 0) {
      return;
    }
    Capacity known = workers.getOrDefault(worker, UNTRIED);
    // Only an epoch that has ends shows what time allows, so none goes far beyond those before it.
    double fitting = offsets / Math.max(effort.share(), 1.0 / Price.REACH);
    workers.put(
        worker,
        new Capacity(
            effort.lanes(),
            offsets < PlacementLimits.LEAST_LANE_EVENTS / 2
                ? known.offsetsPerEvent
                : Math.clamp((double) offsets / effort.events(), 1, MOST_OFFSETS_PER_EVENT),
            effort.share() < TELLING_SHARE ? Math.max(known.mostOffsets, fitting) : fitting));
  }

  /**
   * Returns how many offsets each member can pass in an epoch with this budget of events for each
   * lane. One that has not read yet is taken to be like the median of those that have, since all
   * partitions go at the pace of the slowest.
   */
  double[] offsets(List<NodeId> members, int eventBudget) {
    double[] tried =
        members.stream()
            .flatMap(member -> Stream.ofNullable(workers.get(member)))
            .mapToDouble(known -> known.offsets(eventBudget))
            .sorted()
            .toArray();
    double usual = tried.length == 0 ? UNTRIED.offsets(eventBudget) : tried[(tried.length - 1) / 2];
    return members.stream()
        .map(workers::get)
        .mapToDouble(known -> known == null ? usual : known.offsets(eventBudget))
        .toArray();
  }
}
