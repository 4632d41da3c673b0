package io.tidemark.coordinator;

import io.tidemark.coordinator.epochs.Broadcast;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator.WorkerStatus;
import io.tidemark.protocol.ToWorker;
import io.tidemark.protocol.WorkerGroups;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Network;
import io.tidemark.runtime.Platform;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Tells workers what the log has decided, and repeats it to those that show they missed it. */
final class WorkerNotifier {
  private final Network network;
  private final Clock clock;
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private final Broadcast broadcast;
  private final Map<NodeId, Long> toldNanos = new HashMap<>();
  private final SortedMap<Long, List<NodeId>> behindByVersion = new TreeMap<>();

  /** Every worker has had the time to report this version of the placement. */
  private long dueVersion;

  private long nextDueVersion;
  private long dueNanos;

  WorkerNotifier(
      Platform platform, ClusterState state, WorkerHeartbeats workers, Broadcast broadcast) {
    this.network = platform.network();
    this.clock = platform.clock();
    this.state = state;
    this.workers = workers;
    this.broadcast = broadcast;
    dueVersion = state.placement().version();
    nextDueVersion = dueVersion;
    dueNanos = clock.nanos();
  }

  /** Tells all workers how the placement differs from the one before. */
  void placed(Placement before) {
    List<NodeId> up = workers.up();
    if (before.version() == 0) {
      up.forEach(node -> toldNanos.put(node, clock.nanos()));
    }
    broadcast.send(up, new ToWorker.Assign(state.placements().since(before.version())));
    committed();
  }

  /** Tells all workers of the latest commit. */
  void committed() {
    ToWorker notice = notice();
    List<NodeId> up = workers.up();
    broadcast.send(up, notice);
    if (!state.placement().grid().isDirect()) {
      // These do not hear their relay, and no report would show that they miss notices.
      up.stream()
          .filter(workers::reportsDirectly)
          .forEach(node -> network.send(node, Channel.WORKER, notice));
    }
  }

  /** Notes a worker that lacks a placement which it should have by now. */
  void heard(NodeId worker, WorkerStatus status) {
    Long told = toldNanos.get(worker);
    // A whole placement is large, so the last one gets the time to arrive.
    boolean isLarge = status.placementVersion() == 0 && !state.placement().grid().isDirect();
    long patienceNanos = (isLarge ? 4 : 1) * resendNanos();
    if (status.placementVersion() < dueVersion
        && status.fault() == null
        && !status.loading()
        && (told == null || clock.nanos() - told > patienceNanos)) {
      toldNanos.put(worker, clock.nanos());
      behindByVersion
          .computeIfAbsent(status.placementVersion(), _ -> new ArrayList<>())
          .add(worker);
    }
  }

  /** Repeats what was missed, and asks late workers for a report. */
  void check() {
    if (clock.nanos() - dueNanos > resendNanos()) {
      dueNanos = clock.nanos();
      dueVersion = nextDueVersion;
      nextDueVersion = state.placement().version();
    }
    behindByVersion.forEach((version, nodes) -> {
      broadcast.repeat(nodes, new ToWorker.Assign(state.placements().since(version)));
      broadcast.send(nodes, notice());
    });
    behindByVersion.clear();
    WorkerGroups grid = state.placement().grid();
    // Workers that hear nothing through their relays report directly. A slow commit would then
    // bring each coordinator a message from every worker, and the next would be slower still.
    if (!grid.isDirect() && broadcast.silentNanos() > 2 * grid.timings().heartbeat().toNanos()) {
      committed();
    }
    workers.late().forEach(node -> network.send(node, Channel.WORKER, new ToWorker.Probe()));
  }

  private long resendNanos() {
    return state.placement().grid().timings().resend().toNanos();
  }

  private ToWorker notice() {
    return state.history().notice(state.placement().generation());
  }
}
