package io.tidemark.coordinator.pacing;

import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.standing.BlockedInputs;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.stream.Collectors;

/** Tells each source's {@link SourceState}. It belongs to the leader's loop. */
public record SourceStates(ClusterState state, SourceWatch watch, WorkerHeartbeats workers)
    implements SourceState.AtEpoch {
  /** Returns the present state of a source of the newest catalog. */
  public SourceState of(Relation.Source source) {
    SourceState standstill = SourceState.standstillOf(source, state);
    return standstill != null ? standstill : ofRunning(source);
  }

  @Override
  public SourceState at(CommittedEpoch epoch, Catalog catalog, RelationId id) {
    Relation.Source source = (Relation.Source) catalog.get(id);
    SourceState standstill = SourceState.standstillAt(epoch, source);
    return standstill != null ? standstill : ofRunning(source);
  }

  private SourceState ofRunning(Relation.Source source) {
    RelationId id = source.id();
    Catalog catalog = state.history().newestCatalog();
    CommittedEpoch latest = state.history().latest();
    String blocked = new BlockedInputs(catalog, latest.errors()).why(id);
    if (blocked != null) {
      return new SourceState.Held(blocked, true);
    }
    if (watch.isUnreachable(id)) {
      return new SourceState.Unreachable(watch.whyUnreachable(id), true);
    }
    String held;
    if (!InputQuota.storedBytes(latest).isEmpty()
        && Backpressure.forQuota(InputQuota.of(state, workers), catalog, latest).holds(id)) {
      held = "it waits, since a view that is behind has too much stored input";
    } else if (Backpressure.forDisk(workers.diskHogs(), catalog, latest).holds(id)) {
      held =
          "it waits, since a disk is nearly full and this grows fast: "
              + namesOf(workers.diskHogs());
    } else {
      held = watch.keeper(id).whyHeld(source);
    }
    return held == null ? new SourceState.Reading() : new SourceState.Held(held, false);
  }

  /** Lists those of some relations that are still there. */
  public String namesOf(Collection<RelationId> relations) {
    return relations.stream()
        .flatMap(id -> state.history().newestCatalog().find(id).stream())
        .map(Relation::name)
        .collect(Collectors.joining(", "));
  }
}
