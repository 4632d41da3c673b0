package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each worker does and holds. Of a large cluster it takes megabytes, so it is no part of the
 * {@link ClusterReport}.
 */
public record WorkerReport(List<Progress> progress, List<Stored> storage) {
  /** What one worker does for the next epoch to commit. */
  public record Progress(
      NodeId node, boolean holdsBack, ToCoordinator.Work work, double busy, int weight) {}

  /** Bytes that one worker holds for one purpose, and for one relation unless all share them. */
  public record Stored(
      NodeId node, @Nullable String relation, String purpose, long memoryBytes, long diskBytes) {}
}
