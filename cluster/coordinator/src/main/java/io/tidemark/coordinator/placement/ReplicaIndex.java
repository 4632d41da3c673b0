package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.types.NodeId;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One placement by node, so that checking it costs a step for each node and not for each replica.
 */
public final class ReplicaIndex {
  private final long version;
  private final List<List<NodeId>> assigned;
  private final SortedMap<NodeId, BitSet> inSync = new TreeMap<>();
  private final SortedSet<NodeId> assignedNodes = new TreeSet<>();
  private final BitSet unsettled = new BitSet();
  private final List<NodeId> inSyncNodes;
  private final boolean lacksReplicas;

  ReplicaIndex(Placement placement) {
    version = placement.version();
    assigned = placement.shards().stream().map(ShardPlacement::assigned).toList();
    for (int shard = 0; shard < assigned.size(); shard++) {
      ShardPlacement replicas = placement.shards().get(shard);
      assignedNodes.addAll(replicas.assigned());
      for (NodeId node : replicas.inSync()) {
        inSync.computeIfAbsent(node, _ -> new BitSet()).set(shard);
      }
      unsettled.set(
          shard,
          replicas.inSync().size() != replicas.assigned().size()
              || !replicas.inSync().containsAll(replicas.assigned()));
    }
    inSyncNodes = List.copyOf(inSync.keySet());
    lacksReplicas =
        !placement.shards().stream()
            .map(ShardPlacement::inSync)
            .allMatch(placement.redundancy()::isMetBy);
  }

  long version() {
    return version;
  }

  /** Returns each shard's assigned workers. */
  List<List<NodeId>> assigned() {
    return assigned;
  }

  SortedSet<NodeId> assignedNodes() {
    return assignedNodes;
  }

  /** Returns the shards of which each node has a replica in sync. */
  public SortedMap<NodeId, BitSet> inSync() {
    return inSync;
  }

  /** Returns the nodes that commits wait for. */
  public List<NodeId> inSyncNodes() {
    return inSyncNodes;
  }

  /** Returns whether some shard has too few replicas in sync, or too few machines, for a commit. */
  public boolean lacksReplicas() {
    return lacksReplicas;
  }

  /** Returns the shards whose replicas in sync are not exactly the assigned ones. */
  public BitSet unsettled() {
    return unsettled;
  }
}
