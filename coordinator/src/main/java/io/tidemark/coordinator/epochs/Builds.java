package io.tidemark.coordinator.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.LogRecord;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.protocol.BuildProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes new views through their history. A view reads each source for itself until it meets the
 * live reader, and loads tables shard by shard, all inside ordinary epochs, so its progress commits
 * with them and survives a crash.
 */
final class Builds {
  /** A view on an unread source waits for a backlog that keeps growing only so many times. */
  private static final int MAX_ROUNDS = 4;

  private static final long CLOSE_ENOUGH_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final ClusterState state;
  private final SourceWatch watch;
  private final Consumer<LogRecord> log;
  private final SortedMap<RelationId, Build> started = new TreeMap<>();
  private final Set<RelationId> finished = new HashSet<>();

  private static final class Build {
    final SortedMap<RelationId, long[]> starts = new TreeMap<>();
    final SortedMap<RelationId, long[]> goals = new TreeMap<>();
    int loadedShards;
    int rounds;
    long goalsSetNanos;
  }

  Builds(Clock clock, ClusterState state, SourceWatch watch, Consumer<LogRecord> log) {
    this.clock = clock;
    this.state = state;
    this.watch = watch;
    this.log = log;
  }

  /** Starts the views that can start, and returns the shards that each loads in the next epoch. */
  List<EpochPlan.Load> planLoads(
      Catalog catalog, SortedMap<RelationId, SourceProgress> sources, int shardsPerLoad) {
    int shards = state.placement().shards().size();
    List<Relation.View> building = catalog.views().filter(Relation.View::building).toList();
    started.keySet().retainAll(building.stream().map(Relation::id).toList());
    List<EpochPlan.Load> loads = new ArrayList<>();
    for (Relation.View view : building) {
      Build build = started.computeIfAbsent(view.id(), _ -> start(catalog, view, sources));
      if (build != null) {
        boolean readsTables =
            view.reads().stream()
                .anyMatch(input -> !(catalog.get(input) instanceof Relation.Source));
        int to = readsTables ? Math.min(shards, build.loadedShards + shardsPerLoad) : shards;
        loads.add(new EpochPlan.Load(view.id(), build.loadedShards, to));
        build.loadedShards = to;
      }
    }
    return loads;
  }

  /** Returns where the started views that read a source go on from. */
  List<EpochPlan.Replay> replays(Catalog catalog, RelationId source, SourceProgress progress) {
    List<EpochPlan.Replay> replays = new ArrayList<>();
    started.forEach((view, build) -> {
      if (((Relation.View) catalog.get(view)).reads().contains(source)) {
        replays.add(
            new EpochPlan.Replay(
                view,
                Offsets.extend(
                    build.starts.getOrDefault(source, new long[0]), progress.origins())));
      }
    });
    return replays;
  }

  /**
   * Publishes the views that an epoch, whose commit is on its way, has brought level with the rest.
   */
  void review(Catalog catalog, CommittedEpoch epoch) {
    epoch
        .builds()
        .forEach((id, progress) -> {
          Build build = started.get(id);
          if (build == null) {
            return;
          }
          for (RelationId source : progress.offsets().keySet()) {
            String stopped = state.whyStopped(source);
            if (stopped != null) {
              fail(id, "source %s has stopped: %s".formatted(catalog.get(source).name(), stopped));
            }
          }
          boolean level =
              progress.loadedShards() == state.placement().shards().size()
                  && progress.offsets().entrySet().stream()
                      .allMatch(own ->
                          Arrays.equals(
                              own.getValue(),
                              requireNonNull(epoch.sources().get(own.getKey())).offsets()));
          if (level && hasDrained(catalog, build, epoch) && finished.add(id)) {
            log.accept(new LogRecord.FinishBuild(id, null));
          }
        });
  }

  void fail(RelationId view, String reason) {
    if (finished.add(view)) {
      log.accept(
          new LogRecord.FinishBuild(
              view, new Outcome.Failed(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason)));
    }
  }

  private @Nullable Build start(
      Catalog catalog, Relation.View view, SortedMap<RelationId, SourceProgress> sources) {
    Build build = new Build();
    BuildProgress resumed = state.history().latest().builds().get(view.id());
    List<RelationId> inputs =
        SourceWatch.sourcesOf(catalog).stream()
            .map(Relation::id)
            .filter(view.reads()::contains)
            .toList();
    if (finished.contains(view.id())
        || inputs.stream()
            .anyMatch(id ->
                watch.found(id) == null ? !watch.isUnreachable(id) : !sources.containsKey(id))) {
      return null;
    }
    if (resumed != null) {
      build.loadedShards = resumed.loadedShards();
      build.starts.putAll(resumed.offsets());
    }
    for (RelationId source : inputs) {
      SourceMonitor.Found found = watch.found(source);
      SourceProgress progress = sources.get(source);
      if (found == null || progress == null) {
        continue;
      }
      if (!hasPublishedReader(catalog, source)) {
        build.goals.put(source, found.ends());
      }
      List<Integer> gone = Offsets.behind(progress.origins(), found.starts());
      if (resumed != null || gone.isEmpty()) {
        continue;
      }
      if (!"available".equals(view.options().get("history"))) {
        fail(
            view.id(),
            "the history of source %s is gone from partitions %s; create the view WITH (history = 'available') to use what is left"
                .formatted(catalog.get(source).name(), gone));
        return null;
      }
      build.starts.put(source, Offsets.later(progress.origins(), found.starts()));
    }
    build.goalsSetNanos = clock.nanos();
    return build;
  }

  /** The first view on a source takes in what the log already holds before anyone can query it. */
  private boolean hasDrained(Catalog catalog, Build build, CommittedEpoch epoch) {
    for (Map.Entry<RelationId, long[]> goal : build.goals.entrySet()) {
      SourceProgress progress = epoch.sources().get(goal.getKey());
      boolean moving =
          !((Relation.Source) catalog.get(goal.getKey())).paused()
              && !watch.isUnreachable(goal.getKey());
      if (moving
          && progress != null
          && !Offsets.behind(progress.offsets(), goal.getValue()).isEmpty()) {
        return false;
      }
    }
    if (build.goals.isEmpty()
        || clock.nanos() - build.goalsSetNanos < CLOSE_ENOUGH_NANOS
        || ++build.rounds >= MAX_ROUNDS) {
      return true;
    }
    build.goals.replaceAll((source, old) ->
        watch.finding(source) instanceof SourceMonitor.Found found ? found.ends() : old);
    build.goalsSetNanos = clock.nanos();
    return false;
  }

  static boolean hasPublishedReader(Catalog catalog, RelationId source) {
    return catalog.views().anyMatch(view -> !view.building() && view.reads().contains(source));
  }
}
