package io.tidemark.coordinator;

import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator.RollCallStatus;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Whom a coordinator must hear after its start. If a majority has restarted, any number of disks
 * may be old copies, and the one worker that is down may alone know of later commits. So every
 * worker with a replica must agree with the log, unless a majority of the coordinators is past
 * that. It belongs to the coordinator's loop.
 */
final class RollCall {
  private final NodeId self;
  private final Set<NodeId> passedOn = new TreeSet<>();
  private final Set<NodeId> lost = new TreeSet<>();
  private final Set<NodeId> back = new HashSet<>();
  private final Map<NodeId, Boolean> isOverAt = new HashMap<>();

  /** Drawn up once, so that no later placement can strike a worker off for its silence. */
  private @Nullable SortedSet<NodeId> awaited;

  /** Kept, since each report of a thousand workers asks for it. */
  private @Nullable String wait;

  private long firstEpoch = Long.MAX_VALUE;

  RollCall(NodeId self) {
    this.self = self;
  }

  /** Takes nodes that this one's options say are gone for good, before the list is drawn up. */
  void giveUp(Set<NodeId> nodes) {
    passedOn.addAll(nodes);
    lost.addAll(nodes);
  }

  /** Draws the list up from a log that has caught up, unless that is done. */
  void begin(Placement placement, Predicate<NodeId> agrees) {
    if (awaited == null) {
      awaited =
          placement.shards().stream()
              .flatMap(shard -> shard.holders().stream())
              .collect(Collectors.toCollection(TreeSet::new));
      // This node's own worker has the same disk as the log, and so proves nothing.
      awaited.removeIf(agrees.or(lost::contains).or(self::equals));
    }
  }

  /** Nobody's word holds against a worker that has been heard, since it may witness commits. */
  void heard(NodeId worker) {
    back.add(worker);
    passedOn.remove(worker);
    lost.remove(worker);
  }

  /**
   * Takes the last epoch of a log that has caught up. Once commits go on, the operator's word is no
   * longer passed on: paused or cut off, this node would miss a worker's return.
   */
  void reach(long epoch, List<NodeId> voters) {
    firstEpoch = Math.min(firstEpoch, epoch);
    if (!passedOn.isEmpty() && epoch > firstEpoch && isOverAtMajority(voters)) {
      passedOn.clear();
    }
  }

  private boolean isOverAtMajority(List<NodeId> voters) {
    Predicate<NodeId> isOver =
        voter -> voter.equals(self) ? status().isOver() : isOverAt.getOrDefault(voter, false);
    return voters.stream().filter(isOver).count() > voters.size() / 2;
  }

  void strikeOff(NodeId worker) {
    if (awaited != null && awaited.remove(worker)) {
      wait = null;
    }
  }

  /** Ends the wait, because running coordinators are known to have the current log. */
  void waive() {
    awaited = new TreeSet<>();
  }

  /** Returns whether the operator has told some coordinator not to wait for this worker. */
  boolean isLost(NodeId worker) {
    return lost.contains(worker);
  }

  RollCallStatus status() {
    return new RollCallStatus(awaited != null && awaited.isEmpty(), List.copyOf(passedOn));
  }

  void accept(NodeId coordinator, RollCallStatus status) {
    if (!coordinator.equals(self)) {
      isOverAt.put(coordinator, status.isOver());
      for (NodeId worker : status.lostWorkers()) {
        if (!back.contains(worker)) {
          lost.add(worker);
          strikeOff(worker);
        }
      }
    }
  }

  /** Returns whom this node waits for, or an empty string. */
  String obstacle(List<NodeId> voters) {
    if (doesMajoritySay(true, voters)) {
      waive();
    }
    if (status().isOver()) {
      // This node may have run on while it missed the commits that the others have since lost.
      return doesMajoritySay(false, voters)
          ? "the other coordinators, which have restarted, to hear from the workers"
          : "";
    }
    if (wait == null) {
      wait =
          "the workers to confirm that its log is current; %s have not. Start them, or if they are gone for good, name them in a coordinator's --lost-workers"
              .formatted(awaited);
    }
    return wait;
  }

  private boolean doesMajoritySay(boolean isOver, List<NodeId> voters) {
    return voters.stream().filter(voter -> isOverAt.getOrDefault(voter, !isOver) == isOver).count()
        > voters.size() / 2;
  }
}
