package io.tidemark.coordinator;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.protocol.KnownHistory;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ShardPlacement;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Compares the log with what the workers know. Coordinators vouch only for each other, so without
 * this a sole coordinator with an old disk, or a majority of them, would serve an earlier epoch and
 * commit others in the place of those that it has lost.
 */
final class HistoryCheck {
  private final NodeId self;
  private final String machine;
  private final WorkerHeartbeats workers;
  private final RollCall rollCall;
  private final int startingWorkers;
  private final BooleanSupplier knowsItsCluster;
  private boolean vouchedFor;
  private long servedByLeader;

  /** Takes the number of workers that this node's options say the cluster has. */
  HistoryCheck(
      NodeId self,
      String machine,
      WorkerHeartbeats workers,
      RollCall rollCall,
      int startingWorkers,
      BooleanSupplier knowsItsCluster) {
    this.self = self;
    this.machine = machine;
    this.workers = workers;
    this.rollCall = rollCall;
    this.startingWorkers = startingWorkers;
    this.knowsItsCluster = knowsItsCluster;
  }

  boolean isVouchedFor() {
    return vouchedFor;
  }

  /** Takes the leader's word for an epoch, since a follower may not hear the workers itself. */
  void leaderServes(long epoch) {
    servedByLeader = epoch;
  }

  /** Takes note of a worker whose status has just come. */
  void heard(ClusterState state, NodeId worker) {
    rollCall.heard(worker);
    if (!vouchedFor && agrees(state, worker)) {
      rollCall.strikeOff(worker);
    }
  }

  /** Returns why this state must be neither served nor extended, or an empty string. */
  String obstacle(ClusterState state, List<NodeId> voters) {
    if (!state.workersAhead().isEmpty()) {
      return "an operator: the workers %s have seen commits that the coordinators' log lacks, so the log is from an old disk. Put the coordinators' current disks back, or give up those commits by starting these workers on empty folders. Do the same if their folders are those of another cluster with this id, and keep those aside"
          .formatted(state.workersAhead());
    }
    rollCall.begin(state.placement(), worker -> agrees(state, worker));
    rollCall.reach(state.history().latest().epoch(), voters);
    if (state.placement().version() == 0) {
      return "";
    }
    String absent = rollCall.obstacle(voters);
    if (vouchedFor || !absent.isEmpty()) {
      return absent;
    }
    // The log of a single node cannot know of later workers, but the options may.
    int needed =
        voters.size() <= 1 && state.placement().redundancy().replicas() == 1
            ? Math.min(2, startingWorkers)
            : 1;
    vouchedFor = workers.known().stream().filter(worker -> agrees(state, worker)).count() >= needed;
    return vouchedFor
        ? ""
        : "the workers to confirm that its log is current; fewer than %d have. Start the others, or for one that is gone for good, a node of its name on an empty folder"
            .formatted(needed);
  }

  private boolean agrees(ClusterState state, NodeId worker) {
    return !isStranger(state, worker) && knows(worker, known -> includes(state, known));
  }

  /**
   * Returns whether a commit would be missed if the coordinators lost it, and so may be served.
   * That takes notes on the workers' disks, so many that no shard can commit again without one.
   *
   * <p>Several coordinators also answer while a shard lacks workers, so for such a shard the notes
   * of those that are up must do.
   */
  boolean isWitnessed(long epoch, ClusterState state, int voters) {
    Placement placement = state.placement();
    Predicate<NodeId> hasKept = node -> knows(node, known -> known.keptEpoch() >= epoch);
    if (voters <= 1) {
      Predicate<NodeId> counts = hasKept.or(node -> sharesDisk(node, placement));
      return placement.redundancy().replicas() == 1
          || placement.shards().stream().allMatch(shard -> couldCommit(placement, shard, counts));
    }
    // The floor never passes what a leader has served.
    return epoch <= Math.max(servedByLeader, state.history().floor())
        || (placement.shards().stream()
                .allMatch(shard ->
                    couldCommit(placement, shard, hasKept)
                        || shard.holders().stream().filter(workers::isUp).allMatch(hasKept))
            && workers.known().stream().anyMatch(hasKept));
  }

  private static boolean couldCommit(
      Placement placement, ShardPlacement shard, Predicate<NodeId> chosen) {
    return placement.redundancy().isMetBy(shard.holders().stream().filter(chosen).toList());
  }

  /**
   * Returns whether a worker is another cluster's, or has replicas that neither its folder nor the
   * placement shows to be this one's. The folders of release 0.1.0 do not say which of two clusters
   * with one id they belong to.
   */
  boolean isStranger(ClusterState state, NodeId worker) {
    Placement placement = state.placement();
    return knows(worker, known -> known.beganApartFrom(placement.lineage()))
        // A worker with no place may have joined a cluster of which this is an old, lone node.
        || (!knowsItsCluster.getAsBoolean()
            && placement.addresses().containsKey(worker)
            && knows(worker, known -> known.wasNamedApartFrom(placement.lineage())))
        || (placement.version() > 0
            && (!placement.addresses().containsKey(worker)
                || knows(worker, placement::partedBeforeIds))
            && knows(worker, known -> known.generation() > 0)
            && workers.status(worker).anonymous());
  }

  /** Returns whether this worker has just shown that it belongs among those ahead, or no more. */
  boolean hasNews(ClusterState state, NodeId worker) {
    return isAhead(state, worker) != state.workersAhead().contains(worker);
  }

  /**
   * Returns the workers that know more than the log. Only a leader can tell, since a follower
   * always trails, and only once a record that it appends afterwards has committed.
   */
  List<NodeId> ahead(ClusterState state) {
    return Stream.concat(state.workersAhead().stream(), workers.known().stream())
        .distinct()
        .filter(worker -> isAhead(state, worker))
        .sorted()
        .toList();
  }

  /** A worker knows less after a restart, so it counts as ahead until its folder is emptied. */
  private boolean isAhead(ClusterState state, NodeId worker) {
    return state.workersAhead().contains(worker)
        ? !knows(worker, KnownHistory.NONE::equals)
        : !isStranger(state, worker) && knows(worker, known -> !includes(state, known));
  }

  private boolean knows(NodeId worker, Predicate<KnownHistory> test) {
    KnownHistory known = workers.known().contains(worker) ? workers.status(worker).history() : null;
    return known != null && test.test(known);
  }

  private static boolean includes(ClusterState state, KnownHistory known) {
    Placement placement = state.placement();
    // A worker that was filled from a backup has an epoch before the cluster has.
    return placement.follows(known)
        && (placement.version() == 0
            || known.committed().epoch() <= state.history().latest().epoch());
  }

  /** Where commits need two machines, the nodes of one may have one disk. */
  private boolean sharesDisk(NodeId worker, Placement placement) {
    return worker.equals(self)
        || (placement.redundancy().machines() > 1
            && machine.equals(placement.redundancy().machineOf().get(worker)));
  }
}
