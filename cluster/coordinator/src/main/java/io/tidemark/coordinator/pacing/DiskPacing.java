package io.tidemark.coordinator.pacing;

import io.tidemark.protocol.ToCoordinator.Strain;
import io.tidemark.types.RelationId;
import java.util.HashSet;
import java.util.Set;

/**
 * Limits an epoch to the events whose changes fit the fullest disk, by what events have cost
 * lately. A backlog could otherwise take the free space and the reserve between two reports.
 */
final class DiskPacing {
  /** The epochs in flight and the open one are all planned from the same free space. */
  private static final int FREE_BYTES_PER_EPOCH_BYTE = 8;

  /** Below this free share, sources whose cost is not known start with a sample of events. */
  private static final double SAMPLED_SHARE = 0.5;

  private static final int SAMPLE_EVENTS = 16;

  private final Set<RelationId> measured = new HashSet<>();
  private double bytesPerEvent;

  /** Learns that so many events on each lane, from these sources, put so many bytes on a disk. */
  void observe(Set<RelationId> sources, int events, long bytes) {
    measured.retainAll(sources);
    if (events > 0) {
      measured.addAll(sources);
      bytesPerEvent = (double) bytes / events;
    } else if (measured.isEmpty()) {
      bytesPerEvent = 0;
    }
  }

  /** Returns how many of the wanted events each lane may read from these sources. */
  int limit(int wanted, Set<RelationId> sources, Strain worst) {
    double fitting =
        bytesPerEvent == 0
            ? wanted
            : worst.freeDiskBytes() / (FREE_BYTES_PER_EPOCH_BYTE * bytesPerEvent);
    if (worst.freeDiskShare() < SAMPLED_SHARE && !measured.containsAll(sources)) {
      fitting = Math.min(fitting, SAMPLE_EVENTS);
    }
    return (int) Math.min(wanted, Math.max(1, fitting));
  }
}
