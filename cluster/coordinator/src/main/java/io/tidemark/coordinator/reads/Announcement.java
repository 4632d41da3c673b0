package io.tidemark.coordinator.reads;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.Placements;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.plan.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.ToCoordinator.Knowledge;
import io.tidemark.protocol.ToGateway;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a coordinator can tell gateways. It never changes, so any thread may use it. */
public record Announcement(
    CommittedEpoch epoch, List<Long> pinned, Catalog catalog, Placements placements) {
  public static Announcement of(ClusterState state) {
    ReadableEpochs history = state.history();
    return new Announcement(
        history.served(),
        history.pinnedEpochs(),
        history.catalogOf(history.served()),
        state.placements());
  }

  /** Returns what a gateway lacks, or null if that is nothing. */
  public ToGateway.@Nullable Update updateFor(Knowledge knowledge) {
    boolean placementIsNews = knowledge.placementVersion() < placements.latest().version();
    if (epoch.epoch() == 0 || (knowledge.epoch() >= epoch.epoch() && !placementIsNews)) {
      return null;
    }
    return new ToGateway.Update(
        epoch,
        pinned,
        knowledge.catalogVersion() == catalog.version() ? null : catalog,
        placements.since(knowledge.placementVersion()));
  }
}
