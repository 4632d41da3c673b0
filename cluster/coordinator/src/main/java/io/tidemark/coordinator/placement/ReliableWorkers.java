package io.tidemark.coordinator.placement;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.runtime.Clock;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which running workers the cluster relies on. The others lead nothing, and commits do not wait for
 * their replicas unless they must. A restart gives a worker a new chance.
 */
public final class ReliableWorkers {
  private static final Logger LOG = LoggerFactory.getLogger(ReliableWorkers.class);

  private final WorkerHeartbeats workers;
  private final LeavingNodes leavers;
  private final Probation<Life> probation;
  private final StarvedMachines starved;
  private final Clock clock;
  private final Map<NodeId, Cause> causes = new HashMap<>();
  private Set<NodeId> stuck = Set.of();
  private Set<NodeId> cutOff = Set.of();
  private Set<NodeId> besideCut = Set.of();
  private long cutSeenNanos;

  private record Life(NodeId node, long incarnation) {}

  ReliableWorkers(Clock clock, WorkerHeartbeats workers, LeavingNodes leavers) {
    this.clock = clock;
    this.workers = workers;
    this.leavers = leavers;
    probation = new Probation<>(clock, PlacementLimits.FIRST_PROBATION);
    starved = new StarvedMachines(clock);
  }

  /** Has {@link StarvedMachines} judge the workers' latest reports. */
  void reviewMachines(Collection<Double> busy, boolean areCommitsLate) {
    Map<String, List<Long>> stops = new HashMap<>();
    for (NodeId node : workers.up()) {
      WorkerStatus status = workers.status(node);
      stops
          .computeIfAbsent(status.machine(), _ -> new ArrayList<>())
          .add(status.delays().stoppedNanos());
    }
    starved.review(stops, busy, areCommitsLate);
  }

  /** Stops relying on a node that is up but holds commits back, or keeps it out. */
  public void withdraw(NodeId node, Cause cause) {
    // Nothing shows whether a hang or a cut is over, so their terms must run out.
    boolean isGraver =
        cause.equals(Cause.DISTANCE)
            && isLeftOut(node)
            && List.of(Cause.HANG, Cause.CUT).contains(causes.get(node));
    if (workers.isUp(node) && !isGraver) {
      noteCause(node, cause);
      probation.impose(life(node));
      probation.prolong(life(node));
      workers.endLeniency(node);
    }
  }

  private void noteCause(NodeId node, Cause cause) {
    if (!isLeftOut(node)) {
      LOG.warn("{} is left out, because {}", node, cause.text());
    }
    causes.put(node, cause);
  }

  /** Leaves out one side of a cut. The other is needed whole, whoever of it has been blamed. */
  public void takeSides(CutSurvey.Sides cut) {
    // Those beyond an earlier cut have done nothing wrong, and may be needed now.
    Stream.concat(cut.larger().stream(), cutOff.stream())
        .filter(node -> workers.isUp(node) && !cut.smaller().contains(node))
        .map(this::life)
        .forEach(probation::pardon);
    keepOut(cut);
  }

  /** Keeps the smaller side from coming back while a cut lasts. */
  public void keepOut(CutSurvey.Sides cut) {
    for (NodeId node : cut.smaller().stream().filter(workers::isUp).toList()) {
      noteCause(node, Cause.CUT);
      probation.renew(life(node));
    }
    cutOff = Set.copyOf(cut.smaller());
    besideCut = Stream.concat(cutOff.stream(), cut.larger().stream()).collect(toUnmodifiableSet());
    cutSeenNanos = clock.nanos();
  }

  /** Takes all that a {@link Rescue} names now, and keeps them out. */
  void setStuck(SortedMap<NodeId, Cause> named) {
    stuck = Set.copyOf(named.keySet());
    named.forEach(this::withdraw);
  }

  boolean isStuck(NodeId node) {
    return stuck.contains(node);
  }

  /**
   * Returns whether commits would wait for the node in vain: it is stuck, or a survey has just
   * found it on the smaller side of a cut.
   */
  boolean isOutOfReach(NodeId node) {
    return isStuck(node) || (cutOff.contains(node) && isCutRecent());
  }

  /** Returns the workers that a survey has just found on either side of a cut. */
  Set<NodeId> besideCut() {
    return isCutRecent() ? besideCut : Set.of();
  }

  private boolean isCutRecent() {
    return clock.nanos() - cutSeenNanos < 2 * PlacementLimits.FIRST_PROBATION.toNanos();
  }

  /**
   * Returns whether commits should wait for a node's replicas. One that is about to stop is relied
   * on as little as one that has held commits back. One that has proved to be only far costs each
   * commit a single round trip, which a third copy is worth.
   */
  public boolean isTrusted(NodeId node) {
    return workers.isUp(node) && !leavers.isStopping(node) && (!isLeftOut(node) || isOnlyFar(node));
  }

  private boolean isOnlyFar(NodeId node) {
    return Cause.DISTANCE.equals(causes.get(node))
        && leftOutFor(node).compareTo(PlacementLimits.FIRST_PROBATION) >= 0;
  }

  /** Returns whether a node may lead shards, read partitions and relay. */
  public boolean mayLead(NodeId node) {
    return isTrusted(node) && !isLeftOut(node) && !isRelieved(node);
  }

  /** Returns whether a node is up, on a machine that is too short of CPU time to lead. */
  public boolean isRelieved(NodeId node) {
    return workers.isUp(node) && starved.isRelieved(workers.status(node).machine());
  }

  /** Returns whether a node is up, and on probation. */
  public boolean isLeftOut(NodeId node) {
    return workers.isUp(node) && probation.applies(life(node));
  }

  /** Returns null unless the node is left out. */
  public @Nullable String whyLeftOut(NodeId node) {
    return isLeftOut(node) ? requireNonNull(causes.get(node)).text() : null;
  }

  /** Returns for how long the node has been left out without a break, or zero. */
  public Duration leftOutFor(NodeId node) {
    return workers.isUp(node) ? probation.served(life(node)) : Duration.ZERO;
  }

  /** Returns how long the node's present probation is, or zero. */
  public Duration probation(NodeId node) {
    return workers.isUp(node) ? probation.term(life(node)) : Duration.ZERO;
  }

  private Life life(NodeId node) {
    return new Life(node, workers.status(node).incarnation());
  }
}
