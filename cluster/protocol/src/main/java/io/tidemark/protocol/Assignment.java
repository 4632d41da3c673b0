package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of a placement that says who works in an epoch. It can differ from each epoch to the
 * next, so barriers carry it, and a worker acts on no other word of who leads.
 *
 * @param version of the placement that it was taken from
 * @param leaders for each shard, the position of its leader among the members
 */
public record Assignment(
    long version, List<Placement.Member> members, int[] leaders, WorkerGroups grid) {
  public static Assignment of(Placement placement) {
    Map<NodeId, Integer> positions = new HashMap<>();
    placement.members().forEach(member -> positions.put(member.node(), positions.size()));
    return new Assignment(
        placement.version(),
        placement.members(),
        placement.shards().stream()
            .mapToInt(shard -> positions.getOrDefault(shard.leader(), -1))
            .toArray(),
        placement.grid());
  }

  public List<NodeId> memberNodes() {
    return members.stream().map(Placement.Member::node).toList();
  }

  /** Returns the timings of the epochs that these members work in. */
  public Timings timings() {
    return grid.timings().among(members.size());
  }

  public NodeId leader(int shard) {
    return members.get(leaders[shard]).node();
  }

  /** Returns the position of this life of a worker among the members, or -1. */
  public int positionOf(NodeId node, long incarnation) {
    for (int i = 0; i < members.size(); i++) {
      if (members.get(i).node().equals(node) && members.get(i).incarnation() == incarnation) {
        return i;
      }
    }
    return -1;
  }

  /** Returns whether another assignment has the same members, leaders and groups. */
  public boolean worksLike(Assignment other) {
    return members.equals(other.members)
        && Arrays.equals(leaders, other.leaders)
        && grid.equals(other.grid);
  }
}
