package io.tidemark.coordinator.placement;

import io.tidemark.types.NodeId;

/** The nodes that placement should do without. */
public interface LeavingNodes {
  /** Returns whether the node's process is about to end. It keeps its replicas, for its return. */
  boolean isStopping(NodeId node);

  /** Returns whether the node is to give up its replicas. */
  boolean isDeparting(NodeId node);

  /** Returns whether the node is to be forgotten, once it has. */
  boolean isRemoved(NodeId node);
}
