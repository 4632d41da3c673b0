package io.tidemark.coordinator;

import io.tidemark.plan.catalog.Statement;
import io.tidemark.protocol.ClusterReport.NodeReport;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.NodeRelease;
import io.tidemark.protocol.Outcome;
import io.tidemark.types.ClusterVersion;
import io.tidemark.types.SqlState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's check of {@code ALTER CLUSTER FINALIZE UPGRADE}, which adopts its newest version.
 */
final class Finalization {
  private Finalization() {}

  static boolean isAskedBy(Command command) {
    return command instanceof Command.Define(Statement.Ddl ddl, _, _)
        && ddl.parts().contains(new Statement.FinalizeUpgrade());
  }

  /** Returns null if every node has the same newest version as this one. */
  static Outcome.@Nullable Failed refusal(List<NodeReport> nodes) {
    for (NodeReport node : nodes) {
      NodeRelease release = node.release();
      if (release == null) {
        return because(
            "the release of %s is not known; start or remove that node".formatted(node.node()));
      }
      if (release.newestVersion() != ClusterVersion.NEWEST) {
        return because(
            "%s runs %s, with cluster version %d, and the leader has version %d; restart each node from the new release"
                .formatted(
                    node.node(), release.name(), release.newestVersion(), ClusterVersion.NEWEST));
      }
    }
    return null;
  }

  private static Outcome.Failed because(String reason) {
    return new Outcome.Failed(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "the upgrade cannot be finalized: " + reason);
  }
}
