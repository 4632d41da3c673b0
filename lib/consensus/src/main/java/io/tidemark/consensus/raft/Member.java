package io.tidemark.consensus.raft;

import io.microraft.RaftEndpoint;
import io.tidemark.types.NodeId;

/** A voter, as MicroRaft names it. */
record Member(NodeId node) implements RaftEndpoint {
  static NodeId nodeOf(RaftEndpoint endpoint) {
    return ((Member) endpoint).node;
  }

  @Override
  public Object getId() {
    return node.name();
  }
}
