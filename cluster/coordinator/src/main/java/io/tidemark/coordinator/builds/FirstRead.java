package io.tidemark.coordinator.builds;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The first view on a source takes in what the log already holds before anyone can query it. */
final class FirstRead {
  private static final long CLOSE_ENOUGH_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final SourceWatch watch;
  private final BuildSources buildSources;
  private final SortedMap<RelationId, long[]> goals = new TreeMap<>();

  /** How many events lay before the goals when they were set. */
  private long lastRound;

  private long goalsSetNanos;

  FirstRead(Clock clock, SourceWatch watch, BuildSources buildSources) {
    this.clock = clock;
    this.watch = watch;
    this.buildSources = buildSources;
    goalsSetNanos = clock.nanos();
  }

  Readiness check(Catalog catalog, RelationId view, CommittedEpoch epoch) {
    for (RelationId source : BuildSources.sourcesOf(catalog, (Relation.View) catalog.get(view))) {
      if (!goals.containsKey(source)
          && buildSources.mustBeDrained(
              catalog, (Relation.Source) catalog.get(source), epoch.sources().get(source))) {
        SourceMonitor.Found found = watch.found(source);
        if (found == null) {
          return new Readiness.WaitsFor(source);
        }
        goals.put(source, found.ends());
        lastRound += History.of(found).size();
      }
    }
    for (Map.Entry<RelationId, long[]> goal : goals.entrySet()) {
      SourceProgress progress = epoch.sources().get(goal.getKey());
      if (!buildSources.isExcused((Relation.Source) catalog.get(goal.getKey()))
          && (progress == null || !Offsets.behind(progress.offsets(), goal.getValue()).isEmpty())) {
        return new Readiness.WaitsFor(goal.getKey());
      }
    }
    return beginsRound() ? new Readiness.Unfinished() : new Readiness.Ready();
  }

  /** It goes on to what has come meanwhile only for as long as it gains ground quickly. */
  private boolean beginsRound() {
    if (goals.isEmpty() || clock.nanos() - goalsSetNanos < CLOSE_ENOUGH_NANOS) {
      return false;
    }
    long nextRound = 0;
    for (Map.Entry<RelationId, long[]> goal : goals.entrySet()) {
      SourceMonitor.Found found = watch.found(goal.getKey());
      nextRound += found == null ? 0 : Offsets.total(found.ends()) - Offsets.total(goal.getValue());
    }
    if (nextRound <= 0 || nextRound > lastRound * 3 / 4) {
      return false;
    }
    lastRound = nextRound;
    goals.replaceAll((source, old) ->
        watch.finding(source) instanceof SourceMonitor.Found found ? found.ends() : old);
    goalsSetNanos = clock.nanos();
    return true;
  }
}
