package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The present state of nodes and sources, as the leading coordinator sees it. */
public record ClusterReport(List<NodeReport> nodes, List<SourceReport> sources) {
  /** One node. */
  public record NodeReport(
      NodeId node,
      List<Role> roles,
      String state,
      boolean leader,
      int shardsLed,
      int copiesInSync,
      @Nullable String detail) {}

  /** One source. Its lag is unknown while it cannot be reached. */
  public record SourceReport(
      String name, String state, @Nullable Long lagEvents, @Nullable String error) {}
}
