package io.tidemark.coordinator.placement;

import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator.Wait;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Decides when to give up on a commit that does not come, although every node's heartbeat arrives
 * and {@link SlowWorkers} has not helped. A node is blamed only if the evidence points at it and
 * not at most of the others too.
 */
public final class StallDetector {
  private static final int OVERHEADS_PER_ROLLBACK = 8;

  private final Clock clock;

  /** For how long the next commit has waited for each node's own work. */
  private final Map<NodeId, Long> workedNanos = new HashMap<>();

  private Map<NodeId, Wait> judgedWaits = Map.of();
  private long judgedOverdueNanos;
  private long excusedNanos;
  private long usualNanos;
  private long quietSinceNanos;
  private long rolledBackNanos;

  /** How many checks since the last commit have found a node deaf. */
  private int deafChecks;

  /** How many rollbacks have lately followed each other. Each doubles the patience. */
  private int rollbacks;

  /** Whether the last rollback left a node out. */
  private boolean blamed;

  /**
   * What the next commit waits for.
   *
   * @param sealedNanos for how long all members have been done with it, or 0
   * @param nodes how many nodes it needs
   * @param stragglers those that owe their part, each with those that it waits for in turn
   * @param deaf those whose reports show that the leader's messages do not reach them
   */
  public record Holdup(
      long overdueNanos,
      long sealedNanos,
      int nodes,
      SortedMap<NodeId, Wait> stragglers,
      List<NodeId> deaf) {
    /** Drops the word of nodes whose reports are late. Their silence is judged elsewhere. */
    public Holdup believing(Predicate<NodeId> isPrompt) {
      SortedMap<NodeId, Wait> believed = new TreeMap<>(stragglers);
      believed.replaceAll((node, wait) -> isPrompt.test(node) ? wait : Wait.NONE);
      return new Holdup(
          overdueNanos, sealedNanos, nodes, believed, deaf.stream().filter(isPrompt).toList());
    }

    Holdup without(long excusedNanos) {
      long left = overdueNanos - excusedNanos;
      return new Holdup(left, Math.min(left, sealedNanos), nodes, stragglers, deaf);
    }

    /** Returns the stragglers that wait for no other. */
    List<NodeId> atWork() {
      return stragglers.entrySet().stream()
          .filter(straggler -> straggler.getValue().nodes().isEmpty())
          .map(Map.Entry::getKey)
          .toList();
    }

    boolean isMinority(Collection<NodeId> some) {
      return !some.isEmpty() && 2 * some.size() < nodes;
    }
  }

  /**
   * What to do.
   *
   * @param culprits the nodes to stop relying on
   * @param rollBack whether the uncommitted epochs cannot be finished without them
   */
  public record Verdict(List<NodeId> culprits, boolean rollBack) {}

  public StallDetector(Clock clock) {
    this.clock = clock;
    quietSinceNanos = clock.nanos();
  }

  /** Learns from an epoch that has committed this long after its barrier. */
  public void committed(long tookNanos, Timings timings) {
    forgetHoldup();
    // One long wait, as for a second replica, says little about the epochs to come.
    long counted = Math.min(tookNanos, 2 * timings.silence().toNanos());
    usualNanos += (counted - usualNanos) / PlacementLimits.OUTLIER;
    // If it helped to leave a node out, the patience was not too short.
    if (rollbacks > 0
        && (blamed || clock.nanos() - rolledBackNanos > PlacementLimits.WORK_PATIENCE.toNanos())) {
      blamed = false;
      rollbacks--;
      rolledBackNanos = clock.nanos();
    }
  }

  /** Counts the wait so far against nobody, since messages may merely lie in a busy worker. */
  public void excuse(long overdueNanos) {
    forgetHoldup();
    excusedNanos = overdueNanos;
  }

  /** Returns how long a commit may wait for a message. */
  long patienceNanos(Timings timings) {
    return Math.max(
        Math.min(
            timings.silence().toNanos() << rollbacks,
            PlacementLimits.LONGEST_MESSAGE_PATIENCE.toNanos()),
        PlacementLimits.OUTLIER * usualNanos);
  }

  /**
   * Returns whether to give up on a former member's last epochs, since to run them again is quicker
   * than to wait long for a slow worker.
   */
  public static boolean isSlowToHandOver(Duration waited, long overdueNanos, Timings timings) {
    // A large cluster takes seconds over a rollback, so it lets commits that do come go on.
    long rollbackNanos = OVERHEADS_PER_ROLLBACK * timings.overhead().toNanos();
    return waited.toNanos() > PlacementLimits.LATE_COMMIT_NANOS
        && overdueNanos > timings.roundTrip().toNanos() + rollbackNanos;
  }

