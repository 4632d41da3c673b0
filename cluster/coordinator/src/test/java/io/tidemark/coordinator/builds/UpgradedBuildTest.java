package io.tidemark.coordinator.builds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.coordinator.cuts.Cuts;
import io.tidemark.coordinator.epochs.EpochPlanner;
import io.tidemark.coordinator.pacing.PacedViews;
import io.tidemark.coordinator.pacing.Steering;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.sources.PartitionAssigner;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.fakes.ManualClock;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.protocol.Assignment;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.RequestId;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import io.tidemark.types.Stamp;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A first view was half built when its cluster was upgraded. */
class UpgradedBuildTest implements Connectors, SourceMonitor {
  private static final RelationId NEW = new RelationId(0);

  private final ManualClock clock = new ManualClock();
  private final ClusterState state = ClusterState.empty();
  private final RelationId source =
      create(
          new Relation.Source(
              NEW, RelationHeader.inPublic("orders"), List.of(), List.of(), Map.of(), false));
  private final RelationId view =
      create(
          new Relation.View(
              NEW,
              RelationHeader.inPublic("sales"),
              List.of(),
              "",
              new Rel.Scan(source, List.of()),
              Map.of(),
              false));

  @Test
  void itsSourceIsNotReadUntilItHasItsListOfRejections() {
    EpochPlan.Feed listing = feedAfter(null);
    assertThat(listing.listsStoredRejections()).isTrue();
    assertThat(listing.reading()).isFalse();
    assertThat(feedAfter(RejectedOffsets.NONE).reading()).isTrue();
  }

  private RelationId create(Relation relation) {
    new Proposer(state, state::apply)
        .propose(
            new CommitLogRecord.Submitted(
                new NodeId("gateway"),
                new RequestId(1, state.history().newestCatalog().nextId(), 0),
                new Command.Define(new Statement.Create(relation, false, false))));
    return state.history().newestCatalog().userRelations().getLast().id();
  }

  /** Commits an epoch with such a list, and returns what a new leader plans after it. */
  private EpochPlan.Feed feedAfter(@Nullable RejectedOffsets list) {
    long[] none = {};
    Stamp before = state.history().latest().stamp();
    SourceProgress read =
        new SourceProgress(
            "log", none, none, 0, 0, 0, 0, list, null, null, ConnectorState.none(), 0, null);
    BackfillProgress build =
        new BackfillProgress(
            0, new TreeMap<>(Map.of(source, none)), new TreeMap<>(), new TreeMap<>());
    CommittedEpoch epoch =
        new CommittedEpoch(
            new Stamp(0, before.epoch() + 1),
            0,
            0,
            0,
            state.history().newestCatalog().version(),
            new TreeMap<>(Map.of(source, read)),
            new TreeMap<>(Map.of(view, build)),
            List.of());
    state.apply(new CommitLogRecord.Commit(before, epoch, 0, new TreeMap<>(), List.of()));
    SourceWatch watch = new SourceWatch(clock, this);
    return new EpochPlanner(
            clock,
            state,
            new WorkerHeartbeats(clock, null),
            watch,
            new Cuts(Cuts.Image.EMPTY),
            new Steering(),
            new PartitionAssigner(clock),
            new Backfills(
                clock, state, watch, new PacedViews(), (_, _, _, _) -> true, state::apply),
            state::apply)
        .plan(new Stamp(0, before.epoch() + 2), Assignment.of(state.placement()), 0)
        .plan()
        .feeds()
        .getFirst();
  }

  @Override
  public SourceMonitor monitor(Relation.Source relation) {
    return this;
  }

  @Override
  public SourceReader reader(Relation.Source relation, BitSet columns) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Finding latest() {
    return new Unreachable("no answer yet");
  }

  @Override
  public void close() {}
}
