package io.tidemark.coordinator;

import io.tidemark.coordinator.epochs.EpochDriver;
import io.tidemark.coordinator.placement.Cause;
import io.tidemark.coordinator.placement.CutSurvey;
import io.tidemark.coordinator.placement.PlacementLimits;
import io.tidemark.coordinator.placement.PlacementManager;
import io.tidemark.coordinator.placement.ReliableWorkers;
import io.tidemark.coordinator.placement.Rescue;
import io.tidemark.coordinator.placement.StallDetector;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.protocol.Timings;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.runtime.HeldTime;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.List;
import java.util.Optional;

/**
 * Tells the leader when the workers cannot finish the uncommitted epochs, and stops relying on
 * those that are to blame. It belongs to the coordinator's loop.
 */
final class Rollbacks {
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private final PlacementManager placements;
  private final ReliableWorkers trust;
  private final StallDetector stalls;
  private final CutSurvey cuts;
  private final Rescue rescue;

  /** Those that the last check has found to be stuck. */
  private List<NodeId> stuck = List.of();

  Rollbacks(
      Platform platform,
      ClusterState state,
      WorkerHeartbeats workers,
      PlacementManager placements) {
    this.state = state;
    this.workers = workers;
    this.placements = placements;
    trust = placements.trust();
    rescue = new Rescue(platform.clock(), workers, trust);
    stalls = new StallDetector(platform.clock());
    cuts = new CutSurvey(platform.network(), platform.clock(), workers);
  }

  /** Learns from an epoch that has committed this long after its barrier. */
  void committed(long tookNanos) {
    stalls.committed(tookNanos, timings());
    rescue.committed();
  }

  /** Looks for workers that are stuck. It is called at each check, also during a recovery. */
  void review(Optional<StallDetector.Holdup> holdup) {
    stuck = rescue.review(state.placement(), placements.index(state.placement()), holdup);
  }

  /**
   * Returns a reason to roll back, if there is one. It is called at each of the leader's checks.
   */
  Optional<String> whyNow(EpochDriver driver, boolean isAbdicating) {
    // Before the first barrier a replica can still be admitted, but not while the leader abdicates.
    boolean lacksCopies =
        (driver.hasBegun() || isAbdicating) && placements.index(state.placement()).lacksReplicas();
    return placements
        .failedNode(state.placement(), driver.working())
        .map(node -> node + " failed or restarted")
        .or(() -> lacksCopies ? Optional.of("a shard has too few copies") : driver.whyRollBack())
        .or(() -> judgeStuck(driver))
        .or(() -> judgeHandOver(driver))
        .or(() -> judgeStall(driver));
  }

  /** Leaves out one side of a cut, if a worker's answer shows one, and says why to roll back. */
  Optional<String> surveyed(NodeId worker, ToCoordinator.Unreached answer) {
    Optional<CutSurvey.Sides> found = cuts.accept(worker, answer);
    found.ifPresent(cuts.isUrgent() ? trust::takeSides : trust::keepOut);
    return found
        .filter(_ -> cuts.isUrgent())
        .map(cut ->
            "%s are cut off from %d other workers".formatted(cut.smaller(), cut.larger().size()));
  }

  /** A replica that joins a generation lacks its sealed epochs, so those have to go. */
  private Optional<String> judgeStuck(EpochDriver driver) {
    return stuck.stream()
        .filter(node ->
            placements.index(state.placement()).inSync().containsKey(node)
                || driver.finishing().contains(node))
        .findFirst()
        .map(node -> node + " is stuck, since " + trust.whyLeftOut(node));
  }

  /**
   * A stop that goes on counts as part of the wait, since nothing is handed over meanwhile. While a
   * shard needs a worker's replica, the next generation would wait for that worker too.
   */
  private Optional<String> judgeHandOver(EpochDriver driver) {
    return driver.finishing().stream()
        .filter(node -> !placements.index(state.placement()).inSync().containsKey(node))
        .filter(node ->
            StallDetector.isSlowToHandOver(
                trust
                    .leftOutFor(node)
                    .plusNanos(trust.isLeftOut(node) ? workers.stopSoFarNanos(node) : 0),
                driver.overdueNanos(),
                timings()))
        .findFirst()
        .map(node -> node + " is slow to hand its work over");
  }

  private Optional<String> judgeStall(EpochDriver driver) {
    if (driver.overdueNanos() < PlacementLimits.LONGEST_MESSAGE_PATIENCE.toNanos()
        && workers.isAnyBusy()) {
      // It may be a relay, so the reports of all others would mislead.
      stalls.excuse(driver.overdueNanos());
      return Optional.empty();
    }
    StallDetector.Holdup holdup = driver.holdup();
    cuts.consider(holdup, timings());
    Optional<StallDetector.Verdict> found =
        stalls.judge(holdup.believing(workers::isPrompt), timings(), this::mayHang);
    found.ifPresent(
        verdict -> verdict.culprits().forEach(node -> trust.withdraw(node, Cause.HANG)));
    return found
        .filter(StallDetector.Verdict::rollBack)
        .map(verdict ->
            "the epoch after %d waits for %s"
                .formatted(
                    driver.proposed().epoch(),
                    verdict.culprits().isEmpty() ? "no worker in particular" : verdict.culprits()));
  }

  /** A slow disk is judged against the others' disks, which may be as slow. */
  private boolean mayHang(NodeId node) {
    return trust.isTrusted(node)
        && workers.status(node).delays().syncNanos() < HeldTime.SPELL_NANOS;
  }

  private Timings timings() {
    return state.placement().grid().timings();
  }
}
