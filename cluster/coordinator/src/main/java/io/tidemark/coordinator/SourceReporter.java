package io.tidemark.coordinator;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.pacing.SourceStates;
import io.tidemark.coordinator.placement.WorkerHeartbeats;
import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.source.WayOn;
import io.tidemark.protocol.ClusterReport.SourceReport;
import io.tidemark.protocol.SourceProgress;
import org.jspecify.annotations.Nullable;

/** Says how a source stands, and what holds it up. */
record SourceReporter(ClusterState state, SourceWatch watch, WorkerHeartbeats workers) {
  SourceReport report(Relation.Source source) {
    SourceReport report = worded(source);
    return report.error() == null
        ? report
        : new SourceReport(
            report.name(), report.state(), report.lagEvents(), WayOn.shown(report.error(), source));
  }

  private SourceReport worded(Relation.Source source) {
    // A new leader can be asked before it has planned an epoch.
    watch.begin(source);
    SourceStates states = new SourceStates(state, watch, workers);
    SourceState own = states.of(source);
    if (own instanceof SourceState.Stopped(SourceFailure failure)) {
      return new SourceReport(source.name(), "stopped", null, failure.message());
    } else if (own instanceof SourceState.Held(String reason, boolean isBlocked) && isBlocked) {
      return new SourceReport(source.name(), "stopped", null, reason);
    }
    // A report shows what does not answer at once, although the state gives it a moment.
    return switch (watch.finding(source.id())) {
      case SourceMonitor.Unreachable(String reason, _) ->
          new SourceReport(source.name(), "unreachable", null, reason);
      case SourceMonitor.Found found -> {
        SourceProgress progress = state.history().latest().sources().get(source.id());
        long lag =
            found.eventsAfter(progress == null ? History.of(found).starts() : progress.offsets());
        String obstacle = watch.obstacle(source.id());
        if (own instanceof SourceState.Paused) {
          yield new SourceReport(
              source.name(), "paused", lag, watch.keeper(source.id()).whyHeld(source));
        } else if (obstacle != null) {
          yield new SourceReport(source.name(), "unreachable", lag, obstacle);
        }
        yield new SourceReport(source.name(), "running", lag, remarkOn(own, progress, states));
      }
    };
  }

  private static @Nullable String remarkOn(
      SourceState own, @Nullable SourceProgress progress, SourceStates states) {
    String inDoubt = progress == null ? "" : states.namesOf(progress.connector().tablesInDoubt());
    if (!inDoubt.isEmpty()) {
      return "it copies %s again, since DDL, a TRUNCATE or an enum's new label may have hidden changes. The copy first waits for PostgreSQL's open transactions"
          .formatted(inDoubt);
    }
    return own instanceof SourceState.Held held ? held.reason() : null;
  }
}
