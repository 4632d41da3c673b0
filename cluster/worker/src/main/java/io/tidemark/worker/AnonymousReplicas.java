package io.tidemark.worker;

import static java.util.Objects.requireNonNull;

import io.tidemark.protocol.Lineage;
import io.tidemark.protocol.Placement;
import io.tidemark.storage.Store;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;

/**
 * Decides what becomes of the replicas in a folder that does not name its cluster, as release 0.1.0
 * left it. A cluster and its restored copy use the same stamps for other rows. So a replica that
 * seems merely behind may be the other's, and catching it up would mix the two.
 */
final class AnonymousReplicas {
  private AnonymousReplicas() {}

  /**
   * Returns false if the placement rests on what an earlier process reported, maybe of another
   * folder.
   */
  static boolean canBeJudgedBy(Placement placement, NodeId self, long incarnation) {
    return placement.lineage().idOf(placement.generation()) != Lineage.NO_ID
        && placement.members().stream()
            .noneMatch(member -> member.node().equals(self) && member.incarnation() != incarnation);
  }

  /**
   * Removes those that the cluster cannot count on, so that they are copied anew in full. One that
   * only came too late for the recovery stays, since it may be the last with its rows.
   */
  static void removeOutdated(Store store, Placement placement, NodeId self) {
    for (int shard : store.shards().stream().toArray()) {
      Stamp head = requireNonNull(store.shard(shard)).head();
      boolean isCurrent =
          shard < placement.shards().size()
              && placement.survivingEpoch(head) >= placement.base().epoch()
              && (head.generation() < placement.generation()
                  || placement.shards().get(shard).inSync().contains(self));
      if (!isCurrent) {
        store.remove(shard);
      }
    }
  }
}
