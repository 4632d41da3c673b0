package io.tidemark.coordinator.reads;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.Placements;
import io.tidemark.coordinator.state.ReadableEpochs;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.HistoryPoint;
import io.tidemark.protocol.Placement;
import io.tidemark.protocol.ToCoordinator.Knowledge;
import io.tidemark.protocol.ToGateway;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a coordinator can tell gateways. It never changes, so any thread may use it. */
public record Announcement(
    CommittedEpoch epoch,
    List<Long> pinned,
    Catalog catalog,
    Placements placements,
    Predicate<NodeId> isLeased) {
  public static Announcement of(ClusterState state) {
    ReadableEpochs history = state.history();
    Map<NodeId, List<Long>> holds = history.holds();
    long latest = history.latest().epoch();
    return new Announcement(
        history.served(),
        history.pinnedEpochs(),
        history.catalogOf(history.served()),
        state.placements(),
        gateway -> holds.getOrDefault(gateway, List.of()).contains(latest));
  }

  /** Returns this with an earlier one's epoch. */
  Announcement withEpochOf(Announcement earlier) {
    return new Announcement(earlier.epoch, pinned, earlier.catalog, placements, earlier.isLeased);
  }

  /** Returns all that a gateway may be told, if it may have served commits that were since lost. */
  ToGateway.Unrecognised doubtAbout(Knowledge knowledge) {
    Placement placement = placements.latest();
    long generation = placement.generation();
    return new ToGateway.Unrecognised(
        new HistoryPoint(
            new Stamp(generation, placement.base().epoch()), placement.lineage().idOf(generation)),
        knowledge.newest().contradicts(placement));
  }

  /** Returns what a gateway lacks, or null if that is nothing. */
  public ToGateway.@Nullable Update updateFor(NodeId gateway, Knowledge knowledge) {
    boolean placementIsNews = knowledge.placementVersion() < placements.latest().version();
    if (epoch.epoch() == 0 || (knowledge.epoch() >= epoch.epoch() && !placementIsNews)) {
      return null;
    }
    return new ToGateway.Update(
        epoch,
        pinned,
        knowledge.catalogVersion() == catalog.version() ? null : catalog,
        placements.since(knowledge.placementVersion()),
        !isLeased.test(gateway));
  }
}
