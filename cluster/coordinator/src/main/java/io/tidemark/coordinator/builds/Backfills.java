package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;

import io.tidemark.coordinator.pacing.InputQuota;
import io.tidemark.coordinator.pacing.PacedViews;
import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.RejectionLists;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.KeptState;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.Skew;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Takes new views through their history. A view reads each source for itself until it meets the
 * live reader, and loads tables shard by shard, all inside ordinary epochs, so its progress commits
 * with them and survives a crash.
 */
public final class Backfills {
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
  private final SwitchGuard guard;
  private final LastCheck sinksAreHandedOver;

  /** Is asked whether a build that is otherwise ready may be published, and may fail it. */
  public interface LastCheck {
    boolean passes(
        Catalog catalog, Build build, CommittedEpoch epoch, BiConsumer<RelationId, String> fail);
  }

  /** One view's way through history. */
  private static final class Course {
    final SortedMap<RelationId, long[]> starts = new TreeMap<>();
    final SortedMap<RelationId, long[]> countedFrom = new TreeMap<>();
    final SortedMap<RelationId, long[]> auditedFrom = new TreeMap<>();
    final FirstRead firstRead;
    final BackfillRace race = new BackfillRace();
    final SortedMap<RelationId, Long> watermarks = new TreeMap<>();
    int loadedShards;
    boolean losesGround;

    /** Whether its starts are only where an earlier leader or attempt left off. */
    boolean isResumed;

    Course(FirstRead firstRead) {
      this.firstRead = firstRead;
    }
  }

  public Backfills(
      Clock clock,
      ClusterState state,
      SourceWatch watch,
      PacedViews paced,
      LastCheck sinksAreHandedOver,
      Consumer<CommitLogRecord> log) {
    this.paced = paced;
    this.sinksAreHandedOver = sinksAreHandedOver;
    this.clock = clock;
    this.state = state;
    this.watch = watch;
    this.log = log;
    buildSources = new BuildSources(clock, state, watch);
    handovers = new Handovers(clock, state, watch, this::fail);
    guard = new SwitchGuard(log);
  }

