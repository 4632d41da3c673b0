package io.tidemark.coordinator;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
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
  private final RollCall rollCall;
  private final Set<NodeId> reporting = new TreeSet<>();

  DigestCheck(WorkerHeartbeats workers, RollCall rollCall) {
    this.rollCall = rollCall;
    this.workers = workers;
  }

  /** Takes note of a worker whose status has just come. */
  void heard(NodeId worker) {
    if (workers.status(worker).digests().isEmpty()) {
      reporting.remove(worker);
    } else {
      reporting.add(worker);
    }
  }

  /** Returns whether a worker has other rows than the log says. */
  boolean isStranger(ClusterState state, NodeId worker) {
    if (!reporting.contains(worker)) {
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
    return unloggedVersions(state).stream()
        .map(replicas -> replicas.firstEntry().getValue())
        .toList();
  }

  /** Returns why the replicas must not be used yet, or an empty string. */
  String obstacle(ClusterState state) {
    Set<NodeId> awaited = new TreeSet<>();
    for (SortedMap<NodeId, ReplicaDigest> replicas : unloggedVersions(state)) {
      int shard = replicas.firstEntry().getValue().shard();
      Map<Map<RelationId, Long>, List<NodeId>> sides = new LinkedHashMap<>();
      replicas.forEach((worker, digest) ->
          sides.computeIfAbsent(liveSums(digest, state), _ -> new ArrayList<>()).add(worker));
      if (sides.size() > 1) {
        return "an operator: the groups of workers %s have different rows in shard %d, so some have the folders of another cluster with this id, such as a restored copy. Start those on their right folders, or on empty ones, and keep the stray folders aside"
            .formatted(sides.values(), shard);
      }
      boolean isUnproven = replicas.size() == 1 && workers.status(replicas.firstKey()).anonymous();
      state.placement().shards().get(shard).inSync().stream()
          .filter(node -> isUnproven ? !workers.isUp(node) : workers.isLoading(node))
          .filter(node -> !rollCall.isLost(node))
          .forEach(awaited::add);
    }
    return awaited.isEmpty()
        ? ""
        : "the workers %s, to compare replicas whose folders do not name their cluster. Start them, or if they are gone for good, name them in a coordinator's --lost-workers"
            .formatted(awaited);
  }

  /** Returns the workers' digests for each shard, at the last commit and at each pin. */
  private List<SortedMap<NodeId, ReplicaDigest>> unloggedVersions(ClusterState state) {
    if (reporting.isEmpty()) {
      return List.of();
    }
    long latest = state.history().latest().epoch();
    Map<Integer, SortedMap<NodeId, ReplicaDigest>> shards = byShard(state, latest);
    state.digests().stream()
        .filter(agreed -> agreed.epoch() == latest)
        .forEach(agreed -> shards.remove(agreed.shard()));
    List<SortedMap<NodeId, ReplicaDigest>> versions = new ArrayList<>(shards.values());
    for (long pin : state.history().pinnedEpochs()) {
      Map<Integer, SortedMap<NodeId, ReplicaDigest>> pinned = byShard(state, pin);
      pinned.keySet().retainAll(shards.keySet());
      versions.addAll(pinned.values());
    }
    return versions;
  }

  private Map<Integer, SortedMap<NodeId, ReplicaDigest>> byShard(ClusterState state, long epoch) {
    SortedMap<Integer, SortedMap<NodeId, ReplicaDigest>> shards = new TreeMap<>();
    for (NodeId worker : reporting) {
      if (workers.isUp(worker)) {
        digestsOf(worker, state, epoch)
            .forEach((shard, digest) ->
                shards.computeIfAbsent(shard, _ -> new TreeMap<>()).put(worker, digest));
      }
    }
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
