package io.tidemark.coordinator.epochs;

import io.tidemark.coordinator.pacing.Backpressure;
import io.tidemark.coordinator.pacing.InputQuota;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.StateFormat;
import io.tidemark.protocol.ToWorker;
import io.tidemark.runtime.Channel;
import io.tidemark.runtime.Network;
import io.tidemark.types.NodeId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Has cold workers run the views' code while a generation waits for the last of them to load its
 * replicas. Otherwise the first epoch would load that code, and take seconds.
 */
public final class EarlyWarmUps {
  private final Network network;
  private final ClusterState state;
  private final WorkerHeartbeats workers;
  private final Set<NodeId> invited = new HashSet<>();

  public EarlyWarmUps(Network network, ClusterState state, WorkerHeartbeats workers) {
    this.network = network;
    this.state = state;
    this.workers = workers;
  }

  /** Invites each cold worker once. An invitation that is lost costs only time. */
  public void invite() {
    List<NodeId> cold =
        workers.known().stream()
            .filter(node -> !invited.contains(node))
            .filter(node -> workers.isHeard(node) && workers.status(node).cold())
            .toList();
    if (cold.isEmpty() || state.format() == StateFormat.UNMIGRATED) {
      return;
    }
    invited.addAll(cold);
    EpochPlan plan = planAfter(state.history().latest());
    if (!plan.feeds().isEmpty()) {
      cold.forEach(
          node -> network.send(node, Channel.WORKER, new ToWorker.WarmUpPipelines(plan, true)));
    }
  }

  private EpochPlan planAfter(CommittedEpoch latest) {
    Catalog catalog = state.history().newestCatalog();
    Backpressure backpressure =
        Backpressure.of(catalog, latest, Set.of(), InputQuota.of(state, workers));
    List<EpochPlan.Feed> feeds = new ArrayList<>();
    for (Relation.Source source : catalog.sources()) {
      SourceProgress progress = latest.sources().get(source.id());
      if (progress != null
          && catalog.hasPublishedReader(source.id())
          && SourceState.standstillOf(source, state) == null
          && !backpressure.holds(source.id())) {
        feeds.add(
            new EpochPlan.Feed(
                source.id(),
                progress.identity(),
                new int[progress.offsets().length],
                progress.offsets(),
                null,
                true,
                0,
                EpochPlan.Pace.FREE,
                false,
                progress.connector().ordersToGoOn(),
                false,
                List.of()));
      }
    }
    return new EpochPlan(latest.stamp(), catalog, 0, feeds, List.of());
  }
}
