package io.tidemark.coordinator.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceReader;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.Build;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.KeptState;
import io.tidemark.plan.RejectedOffsets;
import io.tidemark.plan.Relation;
import io.tidemark.plan.RelationState;
import io.tidemark.plan.Upserts;
import io.tidemark.plan.ViewError;
import io.tidemark.protocol.BackfillProgress;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes new views through their history. A view reads each source for itself until it meets the
 * live reader, and loads tables shard by shard, all inside ordinary epochs, so its progress commits
 * with them and survives a crash.
 */
final class Backfills {
  private static final long CLOSE_ENOUGH_NANOS = Duration.ofSeconds(1).toNanos();
  static final String TO_WAIVE_AUDIT =
      "to count the events as they read today, create the view WITH (history = 'available') or replace it WITH (history = 'discard')";

  private final Clock clock;
  private final ClusterState state;
  private final SourceWatch watch;
  private final Consumer<CommitLogRecord> log;
  private final SortedMap<RelationId, Course> started = new TreeMap<>();

  /** The same, by the relations whose history they read, as of the last plan. */
  private final Map<RelationId, Map<RelationId, Course>> startedByInput = new HashMap<>();

  private final Set<RelationId> finished = new HashSet<>();

  private final BuildSources buildSources;
  private final Handovers handovers;
  private final PacedViews paced;
  private final ReuseGuard spoiltState;

  /** One view's way through history. */
  private static final class Course {
    final SortedMap<RelationId, long[]> starts = new TreeMap<>();
    final SortedMap<RelationId, long[]> countedFrom = new TreeMap<>();
    final SortedMap<RelationId, long[]> auditedFrom = new TreeMap<>();
    final SortedMap<RelationId, long[]> goals = new TreeMap<>();
    final SortedMap<RelationId, Long> watermarks = new TreeMap<>();
    int loadedShards;

    /** Whether its starts are only where an earlier leader or attempt left off. */
    boolean isResumed;

    /** How many events lay before the goals when they were set. */
    long lastRound;

    long goalsSetNanos;
  }

  Backfills(
      Clock clock,
      ClusterState state,
      SourceWatch watch,
      PacedViews paced,
      Consumer<CommitLogRecord> log) {
    this.paced = paced;
    this.clock = clock;
    this.state = state;
    this.watch = watch;
    this.log = log;
    buildSources = new BuildSources(clock, state, watch);
    handovers = new Handovers(clock, state, watch, this::fail);
    spoiltState = new ReuseGuard(log);
  }

  /** Starts the views that can start, and returns the shards that each loads in the next epoch. */
  List<EpochPlan.Load> planLoads(
      Catalog catalog, SortedMap<RelationId, SourceProgress> sources, int shardsPerLoad) {
    int shards = state.placement().shards().size();
    List<Relation.View> building = catalog.views().filter(Relation.View::building).toList();
    started.keySet().retainAll(building.stream().map(Relation::id).collect(Collectors.toSet()));
    List<RelationId> builds = catalog.builds().stream().map(Build::id).toList();
    buildSources.retain(builds);
    handovers.retain(builds);
    List<EpochPlan.Load> loads = new ArrayList<>();
    Map<RelationId, Optional<BackfillStarts>> startsByBuild = new HashMap<>();
    startedByInput.clear();
    for (Relation.View view : building) {
      Course course =
          started.computeIfAbsent(
              view.id(),
              _ ->
                  start(
                      catalog,
                      view,
                      build ->
                          startsByBuild.computeIfAbsent(
                              build.id(), _ -> findStarts(catalog, build, view, sources))));
      if (course != null) {
        for (RelationId input : view.backfills()) {
          startedByInput.computeIfAbsent(input, _ -> new TreeMap<>()).put(view.id(), course);
        }
        boolean inherits = view.inheritance() != null;
        boolean readsTables = view.reads().stream().anyMatch(input -> !isReplayed(catalog, input));
        // Users' tables lie in one shard, so there is nothing to spread over epochs.
        boolean spread =
            view.reads().stream()
                .anyMatch(input ->
                    !isReplayed(catalog, input) && !(catalog.get(input) instanceof Relation.Table));
        int to =
            spread || inherits || (readsTables && shardsPerLoad == 0)
                ? Math.min(shards, course.loadedShards + shardsPerLoad)
                : shards;
        loads.add(new EpochPlan.Load(view.id(), course.loadedShards, to));
        course.loadedShards = to;
      }
    }
    return loads;
  }

