package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The copies of one shard.
 *
 * @param leader the copy that runs the dataflow, from the next barrier on
 * @param homes the nodes that should have a copy
 * @param inSync the copies that hold every committed epoch, and that each commit waits for
 */
public record ShardPlacement(NodeId leader, List<NodeId> homes, List<NodeId> inSync) {
  /** How many copies a shard has when there are enough workers. */
  public static final int COPIES = 3;

  /** Returns the nodes that get the shard's deltas, those in sync first. */
  public List<NodeId> holders() {
    return Stream.concat(inSync.stream(), homes.stream()).distinct().toList();
  }

  public ShardPlacement withLeader(NodeId node) {
    return new ShardPlacement(node, homes, inSync);
  }

  public ShardPlacement withInSync(List<NodeId> nodes) {
    return new ShardPlacement(leader, homes, nodes);
  }
}
