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

/** One placement by node, so that checking it costs a step for each node and not for each copy. */
public final class ReplicaIndex {
  private final long version;
  private final List<List<NodeId>> homes;
  private final SortedMap<NodeId, BitSet> inSync = new TreeMap<>();
  private final SortedSet<NodeId> homeNodes = new TreeSet<>();
  private final BitSet unsettled = new BitSet();
  private final List<NodeId> inSyncNodes;
  private final boolean lacksCopies;

  ReplicaIndex(Placement placement) {
    version = placement.version();
    homes = placement.shards().stream().map(ShardPlacement::homes).toList();
    for (int shard = 0; shard < homes.size(); shard++) {
      ShardPlacement copies = placement.shards().get(shard);
      homeNodes.addAll(copies.homes());
      for (NodeId node : copies.inSync()) {
        inSync.computeIfAbsent(node, _ -> new BitSet()).set(shard);
      }
      unsettled.set(
          shard,
          copies.inSync().size() != copies.homes().size()
              || !copies.inSync().containsAll(copies.homes()));
    }
    inSyncNodes = List.copyOf(inSync.keySet());
    lacksCopies =
        placement.shards().stream()
            .anyMatch(shard -> shard.inSync().size() < placement.minCopies());
  }

  long version() {
    return version;
  }

  /** Returns each shard's homes. */
  List<List<NodeId>> homes() {
    return homes;
  }

  SortedSet<NodeId> homeNodes() {
    return homeNodes;
  }

  /** Returns the shards of which each node has a copy in sync. */
  public SortedMap<NodeId, BitSet> inSync() {
    return inSync;
  }

  /** Returns the nodes that commits wait for. */
  public List<NodeId> inSyncNodes() {
    return inSyncNodes;
  }

  /** Returns whether some shard has too few copies in sync for a commit. */
  public boolean lacksCopies() {
    return lacksCopies;
  }

  /** Returns the shards whose copies in sync are not exactly those at their homes. */
  public BitSet unsettled() {
    return unsettled;
  }
}