  /** Returns where the started views that read a source go on from. */
  List<EpochPlan.Replay> replays(
      Catalog catalog, RelationId source, SourceProgress progress, int budget) {
    List<EpochPlan.Replay> replays = new ArrayList<>();
    startedByInput
        .getOrDefault(source, Map.of())
        .forEach((view, build) -> {
          if (isReplayed(catalog, source)) {
            long[] starts =
                Offsets.extend(build.starts.getOrDefault(source, new long[0]), progress.origins());
            long[] committed = state.history().latest().replayOffsets(view, source);
            long[] position = Offsets.later(starts, committed);
            boolean waits =
                RejectionLists.isMissing(state.history().latest().sources().get(source));
            replays.add(
                new EpochPlan.Replay(
                    view,
                    position,
                    waits ? 0 : budget,
                    wholeBefore(catalog, view, progress),
                    waits ? EpochPlan.Judging.NONE : judging(catalog, view, source, position)));
          }
        });
    return replays;
  }

  private EpochPlan.Judging judging(
      Catalog catalog, RelationId view, RelationId source, long[] position) {
    SourceProgress read = state.history().latest().sources().get(source);
    RejectedOffsets rejected =
        read == null ? RejectedOffsets.NONE : requireNonNull(read.rejected());
    long[] from =
        requireNonNull(started.get(view))
            .auditedFrom
            .computeIfAbsent(
                source,
                _ -> read == null ? position : rejected.knownFrom(position, read.origins()));
    boolean mayDiffer =
        BackfillStarts.acceptsLoss(
            catalog.buildOf(view).orElseThrow(), (Relation.View) catalog.get(view));
    return new EpochPlan.Judging(
        rejected, read == null ? new long[0] : read.offsets(), mayDiffer ? null : from);
  }

  /** Returns why a view that has caught up does not count the events that its sources accepted. */
  private static Optional<String> misjudgement(
      Catalog catalog, RelationId view, CommittedEpoch epoch) {
    BackfillProgress progress = requireNonNull(epoch.builds().get(view));
    for (RelationId source : progress.audits().keySet()) {
      RejectedOffsets list = requireNonNull(requireNonNull(epoch.sources().get(source)).rejected());
      RejectedOffsets.Tally owed = RejectionLists.owed(progress, source, list);
      if (!owed.equals(RejectedOffsets.Tally.ZERO)) {
        return Optional.of(
            "\"%s\" %s events that source %s %s, since a schema, a column or the release has changed%s; %s"
                .formatted(
                    catalog.get(view).name(),
                    owed.count() > 0 ? "would count" : "would lack",
                    catalog.get(source).name(),
                    owed.count() > 0 ? "has rejected" : "has accepted",
                    owed.count() > 0 && mayHaveInherited(list)
                        ? ", unless it was a dropped source of that name that rejected them under release 0.1.0"
                        : "",
                    TO_WAIVE_AUDIT));
      }
    }
    return Optional.empty();
  }

  /** Returns why a view reads values differently than its sources did. */
  private Optional<String> misreading(Catalog catalog, Relation.View view, CommittedEpoch epoch) {
    return view.backfills().stream()
        .filter(id -> isReplayed(catalog, id))
        .flatMap(id -> {
          SourceProgress read = epoch.sources().get(id);
          return read == null || read.readingChange() == null
              ? Stream.<String>empty()
              : ReadingChanges.refusal(
                  catalog,
                  view,
                  (Relation.Source) catalog.get(id),
                  Offsets.extend(firstOffsets(view, id), read.origins()),
                  read.readingChange())
                  .stream();
        })
        .findFirst();
  }

  /** Returns where a view began in a source. In further partitions that is the source's origin. */
  long[] firstOffsets(Relation.View view, RelationId source) {
    Course course = started.get(view.id());
    return course != null && !course.isResumed
        ? course.countedFrom.getOrDefault(source, new long[0])
        : view.starts().getOrDefault(source, List.of()).stream()
            .mapToLong(Long::longValue)
            .toArray();
  }

