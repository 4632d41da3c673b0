package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * How much input is stored for each view that is behind, and how much may be.
 *
 * @param storedBytes of one copy
 */
public record InputQuota(SortedMap<RelationId, Long> storedBytes, long quotaBytes) {
  /** A view's input may take one part in so many of what is free on the fullest disk. */
  private static final int PARTS = 4;

  private static final int REPLICAS = 3;

  public static SortedMap<RelationId, Long> storedBytes(CommittedEpoch epoch) {
    SortedMap<RelationId, Long> stored = new TreeMap<>();
    for (RelationStatus error : epoch.errors()) {
      if (error instanceof WorkLeft.Behind behind) {
        stored.merge(error.view(), behind.bytes(), Long::sum);
      }
    }
    return stored;
  }

  public static InputQuota of(ClusterState state, WorkerHeartbeats workers) {
    double disks = Math.max(1, (double) state.placement().members().size() / REPLICAS);
    return new InputQuota(
        storedBytes(state.history().latest()),
        (long) (disks * workers.worstStrain().freeDiskBytes() / PARTS));
  }

  /** Returns the views that have used up a share of their quota. */
  List<RelationId> beyond(double share) {
    return storedBytes.entrySet().stream()
        .filter(view -> view.getValue() > share * quotaBytes)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns those that have used up all of it. */
  public List<RelationId> exceeded() {
    return beyond(1);
  }
}
