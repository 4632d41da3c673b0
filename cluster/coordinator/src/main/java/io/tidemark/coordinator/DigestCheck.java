package io.tidemark.coordinator;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.Catalog;
import io.tidemark.protocol.ReplicaDigest;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Compares the replicas in folders that do not name their cluster. Two clusters of release 0.1.0
 * can have the same id and the same stamps, so only the rows tell them apart. The log keeps what
 * the first replicas agree on, and later ones are held to that.
 */
final class DigestCheck {
  private final WorkerHeartbeats workers;
  private final Set<NodeId> anonymous = new TreeSet<>();

  DigestCheck(WorkerHeartbeats workers) {
    this.workers = workers;
  }

  /** Takes note of a worker whose status has just come. */
  void heard(NodeId worker) {
    if (workers.status(worker).digests().isEmpty()) {
      anonymous.remove(worker);
    } else {
      anonymous.add(worker);
    }
  }

  /** Returns whether a worker has other rows than the log says. */
  boolean isStranger(ClusterState state, NodeId worker) {
    if (!anonymous.contains(worker)) {
      return false;
    }
    Map<Long, Map<Integer, ReplicaDigest>> byEpoch = new HashMap<>();
    for (ReplicaDigest agreed : state.digests()) {
      ReplicaDigest own =
          byEpoch
              .computeIfAbsent(agreed.epoch(), epoch -> digestsOf(worker, state, epoch))
              .get(agreed.shard());
      if (own != null && !liveSums(own, state).equals(liveSums(agreed, state))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the digests that the log lacks. They are agreed on if there is no obstacle. */
  List<ReplicaDigest> unlogged(ClusterState state) {
    return unloggedByShard(state).values().stream()
        .map(replicas -> replicas.values().iterator().next())
        .toList();
  }

  /** Returns why the replicas must not be used yet, or an empty string. */
  String obstacle(ClusterState state) {
    Set<NodeId> awaited = new TreeSet<>();
    for (var shard : unloggedByShard(state).entrySet()) {
      SortedMap<NodeId, ReplicaDigest> replicas = shard.getValue();
      Map<Map<RelationId, Long>, List<NodeId>> sides = new LinkedHashMap<>();
      replicas.forEach((worker, digest) ->
          sides.computeIfAbsent(liveSums(digest, state), _ -> new ArrayList<>()).add(worker));
      if (sides.size() > 1) {
        return "an operator: the groups of workers %s have different rows in shard %d, so some have the folders of another cluster with this id, such as a restored copy. Start those on their right folders, or on empty ones, and keep the stray folders aside"
            .formatted(sides.values(), shard.getKey());
      }
      state.placement().shards().get(shard.getKey()).inSync().stream()
          .filter(node -> replicas.size() == 1 ? !workers.isUp(node) : workers.isLoading(node))
          .forEach(awaited::add);
    }
    return awaited.isEmpty()
        ? ""
        : "the workers %s, to compare replicas whose folders do not name their cluster. Start them, or for one that is gone for good, a node of its name on an empty folder"
            .formatted(awaited);
  }

  private Map<Integer, SortedMap<NodeId, ReplicaDigest>> unloggedByShard(ClusterState state) {
    if (anonymous.isEmpty()) {
      return Map.of();
    }
    long epoch = state.history().latest().epoch();
    SortedMap<Integer, SortedMap<NodeId, ReplicaDigest>> shards = new TreeMap<>();
    for (NodeId worker : anonymous) {
      if (workers.isUp(worker)) {
        digestsOf(worker, state, epoch)
            .forEach((shard, digest) ->
                shards.computeIfAbsent(shard, _ -> new TreeMap<>()).put(worker, digest));
      }
    }
    state.digests().stream()
        .filter(agreed -> agreed.epoch() == epoch)
        .forEach(agreed -> shards.remove(agreed.shard()));
    return shards.headMap(state.placement().shards().size());
  }

  /** Leaves out the replicas whose epoch of that number was rolled back. */
  private Map<Integer, ReplicaDigest> digestsOf(NodeId worker, ClusterState state, long epoch) {
    BitSet held = workers.holding(worker, state.placement(), epoch);
    Map<Integer, ReplicaDigest> byShard = new HashMap<>();
    for (ReplicaDigest digest : workers.status(worker).digests()) {
      if (digest.epoch() == epoch && held.get(digest.shard())) {
        byShard.put(digest.shard(), digest);
      }
    }
    return byShard;
  }

  /** Leaves out dropped relations, which each replica collects in its own time. */
  private static Map<RelationId, Long> liveSums(ReplicaDigest digest, ClusterState state) {
    Catalog catalog = state.history().newestCatalog();
    Map<RelationId, Long> sums = new TreeMap<>(digest.sums());
    sums.keySet()
        .removeIf(id ->
            id.value() >= Catalog.FIRST_USER_ID
                && id.value() < catalog.nextId()
                && catalog.find(id).isEmpty());
    return sums;
  }
}
