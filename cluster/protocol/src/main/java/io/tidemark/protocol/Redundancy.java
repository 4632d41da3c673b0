package io.tidemark.protocol;

import io.tidemark.types.NodeId;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;

/**
 * What a commit needs of each shard. Two replicas on one machine may share a disk, so machines are
 * counted as well as replicas.
 *
 * @param replicas how many must be in sync
 * @param machines on how many machines those must lie
 * @param machineOf each worker's machine
 */
public record Redundancy(int replicas, int machines, SortedMap<NodeId, String> machineOf) {
  public static final Redundancy NONE = new Redundancy(1, 0, Collections.emptySortedMap());

  private static final int SAFE = 2;

  /** Returns whether a commit may rest on the replicas of these workers alone. */
  public boolean isMetBy(Collection<NodeId> workers) {
    return workers.size() >= replicas && spans(workers, machines);
  }

  /** Returns this with other workers' machines. */
  public Redundancy on(SortedMap<NodeId, String> others) {
    return new Redundancy(replicas, machines, others);
  }

  /** Once each shard has had two replicas, or two machines, no commit is ever made with fewer. */
  public Redundancy raisedTo(List<ShardPlacement> shards) {
    return new Redundancy(
        shards.stream().allMatch(shard -> shard.inSync().size() >= SAFE) ? SAFE : replicas,
        shards.stream().allMatch(shard -> spans(shard.inSync(), SAFE)) ? SAFE : machines,
        machineOf);
  }

  @Override
  public String toString() {
    return replicas + " copies in sync" + (machines < SAFE ? "" : ", on different machines");
  }

  private boolean spans(Collection<NodeId> workers, int count) {
    Set<String> found = new HashSet<>();
    for (NodeId worker : workers) {
      String machine = found.size() < count ? machineOf.get(worker) : null;
      if (machine != null) {
        found.add(machine);
      }
    }
    return found.size() == count;
  }
}
