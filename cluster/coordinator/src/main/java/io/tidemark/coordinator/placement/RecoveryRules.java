package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Redundancy;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rules that say which replicas of a shard are in sync, and so whether data survives. A replica
 * counts only for what its node has shown that its disk holds, so an empty or old disk is never
 * promoted, whatever the placement says of it.
 *
 * @param isTrusted false for a node that commits should not wait for if they can help it
 * @param isOutOfReach true for one that they would wait for in vain, so that it needs a successor
 */
record RecoveryRules(
    Redundancy redundancy, Predicate<NodeId> isTrusted, Predicate<NodeId> isOutOfReach) {
  /**
   * Returns the replicas that a new generation starts with, or null if no running node has one.
   *
   * @param holds whether a node is up and has shown the last committed epoch of this shard
   * @param up all running workers, since a restored or abandoned replica may be on any of them
   */
  @Nullable ShardPlacement survivors(
      ShardPlacement shard, Predicate<NodeId> holds, List<NodeId> up) {
    List<NodeId> valid = shard.holders().stream().filter(holds).toList();
    valid = valid.isEmpty() ? up.stream().filter(holds).limit(1).toList() : valid;
    return valid.isEmpty() ? null : shard.withInSync(trusted(valid));
  }

  /**
   * Returns the replicas within a generation. Those that lack the last committed epoch are dropped.
   * One that has moved is given up only once all the shard's assigned replicas are in sync.
   *
   * @param admit whether replicas that have caught up may join
   */
  ShardPlacement adjust(
      ShardPlacement shard, List<NodeId> assigned, Predicate<NodeId> holds, boolean admit) {
    NodeId leader = shard.leader();
    List<NodeId> inSync =
        new ArrayList<>(
            trusted(
                (admit ? shard.holders() : shard.inSync())
                    .stream().filter(node -> node.equals(leader) || holds.test(node)).toList()));
    if (!inSync.contains(leader)) {
      inSync.add(leader);
    }
    if (inSync.containsAll(assigned) && redundancy.isMetBy(assigned)) {
      inSync.removeIf(node -> !assigned.contains(node) && !node.equals(leader));
    }
    return new ShardPlacement(leader, assigned, inSync);
  }

  private List<NodeId> trusted(List<NodeId> valid) {
    List<NodeId> trusted = valid.stream().filter(isTrusted).toList();
    if (redundancy.isMetBy(trusted)) {
      return trusted;
    }
    List<NodeId> reached = valid.stream().filter(isOutOfReach.negate()).toList();
    return reached.isEmpty() ? valid : reached;
  }
}