  /** Returns why nothing could tell whether a view counts the events that its sources accepted. */
  private Optional<String> whyUnchecked(
      Catalog catalog, Relation.View view, Map<RelationId, long[]> starts) {
    return starts.entrySet().stream()
        .filter(start -> isReplayed(catalog, start.getKey()))
        .filter(start ->
            !ViewCuts.canCheck(
                state.history().latest().sources().get(start.getKey()), start.getValue()))
        .findFirst()
        .map(start ->
            "source %s cannot tell which events it has rejected since \"%s\" began; %s"
                .formatted(catalog.get(start.getKey()).name(), view.name(), TO_WAIVE_AUDIT));
  }

  private boolean hasMetCompaction(RelationId source) {
    SourceProgress read = state.history().latest().sources().get(source);
    return read != null && read.hasMetCompaction();
  }

  private static boolean mayHaveInherited(RejectedOffsets list) {
    return !list.isListed() || list.spans().stream().anyMatch(RejectedOffsets.Span::doubtful);
  }

  /**
   * Returns up to where a view needs every event of a log: all the way, or, if it accepts losses,
   * as far as the versions that are being replaced have read.
   */
  private long[] wholeBefore(Catalog catalog, RelationId view, SourceProgress progress) {
    Build build = catalog.buildOf(view).orElseThrow();
    long[] ends =
        BackfillStarts.acceptsLoss(build, (Relation.View) catalog.get(view))
            ? new long[0]
            : LongStream.of(progress.offsets()).map(_ -> SourceReader.UNLIMITED).toArray();
    for (RelationId old : build.discards() ? List.<RelationId>of() : build.replaces()) {
      for (RelationId source : Coverage.sourcesUnder(catalog, old)) {
        SourceProgress counted = state.history().latest().sources().get(source);
        if (counted != null
            && counted.identity().equals(progress.identity())
            && isReplayed(catalog, source)) {
          ends = Offsets.later(Offsets.extend(ends, counted.offsets()), counted.offsets());
        }
      }
    }
    return ends;
  }

  /** Returns where the started views that read a source begin. Offsets that they lack are 0. */
  List<long[]> startsOf(Catalog catalog, RelationId source) {
    return startedByInput.getOrDefault(source, Map.of()).values().stream()
        .map(build -> build.starts.getOrDefault(source, new long[0]))
        .toList();
  }

  /** Returns whether a source must rest in an epoch, so that another can take over from it. */
  boolean holds(RelationId source, long epoch) {
    return handovers.holds(source, epoch);
  }

  /** See {@link EpochPlan.Feed#ends}. */
  long @Nullable [] ends(RelationId source, long epoch) {
    return handovers.ends(source, epoch);
  }

  /** See {@link ReuseGuard#whyRollBack}. */
  Optional<String> whyRollBack(Catalog catalog, CommittedEpoch epoch, List<RelationId> written) {
    return spoiltState.whyRollBack(catalog, epoch.errors(), written);
  }

  /**
   * Publishes the builds whose views are all whole in an epoch that is committing, and fails those
   * that cannot become so.
   */
  void review(Catalog catalog, CommittedEpoch epoch) {

    spoiltState.review(catalog, epoch.errors());
    epoch
        .builds()
        .forEach((view, progress) ->
            buildSources
                .deadEnd(catalog, (Relation.View) catalog.get(view), progress, epoch)
                .or(() ->
                    new JudgedHistory(catalog, epoch)
                        .whyUnjudged((Relation.View) catalog.get(view), progress.offsets()))
                .ifPresent(reason -> fail(view, reason)));
    for (ViewError error : epoch.errors()) {
      if (error.lastsForGood() && catalog.buildOf(error.view()).isPresent()) {
        fail(error.view(), error.state(), error.in(catalog.get(error.view()).name()).getMessage());
      }
    }
    for (RelationId view : epoch.builds().keySet()) {
      misreading(catalog, (Relation.View) catalog.get(view), epoch)
          .ifPresent(reason -> fail(view, reason));
      if (isLevel(view, epoch)) {
        misjudgement(catalog, view, epoch).ifPresent(reason -> fail(view, reason));
      }
    }
    for (Build build : catalog.builds()) {
      List<RelationId> views =
          build.adds().stream().filter(id -> catalog.get(id) instanceof Relation.View).toList();
      if (!Collections.disjoint(views, finished) || spoiltState.hasFailed(build.id())) {
        continue;
      }
      handovers.tick(build, epoch);
      boolean isReady =
          views.stream().allMatch(view -> isBuilt(build, view, epoch))
              // A handover holds sources back, so they could not reach further goals.
              && (handovers.hasBegun(build) || haveDrained(catalog, views, epoch));
      if (paced.maySwitch(catalog, build, epoch, isReady)
          && views.stream().noneMatch(view -> isResuming(catalog, view, epoch))
          && views.stream()
              .allMatch(view -> isDelayed(view, epoch) || hasClosed(catalog, view, epoch))
          && handovers.losesNothing(catalog, build, epoch)
          && SinkBuilds.areReady(catalog, build, epoch, this::fail)) {
        finished.addAll(views);
        if (build.transaction() == null || !build.transaction().writes()) {
          spoiltState.switching(build.id());
        }
        log.accept(new CommitLogRecord.FinishBuild(build.id(), null));
      }
    }
  }

