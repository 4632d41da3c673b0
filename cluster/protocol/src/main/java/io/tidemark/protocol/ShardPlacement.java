package io.tidemark.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.stream.Stream;

/**
 * The replicas of one shard.
 *
 * @param leader the replica that runs the dataflow, from the next barrier on
 * @param assigned the nodes that should have a replica. Any beyond the third stand in for absent
 *     ones.
 * @param inSync the replicas that hold every committed epoch, and that each commit waits for
 */
public record ShardPlacement(
    NodeId leader, @JsonProperty("homes") List<NodeId> assigned, List<NodeId> inSync) {
  /** How many replicas a shard has when there are enough workers. */
  public static final int REPLICAS = 3;

  /** Returns the nodes that get the shard's deltas, those in sync first. */
  public List<NodeId> holders() {
    return inSync.containsAll(assigned)
        ? inSync
        : Stream.concat(inSync.stream(), assigned.stream()).distinct().toList();
  }

  /** Returns the assigned nodes without the stand-ins. */
  public List<NodeId> permanent() {
    return assigned.subList(0, Math.min(REPLICAS, assigned.size()));
  }

  public ShardPlacement withLeader(NodeId node) {
    return new ShardPlacement(node, assigned, inSync);
  }

  public ShardPlacement withInSync(List<NodeId> nodes) {
    return new ShardPlacement(leader, assigned, nodes);
  }
}
