package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.pacing.SourceStates;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.ClusterReport;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out how far builds have come, and from their recent pace how long they will take. */
public final class BackfillMeter {
  private static final long WINDOW_MICROS = 10_000_000;

  private final ClusterState state;
  private final SourceWatch watch;

  /** For each building view what was left of its work at recent epochs, oldest first. */
  private final Map<RelationId, Deque<Sample>> samples = new HashMap<>();

  private record Sample(long timeMicros, Work events, Work shards) {}

  private record Work(long done, long left) {
    double share() {
      return left == 0 ? 1 : (double) done / (done + left);
    }

    /** Returns for how many more intervals like the last one it goes on, which may be infinite. */
    double intervalsLeft(Work before) {
      return left == 0 ? 0 : (double) left / Math.max(0, before.left - left);
    }
  }

  public BackfillMeter(ClusterState state, SourceWatch watch) {
    this.state = state;
    this.watch = watch;
  }

  /** Takes note of the latest committed epoch. */
  public void observe() {
    CommittedEpoch epoch = state.history().latest();
    Catalog catalog = state.history().catalogOf(epoch);
    samples.keySet().retainAll(epoch.builds().keySet());
    epoch
        .builds()
        .forEach((view, progress) -> {
          Deque<Sample> recent = samples.computeIfAbsent(view, _ -> new ArrayDeque<>());
          int shards = progress.loadedShards();
          recent.add(
              new Sample(
                  epoch.timeMicros(),
                  events(catalog, epoch, progress),
                  new Work(shards, state.placement().shards().size() - shards)));
          while (Math.abs(epoch.timeMicros() - recent.getFirst().timeMicros) > WINDOW_MICROS) {
            recent.removeFirst();
          }
        });
  }

  /** Describes each view and index that is building, or is built but not yet served. */
  public List<ClusterReport.BuildReport> report(Catalog served, SourceStates states) {
    Catalog newest = state.history().newestCatalog();
    return Stream.concat(
            report(
                served,
                view -> newest.find(view.id()).filter(now -> !now.building()).isPresent(),
                _ -> null),
            report(newest, _ -> true, view -> waitOf(view, newest, states)))
        .toList();
  }

  private Stream<ClusterReport.BuildReport> report(
      Catalog catalog,
      Predicate<Relation> isListed,
      Function<Relation.View, @Nullable String> waits) {
    return catalog
        .views()
        .filter(Relation.View::building)
        .filter(isListed)
        .map(view ->
            report(
                view,
                catalog.get(catalog.buildOf(view.id()).orElseThrow().id()),
                waits.apply(view)));
  }

  /**
   * A build fails or goes on where its source needs a statement, so only the other states count.
   */
  private static @Nullable String waitOf(Relation.View view, Catalog catalog, SourceStates states) {
    SortedSet<RelationId> roots = catalog.inputs().rootsOf(view.id());
    for (Relation.Source source : catalog.sources()) {
      if (roots.contains(source.id())) {
        SourceState own = states.of(source);
        if (own instanceof SourceState.Unreachable || own instanceof SourceState.Held) {
          return "source %s %s".formatted(source.name(), own.predicate());
        }
      }
    }
    return null;
  }

  private ClusterReport.BuildReport report(
      Relation.View view, Relation root, @Nullable String waitsFor) {
    Deque<Sample> recent = samples.get(view.id());
    if (recent == null) {
      return new ClusterReport.BuildReport(view.name(), root.name(), 0, null, null, null, waitsFor);
    }
    Sample first = recent.getFirst();
    Sample last = recent.getLast();
    double intervals =
        Math.max(last.events.intervalsLeft(first.events), last.shards.intervalsLeft(first.shards));
    return new ClusterReport.BuildReport(
        view.name(),
        root.name(),
        Math.min(last.events.share(), last.shards.share()),
        last.events.left,
        last.shards.left,
        Double.isFinite(intervals)
            ? Long.valueOf((long) (intervals * (last.timeMicros - first.timeMicros)))
            : null,
        waitsFor);
  }

  /** A view must reach the live reader, or if it is a source's first, the end of the log. */
  private Work events(Catalog catalog, CommittedEpoch epoch, BackfillProgress progress) {
    long done = 0;
    long left = 0;
    for (Map.Entry<RelationId, long[]> own : progress.offsets().entrySet()) {
      SourceProgress live = requireNonNull(epoch.sources().get(own.getKey()));
      SourceMonitor.Found found = watch.found(own.getKey());
      long[] goal =
          found == null || catalog.hasPublishedReader(own.getKey())
              ? live.offsets()
              : Offsets.later(live.offsets(), found.ends());
      long reached = LongStream.of(own.getValue()).sum();
      done += reached - LongStream.of(live.origins()).sum();
      left += Math.max(0, LongStream.of(goal).sum() - reached);
    }
    return new Work(done, left);
  }
}