  /**
   * Returns whether operators that a view keeps of a suspended one have yet to catch up. Those of a
   * blocked one stand still, and can do so only once it has been replaced.
   */
  private static boolean isResuming(Catalog catalog, RelationId view, CommittedEpoch epoch) {
    KeptState state = ((Relation.View) catalog.get(view)).inheritance();
    return state != null
        && catalog.suspended().containsKey(state.predecessor())
        && epoch.errors().stream().anyMatch(state::isDelayedBy)
        && epoch.errors().stream()
            .noneMatch(error -> error.blocks() && error.view().equals(state.predecessor()));
  }

  /**
   * Returns whether a view has all its history, and has worked it off. One that cannot keep up with
   * new input never will, so it appears behind, unless it replaces a view that can be read.
   */
  private boolean isBuilt(Build build, RelationId view, CommittedEpoch epoch) {
    return isLevel(view, epoch)
        && (!isDelayed(view, epoch)
            || (paced.losesGround(view, epoch, clock.nanos())
                && build.predecessorOf(view).stream().allMatch(old -> isDelayed(old, epoch))));
  }

  private boolean hasClosed(Catalog catalog, RelationId view, CommittedEpoch epoch) {
    return WatermarkPlanner.hasCaughtUp(
        (Relation.View) catalog.get(view), epoch, requireNonNull(started.get(view)).watermarks);
  }

  private static boolean isDelayed(RelationId view, CommittedEpoch epoch) {
    return epoch.errors().stream().anyMatch(error -> error.delays(view));
  }

  private boolean isLevel(RelationId view, CommittedEpoch epoch) {
    BackfillProgress progress = epoch.builds().get(view);
    return progress != null
        && started.containsKey(view)
        && epoch.errors().stream()
            .noneMatch(error -> error.delays(view) && error.kind() == RelationState.LOADING)
        && progress.loadedShards() == state.placement().shards().size()
        && progress.offsets().entrySet().stream()
            .allMatch(own ->
                Arrays.equals(
                    own.getValue(), requireNonNull(epoch.sources().get(own.getKey())).offsets()));
  }

  void fail(RelationId view, String reason) {
    fail(view, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason);
  }

  private void fail(RelationId view, SqlState code, String reason) {
    if (finished.add(view)) {
      log.accept(new CommitLogRecord.FinishBuild(view, new Outcome.Failed(code, reason)));
    }
  }

  private @Nullable Course start(
      Catalog catalog, Relation.View view, Function<Build, Optional<BackfillStarts>> startsOf) {
    Course course = new Course();
    course.goalsSetNanos = clock.nanos();
    BackfillProgress resumed = state.history().latest().builds().get(view.id());
    if (resumed != null) {
      // It must not sit an epoch out, or it would miss the changes of the shards that it has
      // loaded.
      course.loadedShards = resumed.loadedShards();
      course.isResumed = true;
      course.starts.putAll(resumed.offsets());
      resumed.audits().forEach((source, audit) -> course.auditedFrom.put(source, audit.from()));
      return course;
    }
    Build build = catalog.buildOf(view.id()).orElseThrow();
    BackfillStarts starts =
        build.adds().stream().anyMatch(finished::contains)
            ? null
            : startsOf.apply(build).orElse(null);
    if (starts == null) {
      return null;
    }
    String refusal = starts.refusal();
    if (refusal == null && !BackfillStarts.acceptsLoss(build, view)) {
      refusal = whyUnchecked(catalog, view, starts.toRead(view)).orElse(null);
    }
    if (refusal != null) {
      fail(view.id(), refusal);
      return null;
    }
    course.countedFrom.putAll(starts.of(view));
    course.starts.putAll(starts.toRead(view));
    SortedMap<RelationId, List<Long>> recorded = starts.toRecord(view);
    if (!recorded.isEmpty() || !starts.gaps().isEmpty()) {
      log.accept(new CommitLogRecord.StartBuild(view.id(), recorded, starts.gaps()));
    }
    return course;
  }

