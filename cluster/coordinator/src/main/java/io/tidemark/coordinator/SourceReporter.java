package io.tidemark.coordinator;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.pacing.Backpressure;
import io.tidemark.coordinator.pacing.InputQuota;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.BlockedInputs;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.ClusterReport.SourceReport;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.Collection;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Says how a source stands, and what holds it up. */
record SourceReporter(ClusterState state, SourceWatch watch, WorkerHeartbeats workers) {
  SourceReport report(Relation.Source source) {
    SourceProgress progress = state.history().latest().sources().get(source.id());
    String stopped = state.whyStopped(source.id());
    if (stopped == null) {
      stopped =
          new BlockedInputs(state.history().newestCatalog(), state.history().latest().errors())
              .why(source.id());
    }
    if (stopped != null) {
      return new SourceReport(source.name(), "stopped", null, stopped);
    }
    // A new leader can be asked before it has planned an epoch.
    watch.begin(source);
    return switch (watch.finding(source.id())) {
      case SourceMonitor.Unreachable(String reason, _) ->
          new SourceReport(source.name(), "unreachable", null, reason);
      case SourceMonitor.Found found -> {
        long lag =
            found.eventsAfter(progress == null ? History.of(found).starts() : progress.offsets());
        String obstacle = source.paused() ? null : watch.obstacle(source.id());
        yield obstacle != null
            ? new SourceReport(source.name(), "unreachable", lag, obstacle)
            : new SourceReport(
                source.name(),
                source.paused() ? "paused" : "running",
                lag,
                whyHeld(source, progress));
      }
    };
  }

  private @Nullable String whyHeld(Relation.Source source, @Nullable SourceProgress progress) {
    Catalog catalog = state.history().newestCatalog();
    String inDoubt = progress == null ? "" : namesOf(progress.connector().tablesInDoubt());
    if (!inDoubt.isEmpty()) {
      return "it copies %s again, since DDL, a TRUNCATE or an enum's new label may have hidden changes. The copy first waits for PostgreSQL's open transactions"
          .formatted(inDoubt);
    }
    if (Backpressure.forQuota(InputQuota.of(state, workers), catalog, state.history().latest())
        .holds(source.id())) {
      return "it waits, since a view that is behind has too much stored input";
    }
    return Backpressure.forDisk(workers.diskHogs(), catalog, state.history().latest())
            .holds(source.id())
        ? "it waits, since a disk is nearly full and this grows fast: "
            + namesOf(workers.diskHogs())
        : watch.keeper(source.id()).whyHeld(source);
  }

  private String namesOf(Collection<RelationId> relations) {
    return relations.stream()
        .flatMap(id -> state.history().newestCatalog().find(id).stream())
        .map(Relation::name)
        .collect(Collectors.joining(", "));
  }
}