  /** Starts the views that can start, and returns the shards that each loads in the next epoch. */
  public List<EpochPlan.Load> planLoads(
      Catalog catalog, SortedMap<RelationId, SourceProgress> sources, int shardsPerLoad) {
    int shards = state.placement().shards().size();
    List<Relation.View> building = catalog.views().filter(Relation.View::building).toList();
    started.keySet().retainAll(building.stream().map(Relation::id).collect(Collectors.toSet()));
    List<RelationId> builds = catalog.builds().stream().map(Build::id).toList();
    buildSources.retain(builds);
    handovers.follow(catalog);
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
        watch.noteStart(view.id());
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
  public List<EpochPlan.Replay> replays(
      Catalog catalog, RelationId source, SourceProgress progress, int budget) {
    ReplayChecks checks = new ReplayChecks(catalog, state.history().latest());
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
                    checks.wholeBefore(view, source, progress),
                    waits
                        ? EpochPlan.Judging.NONE
                        : checks.judging(view, source, position, build.auditedFrom)));
          }
        });
    return replays;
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

  private boolean hasMetCompaction(RelationId source) {
    SourceProgress read = state.history().latest().sources().get(source);
    return read != null && read.connector().hasMetCompaction();
  }

  /** Returns where the started views that read a source begin. Offsets that they lack are 0. */
  public List<long[]> startsOf(Catalog catalog, RelationId source) {
    return startedByInput.getOrDefault(source, Map.of()).values().stream()
        .map(build -> build.starts.getOrDefault(source, new long[0]))
        .toList();
  }

  /** Fails the builds that would never end. See {@link BackfillRace#isLost}. */
  public void endLostRaces(Catalog catalog, CommittedEpoch epoch, boolean mayRead) {
    epoch
        .builds()
        .forEach((view, progress) -> {
          Course course = started.get(view);
          if (course == null) {
            return;
          }
          boolean isLevel = isLevel(view, epoch);
          course.losesGround = isLevel && paced.losesGround(view, epoch, clock.nanos());
          if (course.race.isLost(
              mayRead ? BackfillRace.gapOf(watch, progress, epoch, clock.nanos()) : null,
              isLevel ? InputQuota.storedBytes(epoch).getOrDefault(view, 0L) : 0)) {
            fail(
                view,
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "\"%s\" is slower than its input and keeps losing ground, so it would never be ready; make its query cheaper, add cores, or try again when fewer events come"
                    .formatted(catalog.get(view).name()));
          }
        });
  }

  /** Returns whether a source must rest in an epoch, so that another can take over from it. */
  public boolean holds(RelationId source, long epoch) {
    return handovers.holds(source, epoch);
  }

  /** See {@link EpochPlan.Feed#ends}. */
  public long @Nullable [] ends(RelationId source, long epoch) {
    return handovers.ends(source, epoch);
  }

  /** See {@link SwitchGuard#whyRollBack}. */
  public Optional<String> whyRollBack(
      Catalog catalog, CommittedEpoch epoch, List<RelationId> written) {
    return guard.whyRollBack(catalog, epoch, written);
  }

  /**
   * Publishes the builds whose views are all whole in an epoch that is committing, and fails those
   * that cannot become so.
   */
  public void review(Catalog catalog, CommittedEpoch epoch) {

    guard.review(catalog, epoch.errors());
    epoch
        .builds()
        .forEach((view, progress) ->
            buildSources
                .deadEnd(catalog, (Relation.View) catalog.get(view), progress, epoch)
                .or(() ->
                    new JudgedHistory(catalog, epoch)
                        .whyUnjudged((Relation.View) catalog.get(view), progress.offsets()))
                .ifPresent(reason -> fail(view, reason)));
    for (RelationStatus error : epoch.errors()) {
      if (error.lastsForGood() && catalog.buildOf(error.view()).isPresent()) {
        fail(error.view(), error.state(), error.in(catalog.get(error.view()).name()).getMessage());
      }
    }
    ReplayChecks checks = new ReplayChecks(catalog, epoch);
    for (RelationId view : epoch.builds().keySet()) {
      Relation.View relation = (Relation.View) catalog.get(view);
      checks.truncation(relation).ifPresent(reason -> fail(view, reason));
      checks
          .misreading(relation, source -> firstOffsets(relation, source))
          .ifPresent(reason -> fail(view, reason));
      if (isLevel(view, epoch)) {
        checks.misjudgement(view, watch::listing).ifPresent(reason -> fail(view, reason));
      }
    }
    for (Build build : catalog.builds()) {
      List<RelationId> views =
          build.adds().stream().filter(id -> catalog.get(id) instanceof Relation.View).toList();
      if (!Collections.disjoint(build.adds(), finished) || guard.hasFailed(build.id())) {
        continue;
      }
      handovers.tick(build, epoch);
      boolean isReady =
          views.stream().allMatch(view -> isBuilt(build, view, epoch))
              // A handover holds sources back, so they could not reach further goals.
              && (handovers.hasBegun(build) || hasAllOfSources(catalog, build, views, epoch));
      if (paced.maySwitch(catalog, build, epoch, isReady)
          && views.stream().noneMatch(view -> isResuming(catalog, view, epoch))
          && views.stream()
              .allMatch(view -> isDelayed(view, epoch) || hasClosed(catalog, view, epoch))
          && handovers.losesNothing(catalog, build, epoch)
          && TableBuilds.areReady(catalog, build, epoch, this::fail)
          && SinkBuilds.areReady(catalog, build, epoch, this::fail)
          && sinksAreHandedOver.passes(catalog, build, epoch, this::fail)) {
        finished.addAll(views);
        finished.addAll(TableBuilds.tablesOf(catalog, build));
        if (build.transaction() == null || !build.transaction().writes()) {
          guard.switching(build.id());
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
            || (requireNonNull(started.get(view)).losesGround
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
            .noneMatch(error -> error.delays(view) && error instanceof WorkLeft.Loading)
        && progress.loadedShards() == state.placement().shards().size()
        && progress.offsets().entrySet().stream()
            .allMatch(own ->
                Arrays.equals(
                    own.getValue(), requireNonNull(epoch.sources().get(own.getKey())).offsets()));
  }

  public void fail(RelationId view, String reason) {
    fail(view, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, reason);
  }

  private void fail(RelationId view, SqlState code, String reason) {
    if (finished.add(view)) {
      log.accept(new CommitLogRecord.FinishBuild(view, new Outcome.Failed(code, reason)));
    }
  }

  private @Nullable Course start(
      Catalog catalog, Relation.View view, Function<Build, Optional<BackfillStarts>> startsOf) {
    Course course = new Course(new FirstRead(clock, watch, buildSources));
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
      refusal =
          new ReplayChecks(catalog, state.history().latest())
              .whyUnchecked(view, starts.toRead(view))
              .orElse(null);
    }
    if (refusal != null) {
      fail(view.id(), refusal);
      return null;
    }
    starts.toLog(view).ifPresent(log);
    course.countedFrom.putAll(starts.of(view));
    course.starts.putAll(starts.toRead(view));
    return starts.awaitsLog() ? null : course;
  }

  /** Returns where all views of a build start, once that is known. It may fail the given one. */
  private Optional<BackfillStarts> findStarts(
      Catalog catalog,
      Build build,
      Relation.View view,
      SortedMap<RelationId, SourceProgress> sources) {
    Optional<String> obstacle =
        buildSources
            .withoutReplay(catalog, build)
            .or(() -> buildSources.unlisted(catalog, build))
            .or(() -> buildSources.silence(catalog, build, sources));
    obstacle.ifPresent(reason -> fail(view.id(), reason));
    if (obstacle.isPresent()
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
                watch::listing,
                this::hasMetCompaction,
                state.history().latest()))
        .filter(starts -> !starts.awaitsCommit() && !starts.awaitsArchive());
  }

  /** Returns whether a build need not wait for its sources, and fails it if it would in vain. */
  private boolean hasAllOfSources(
      Catalog catalog, Build build, List<RelationId> views, CommittedEpoch epoch) {
    Readiness all = new Readiness.Ready();
    // Each view is asked, so that their rounds run side by side.
    for (RelationId view : views) {
      Readiness own =
          requireNonNull(started.get(view))
              .firstRead
              .check(catalog, view, epoch)
              .and(addedSkew(catalog, build, view, epoch));
      if (own instanceof Readiness.WaitsFor(RelationId source)) {
        buildSources
            .whyInVain((Relation.Source) catalog.get(source))
            .ifPresent(reason -> fail(view, reason));
      }
      all = all.and(own);
    }
    return all instanceof Readiness.Ready;
  }

  /** A switch must not take a view from its readers, as it would for a new source that trails. */
  private static Readiness addedSkew(
      Catalog catalog, Build build, RelationId view, CommittedEpoch epoch) {
    RelationId old = build.predecessorOf(view).orElse(null);
    if (old == null || epoch.knownSkews().isEmpty()) {
      return new Readiness.Ready();
    }
    CommittedEpoch seen = Skew.excusingPauses(epoch, catalog);
    List<List<RelationId>> before = skewsUnder(old, catalog, seen);
    return skewsUnder(view, catalog, seen).stream()
        .filter(pair -> !before.contains(pair))
        .<Readiness>map(pair -> new Readiness.WaitsFor(pair.getFirst()))
        .reduce(new Readiness.Ready(), Readiness::and);
  }

  /** Returns the pairs of sources that keep a view from being read. */
  private static List<List<RelationId>> skewsUnder(
      RelationId view, Catalog catalog, CommittedEpoch epoch) {
    return catalog
        .views()
        .filter(under -> catalog.inputs().needs(view, under.id()))
        .flatMap(under ->
            epoch.knownSkews().stream()
                .flatMap(skew ->
                    skew.aheadIn(under, catalog).map(other -> List.of(skew.source(), other))))
        .toList();
  }

  static boolean isReplayed(Catalog catalog, RelationId input) {
    return History.placeOf(catalog.get(input)) == History.Place.LOG;
  }
}