  /** Returns where all views of a build start, once that is known. It may fail the given one. */
  private Optional<BackfillStarts> findStarts(
      Catalog catalog,
      Build build,
      Relation.View view,
      SortedMap<RelationId, SourceProgress> sources) {
    Optional<String> silence = buildSources.silence(catalog, build, sources);
    silence.ifPresent(reason -> fail(view.id(), reason));
    if (silence.isPresent()
        || !buildSources.knowsLogs(catalog, build, sources)
        || state.history().latest().sources().values().stream()
            .anyMatch(RejectionLists::isMissing)) {
      return Optional.empty();
    }
    return Optional.of(
            new BackfillStarts(
                catalog,
                build,
                sources,
                watch::found,
                this::hasMetCompaction,
                state.history().latest()))
        .filter(starts -> !starts.awaitsCommit());
  }

  /** Each view is asked, so that their rounds run side by side. */
  private boolean haveDrained(Catalog catalog, List<RelationId> views, CommittedEpoch epoch) {
    boolean all = true;
    for (RelationId view : views) {
      all &= hasDrained(catalog, view, epoch);
    }
    return all;
  }

  /** The first view on a source takes in what the log already holds before anyone can query it. */
  private boolean hasDrained(Catalog catalog, RelationId view, CommittedEpoch epoch) {
    Course course = requireNonNull(started.get(view));
    for (RelationId source : BuildSources.sourcesOf(catalog, (Relation.View) catalog.get(view))) {
      if (!course.goals.containsKey(source)
          && buildSources.mustBeDrained(
              catalog, (Relation.Source) catalog.get(source), epoch.sources().get(source))) {
        SourceMonitor.Found found = watch.found(source);
        if (found == null) {
          return false;
        }
        course.goals.put(source, found.ends());
        course.lastRound += Offsets.total(found.ends()) - Offsets.total(found.starts());
      }
    }
    for (Map.Entry<RelationId, long[]> goal : course.goals.entrySet()) {
      SourceProgress progress = epoch.sources().get(goal.getKey());
      if (!((Relation.Source) catalog.get(goal.getKey())).paused()
          && (progress == null || !Offsets.behind(progress.offsets(), goal.getValue()).isEmpty())) {
        return false;
      }
    }
    // It goes on to what has come meanwhile only for as long as it gains ground quickly.
    if (course.goals.isEmpty() || clock.nanos() - course.goalsSetNanos < CLOSE_ENOUGH_NANOS) {
      return true;
    }
    long nextRound = 0;
    for (Map.Entry<RelationId, long[]> goal : course.goals.entrySet()) {
      SourceMonitor.Found found = watch.found(goal.getKey());
      nextRound += found == null ? 0 : Offsets.total(found.ends()) - Offsets.total(goal.getValue());
    }
    if (nextRound <= 0 || nextRound > course.lastRound * 3 / 4) {
      return true;
    }
    course.lastRound = nextRound;
    course.goals.replaceAll((source, old) ->
        watch.finding(source) instanceof SourceMonitor.Found found ? found.ends() : old);
    course.goalsSetNanos = clock.nanos();
    return false;
  }

  /** New views load an upsert source's stored rows, as they do a table's. */
  static boolean isReplayed(Catalog catalog, RelationId input) {
    return catalog.get(input) instanceof Relation.Source source && !Upserts.feed(source);
  }

  /** Returns whether anything that queries can see needs a source's events. */
  static boolean hasPublishedReader(Catalog catalog, RelationId source) {
    return catalog.hasPublishedReader(source);
  }
}