  /**
   * Judges the holdup, which the caller reports at every check.
   *
   * @param mayHang false for a node that is out already, or whose disk explains its delay
   */
  public Optional<Verdict> judge(Holdup whole, Timings timings, Predicate<NodeId> mayHang) {
    excusedNanos = Math.min(excusedNanos, whole.overdueNanos);
    Holdup holdup = whole.without(excusedNanos);
    long patienceNanos = patienceNanos(timings);
    List<NodeId> atWork = holdup.atWork();
    boolean hasMoved = !judgedWaits.isEmpty() && !judgedWaits.equals(holdup.stragglers);
    judgedWaits = holdup.stragglers;
    if (holdup.stragglers.isEmpty() || !atWork.isEmpty() || hasMoved) {
      quietSinceNanos = clock.nanos();
    }
    long passedNanos = Math.max(0, holdup.overdueNanos - judgedOverdueNanos);
    judgedOverdueNanos = holdup.overdueNanos;
    atWork.forEach(node -> workedNanos.merge(node, passedNanos, Long::sum));
    // A node that wakes from a pause seems deaf for a moment too, so it must go on reporting so.
    deafChecks += holdup.isMinority(holdup.deaf) ? 1 : 0;
    if (holdup.isMinority(holdup.deaf)
        && deafChecks * timings.check().toNanos() > timings.deafNanos()) {
      return rollBack(holdup.deaf);
    }
    // Lanes apply an epoch's deltas before any later work, so no hot key explains this wait.
    List<NodeId> hanging = atWork.stream().filter(mayHang).toList();
    if (holdup.sealedNanos > patienceNanos && holdup.isMinority(atWork) && !hanging.isEmpty()) {
      return Optional.of(new Verdict(hanging, false));
    }
    if (atWork.isEmpty()) {
      if (Math.min(holdup.overdueNanos, clock.nanos() - quietSinceNanos) <= patienceNanos) {
        return Optional.empty();
      }
      List<NodeId> culprits = losersOfMessages(holdup);
      // Further doublings would only make a later wait for a worker that hangs last for minutes.
      rollbacks -= patienceNanos >= PlacementLimits.LONGEST_MESSAGE_PATIENCE.toNanos() ? 1 : 0;
      return rollBack(culprits);
    }
    long limitNanos = Math.max(patienceNanos, PlacementLimits.WORK_PATIENCE.toNanos() << rollbacks);
    if (holdup.isMinority(atWork)) {
      // When all are short of CPU time, they take turns at being the last.
      boolean standsOut =
          atWork.stream().anyMatch(node -> 4 * workedNanos.getOrDefault(node, 0L) > 3 * limitNanos);
      return holdup.overdueNanos > (standsOut ? limitNanos : 2 * limitNanos)
          ? rollBack(atWork)
          : Optional.empty();
    }
    return holdup.overdueNanos > 2 * limitNanos ? rollBack(List.of()) : Optional.empty();
  }

  private void forgetHoldup() {
    deafChecks = 0;
    judgedWaits = Map.of();
    judgedOverdueNanos = 0;
    excusedNanos = 0;
    workedNanos.clear();
  }

  private Optional<Verdict> rollBack(List<NodeId> culprits) {
    forgetHoldup();
    blamed = !culprits.isEmpty();
    rollbacks = Math.min(PlacementLimits.MOST_DOUBLINGS, rollbacks + 1);
    rolledBackNanos = clock.nanos();
    return Optional.of(new Verdict(culprits, true));
  }

  /**
   * Returns the node that most complaints point at. One lost message says nothing against either
   * end, so a single complaint, or a tie, counts only if a rollback has just failed to help. Then
   * further nodes are added until no complaint is left, as when two zones are cut apart.
   */
  private List<NodeId> losersOfMessages(Holdup holdup) {
    // Those who are further on only wait because of the first.
    int first = holdup.stragglers.values().stream().mapToInt(Wait::step).min().orElse(0);
    SortedMap<NodeId, Wait> waits = new TreeMap<>(holdup.stragglers);
    waits.values().removeIf(wait -> wait.step() != first);
    List<NodeId> losers = new ArrayList<>();
    for (SortedMap<NodeId, Integer> complaints = complaints(waits, losers);
        !complaints.isEmpty();
        complaints = complaints(waits, losers)) {
      var most = Collections.max(complaints.entrySet(), Map.Entry.comparingByValue());
      losers.add(most.getKey());
      if (rollbacks == 0) {
        boolean standsOut =
            most.getValue() > 1 && Collections.frequency(complaints.values(), most.getValue()) == 1;
        return standsOut ? losers : List.of();
      }
      if (losers.size() > 1 && 2 * losers.size() > holdup.nodes) {
        return losers.subList(0, 1);
      }
    }
    return losers;
  }

  /** Counts the complaints that would remain without some nodes. */
  private static SortedMap<NodeId, Integer> complaints(
      SortedMap<NodeId, Wait> waits, List<NodeId> without) {
    SortedMap<NodeId, Integer> complaints = new TreeMap<>();
    waits.forEach((node, wait) -> {
      List<NodeId> awaited =
          wait.nodes().stream().filter(other -> !without.contains(other)).toList();
      if (!without.contains(node) && !awaited.isEmpty()) {
        awaited.forEach(other -> complaints.merge(other, 1, Integer::sum));
        // A node that hears from none of several others is more likely the one that is cut off.
        complaints.merge(node, awaited.size() > 1 ? 2 : 0, Integer::sum);
      }
    });
    return complaints;
  }
}
