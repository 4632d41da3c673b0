package io.tidemark.coordinator.placement;

import io.tidemark.coordinator.placement.StallDetector.Holdup;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator.Holding;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.HeldTime;
import io.tidemark.types.NodeId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The one rule that no veto against needless moves holds back. While nothing commits, it names the
 * workers that run but cannot do their part: their disks hang, or the leader's messages do not
 * reach them. For the placement those count as down, so they are not taken back for want of others,
 * and their shards get other workers. That ends as soon as they show that they are well.
 *
 * <p>It names nobody unless the rest are enough for a commit, and at least half of all. {@link
 * RecoveryRules} still says which replicas a commit needs.
 */
public final class Rescue {
  private final Clock clock;
  private final WorkerHeartbeats workers;
  private final ReliableWorkers trust;
  private final Map<NodeId, Sign> signs = new HashMap<>();

  /** Since when a commit has been due. Rollbacks do not end that. */
  private OptionalLong dueSinceNanos = OptionalLong.empty();

  /** Since when a worker has seemed stuck, and has made nothing more durable than this. */
  private record Sign(long incarnation, List<Holding> durable, long sinceNanos) {}

  public Rescue(Clock clock, WorkerHeartbeats workers, ReliableWorkers trust) {
    this.clock = clock;
    this.workers = workers;
    this.trust = trust;
  }

  public void committed() {
    dueSinceNanos = OptionalLong.empty();
  }

  /**
   * Applies the rule, at each of the leader's checks, and returns those that it has named anew.
   *
   * @param holdup what the next commit waits for, unless no generation runs
   */
  public List<NodeId> review(Placement placement, ReplicaIndex replicas, Optional<Holdup> holdup) {
    long now = clock.nanos();
    if (dueSinceNanos.isEmpty()
        && (replicas.lacksReplicas() || holdup.map(due -> due.overdueNanos() > 0).orElse(true))) {
      dueSinceNanos = OptionalLong.of(now);
    }
    long patienceNanos = 2 * placement.grid().timings().silence().toNanos();
    // A busy worker may be a relay, so the reports of all others would mislead.
    boolean isStalled = now - dueSinceNanos.orElse(now) > patienceNanos && !workers.isAnyBusy();
    List<NodeId> deaf = holdup.map(Holdup::deaf).orElse(List.of());
    List<NodeId> up = workers.up();
    SortedMap<NodeId, Cause> stuck = new TreeMap<>();
    signs.keySet().removeIf(node -> !workers.isUp(node));
    for (NodeId node : up) {
      Cause cause = causeOf(node, placement, deaf);
      if (cause == null) {
        signs.remove(node);
        continue;
      }
      // A disk that takes in whole replicas is busy for a reason.
      long limitNanos =
          cause.equals(Cause.DISK) && !replicas.inSync().containsKey(node)
              ? PlacementLimits.WORK_PATIENCE.toNanos()
              : patienceNanos;
      long lastedNanos = lastedNanos(node, now);
      if ((isStalled && lastedNanos > limitNanos) || (trust.isStuck(node) && lastedNanos > 0)) {
        stuck.put(node, cause);
      }
    }
    List<NodeId> rest = up.stream().filter(node -> !stuck.containsKey(node)).toList();
    if (2 * (up.size() - signs.size()) < up.size() || !placement.redundancy().isMetBy(rest)) {
      stuck.clear();
    }
    List<NodeId> named = stuck.keySet().stream().filter(node -> !trust.isStuck(node)).toList();
    trust.setStuck(stuck);
    return named;
  }

  private @Nullable Cause causeOf(NodeId node, Placement placement, List<NodeId> deaf) {
    WorkerStatus status = workers.status(node);
    if (status.delays().syncNanos() > HeldTime.SPELL_NANOS + status.delays().stoppedNanos()) {
      return Cause.DISK;
    }
    boolean hasEntered = workers.work(node, placement.generation()) != null;
    boolean isDeaf =
        deaf.contains(node) || (!hasEntered && status.placementVersion() < placement.version());
    // One that is left out has had its chance, whatever keeps it from entering.
    return isDeaf ? Cause.DEAF : !hasEntered && trust.isLeftOut(node) ? Cause.HANG : null;
  }

  /** Work that advances, however slowly, starts the count anew. */
  private long lastedNanos(NodeId node, long nowNanos) {
    WorkerStatus status = workers.status(node);
    Sign last = signs.get(node);
    if (last == null
        || last.incarnation != status.incarnation()
        || !last.durable.equals(status.durable())) {
      last = new Sign(status.incarnation(), status.durable(), nowNanos);
      signs.put(node, last);
    }
    return nowNanos - last.sinceNanos;
  }
}
