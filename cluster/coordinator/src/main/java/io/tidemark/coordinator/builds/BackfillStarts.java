package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.OffsetSet;
import io.tidemark.connectors.SourceMonitor;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.coordinator.builds.Coverage.Count;
import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.OutdatedRows;
import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.Statement;
import io.tidemark.plan.catalog.ViewOptions;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides where the views of one build start in their sources, or why they cannot. A new version
 * starts where the old one did, so that it counts the same events.
 */
public final class BackfillStarts {
  private final Catalog catalog;
  private final Build build;
  private final Map<RelationId, SourceProgress> sources;
  private final Function<RelationId, @Nullable Found> logs;

  private final Function<RelationId, SourceMonitor.@Nullable Listing> listings;

  /** Whether any reader of a source has passed over records that compaction had removed. */
  private final Predicate<RelationId> metCompaction;

  private final Map<RelationId, SortedMap<RelationId, long[]>> starts = new HashMap<>();
  private final Map<RelationId, SortedMap<RelationId, List<SourceGaps.Gap>>> leftOut =
      new HashMap<>();
  private final Coverage coverage;
  private final JudgedHistory judged;
  private final SortedMap<RelationId, SourceGaps> gaps = new TreeMap<>();
  private final Set<RelationId> lacking = new LinkedHashSet<>();
  private final Set<String> causes = new LinkedHashSet<>();
  private boolean awaitsArchive;
  private @Nullable String archiveFailure;

  /** Why an upsert source's stored rows may not be served. No option waives it. */
  private @Nullable String outdatedRows;

  BackfillStarts(
      Catalog catalog,
      Build build,
      Map<RelationId, SourceProgress> sources,
      Function<RelationId, @Nullable Found> logs,
      Function<RelationId, SourceMonitor.@Nullable Listing> listings,
      Predicate<RelationId> metCompaction,
      CommittedEpoch latest) {
    this.catalog = catalog;
    this.build = build;
    this.sources = sources;
    this.logs = logs;
    this.listings = listings;
    this.metCompaction = metCompaction;
    judged = new JudgedHistory(catalog, latest);
    coverage = new Coverage(catalog, sources, this::asPlanned);
    build.views(catalog).forEach(this::plan);
  }

  /** Returns where a view of the build starts in the sources that it has to read for itself. */
  SortedMap<RelationId, long[]> of(Relation.View view) {
    return requireNonNull(starts.get(view.id()));
  }

  /** Returns where it begins to read them. That is earlier if it must learn their watermarks. */
  SortedMap<RelationId, long[]> toRead(Relation.View view) {
    SortedMap<RelationId, long[]> read = new TreeMap<>(of(view));
    read.replaceAll(
        (source, first) -> judged.readsFrom(view, source, progress(source).origins(), first));
    return read;
  }

  /** Returns whether the starts are void, as no commit allows yet for what a log has just lost. */
  boolean awaitsCommit() {
    return !build.views(catalog).stream()
        .allMatch(view ->
            of(view).keySet().stream()
                .allMatch(source ->
                    judged.isCurrent(view, source, progress(source).origins(), history(source))));
  }

  /** Returns whether they are void, as an archive has yet to say what it has. */
  boolean awaitsArchive() {
    return awaitsArchive && archiveFailure == null;
  }

  /** Returns whether the readers, which go by the catalog, would leave out other files. */
  boolean awaitsLog() {
    return build.views(catalog).stream()
        .anyMatch(view ->
            view.backfills().stream()
                .anyMatch(source ->
                    !view.gapsIn(source).equals(leftOutOf(view).getOrDefault(source, List.of()))));
  }

  /** Returns the record of what a view is built without, unless there is nothing to say. */
  Optional<CommitLogRecord> toLog(Relation.View view) {
    return toRecord(view).isEmpty() && gaps.isEmpty() && leftOutOf(view).isEmpty() && !awaitsLog()
        ? Optional.empty()
        : Optional.of(
            new CommitLogRecord.StartBuild(view.id(), toRecord(view), gaps, leftOutOf(view)));
  }

  private SortedMap<RelationId, List<SourceGaps.Gap>> leftOutOf(Relation.View view) {
    return leftOut.computeIfAbsent(view.id(), _ -> new TreeMap<>());
  }

  /** Returns those of a view's starts that do not go without saying. */
  SortedMap<RelationId, List<Long>> toRecord(Relation.View view) {
    SortedMap<RelationId, List<Long>> recorded = new TreeMap<>();
    of(view)
        .forEach((source, offsets) -> {
          if (Backfills.isReplayed(catalog, source)
              && (ViewOptions.acceptMissingHistory(view.options())
                  || !Arrays.equals(offsets, progress(source).origins()))) {
            recorded.put(source, boxed(offsets));
          }
        });
    return recorded;
  }

  /**
   * Returns the records that the build lets upsert sources go on without, for all later views too.
   */
  SortedMap<RelationId, SourceGaps> gaps() {
    return gaps;
  }

  /** Returns why the build must not start, if it would lack events without leave to. */
  @Nullable String refusal() {
    if (outdatedRows != null) {
      return outdatedRows;
    } else if (archiveFailure != null || lacking.isEmpty()) {
      return archiveFailure;
    }
    String cause = String.join("; ", causes);
    if (lacking.stream().allMatch(view -> build.predecessorOf(view).isEmpty())) {
      return cause + "; create the view WITH (history = 'available') to use what is left";
    }
    return refusal(catalog, build, lacking, cause);
  }

  /** Returns why a replacement fails in which some views would lose events. */
  static String refusal(Catalog catalog, Build build, Set<RelationId> views, String cause) {
    if (build.transaction() != null
        && build.transaction().steps().stream()
            .anyMatch(step -> step.ddl() instanceof Statement.WidenColumns)) {
      return "cannot widen the column because %s would have to count again: %s; commit other replacements apart, or else drop those views first, which loses their totals"
          .formatted(quoted(catalog, views.stream()), cause);
    }
    Relation replaced = catalog.get(build.id());
    boolean hasDiscarded =
        replaced instanceof Relation.View view && ViewOptions.haveDiscarded(view.options());
    Stream<RelationId> recounted =
        build.views(catalog).stream()
            .filter(view -> !view.isIndex())
            .flatMap(view -> build.predecessorOf(view.id()).stream())
            .filter(old -> !Coverage.sourcesUnder(catalog, old).isEmpty());
    return "cannot replace \"%s\" because %s would lose events: %s; %s; %s, which loses the totals of %s"
        .formatted(
            replaced.name(),
            quoted(catalog, views.stream()),
            cause,
            "to keep all totals, leave the view on its sources, which ALTER SOURCE can change, or create the new query under another name WITH (history = 'available')",
            hasDiscarded
                ? "history = 'discard' applies to one query only once, so otherwise drop the view and create it again to count only what is left"
                : "otherwise replace it WITH (history = 'discard') to count only what is left",
            quoted(catalog, recounted));
  }

  private static String quoted(Catalog catalog, Stream<RelationId> views) {
    return views
        .map(view -> '"' + catalog.get(view).name() + '"')
        .collect(Collectors.joining(", "));
  }

  private void plan(Relation.View view) {
    // A version that discards history owes the old one nothing, and counts what a new view would.
    Optional<RelationId> old =
        build
            .predecessorOf(view.id())
            .filter(_ -> !build.discards() && !needsNoHistory(catalog, build, view));
    Set<Count> counted = old.map(coverage::of).orElse(Set.of());
    SortedMap<RelationId, long[]> own = new TreeMap<>();
    starts.put(view.id(), own);
    for (RelationId source : view.backfills()) {
      if (sources.containsKey(source)) {
        if (Backfills.isReplayed(catalog, source)) {
          own.put(source, replayStart(view, source, counted));
          leaveOutFiles(view, source, counted);
        } else if (!catalog.hasPublishedReader(source)) {
          own.put(source, upsertStart(view, source));
        }
      }
    }
    if (old.isPresent() && !view.isIndex()) {
      coverage.losses(old.get(), view.id()).forEach(loss -> lack(view, loss));
      refuseCompacted(view, counted);
    }
    if (!view.isIndex() && !Collections.disjoint(view.reads(), lacking)) {
      lacking.add(view.id());
    }
  }

  private long[] replayStart(Relation.View view, RelationId source, Set<Count> counted) {
    SourceProgress progress = progress(source);
    if (needsNoHistory(catalog, build, view)) {
      return catalog.hasPublishedReader(source)
          ? progress.offsets()
          : history(source).readableFrom(progress.offsets());
    }
    // A source that is added beside those of the old version takes the place of none.
    Set<RelationId> stillRead = Coverage.sourcesUnder(catalog, view.id());
    List<Count> ofLog =
        Coverage.inLog(counted, progress.identity()).stream()
            .filter(count -> count.source().equals(source) || !stillRead.contains(count.source()))
            .toList();
    List<Count> direct =
        ofLog.stream().filter(count -> count.holder().equals(view.name())).toList();
    long[] origins = progress.origins();
    long[] needed =
        earliest(direct.isEmpty() ? ofLog : direct)
            .map(offsets -> Offsets.later(origins, offsets))
            .orElse(origins);
    long[] start = withinHistory(view, source, needed);
    long[] known = judged.countsFrom(view, source, origins);
    if (acceptsLoss(view)) {
      return Offsets.later(start, known);
    }
    if (!lacking.contains(view.id()) && !Offsets.behind(start, known).isEmpty()) {
      lack(view, judged.doubt(view, source));
    }
    return start;
  }

  /**
   * Notes which of the files that have gone a view may do without: all if it accepts losses, and
   * otherwise those that its old version lacks too. Its reader fails at any other, and names it.
   */
  private void leaveOutFiles(Relation.View view, RelationId source, Set<Count> counted) {
    SourceMonitor.Listing listing = listings.apply(source);
    if (listing == null) {
      return;
    }
    SourceProgress progress = progress(source);
    OffsetSet gone = OffsetSet.of(listing.goneBefore(progress.offsets()));
    List<Count> before = Coverage.inLog(counted, progress.identity());
    List<SourceGaps.Gap> without = List.of();
    if (!before.isEmpty()) {
      without = gone.without(Coverage.offsetsOf(before, progress.offsets().length)).gaps();
    } else if (acceptsLoss(view)) {
      without = gone.gaps();
    }
    // Beside a start, no entry would mean that nobody knows.
    if (!without.isEmpty() || toRecord(view).containsKey(source)) {
      leftOutOf(view).put(source, without);
    }
  }

  /**
   * Finds the logs that have been or will be read again for a new version, and may have lost events
   * to compaction since the old version read them.
   */
  private void refuseCompacted(Relation.View view, Set<Count> counted) {
    for (Count count : coverage.of(view.id())) {
      List<Count> before =
          Coverage.inLog(counted, count.log()).stream().filter(old -> !old.upserts()).toList();
      boolean readsAgain =
          count.holder().equals(view.name())
              ? view.backfills().contains(count.source())
              : !before.contains(count) && before.stream().noneMatch(old -> isOlder(count, old));
      if (count.upserts() || before.isEmpty() || !readsAgain) {
        continue;
      }
      Found log = logs.apply(count.source());
      String source = name(count.source());
      if (log == null) {
        if (!count.holder().equals(view.name())) {
          lack(view, "source %s cannot say whether its topic is compacted".formatted(source));
        }
      } else if (log.cleanup().compacts()
          // Its reader fails at any gap that the archive does not fill.
          && !(count.holder().equals(view.name())
              && History.of(log).isArchivedFrom(count.offsets()))
          && !Offsets.behind(count.offsets(), log.ends()).isEmpty()) {
        lack(
            view,
            log.cleanup().known()
                ? "the topic of source %s is compacted, which removes history".formatted(source)
                : "the topic of source %s may be compacted, and its login lacks the right DESCRIBE_CONFIGS to find out"
                    .formatted(source));
      } else if (!count.holder().equals(view.name()) && metCompaction.test(count.source())) {
        lack(
            view,
            "the topic of source %s was compacted, so \"%s\" may lack events"
                .formatted(source, count.holder()));
      }
    }
  }

  /** Returns whether one view was reading a source before any state of another one was made. */
  private boolean isOlder(Count count, Count other) {
    return count.source().equals(other.source())
        && catalog.find(count.holder()).orElse(null) instanceof Relation.View view
        && !build.replaces().contains(view.id())
        && catalog.find(other.holder()).orElse(null) instanceof Relation.View later
        && Stream.concat(
                Stream.of(later.id()),
                Stream.ofNullable(later.inheritance())
                    .flatMap(state -> state.kept().stream())
                    .map(kept -> kept.tables().owner()))
            .allMatch(made -> view.id().compareTo(made) < 0)
        && Coverage.reads(coverage.of(view.id()), count.source());
  }

  /** Its rows are stored, so it needs only the records that it has not read. */
  private long[] upsertStart(Relation.View view, RelationId source) {
    SourceProgress progress = progress(source);
    Found log = logs.apply(source);
    boolean unread = Arrays.equals(progress.offsets(), progress.origins());
    SourceGaps known = ((Relation.Source) catalog.get(source)).gaps();
    if (!known.all().isEmpty() && !acceptsLoss(view)) {
      lack(view, "source %s has gone on without part of its history".formatted(name(source)));
    }
    long[] needed =
        known.past(
            log != null && log.chosen() == null && unread
                ? History.originsOf(catalog.get(source), log)
                : progress.offsets());
    List<Integer> gone = history(source).partitionsLacking(needed);
    if (outdatedRows == null) {
      outdatedRows = OutdatedRows.refusal((Relation.Source) catalog.get(source), progress, gone);
    }
    long[] start = withinHistory(view, source, needed);
    List<SourceGaps.Gap> lost = Offsets.gaps(needed, start);
    if (!lost.isEmpty()) {
      gaps.put(source, new SourceGaps(lost, known.acceptedMillis(), List.of()));
    }
    return start;
  }

  private boolean acceptsLoss(Relation.View view) {
    return acceptsLoss(build, view);
  }

  /** Returns whether a view of a build may go without events that are gone. */
  static boolean acceptsLoss(Build build, Relation.View view) {
    return build.predecessorOf(view.id()).isEmpty()
        ? ViewOptions.acceptMissingHistory(view.options())
        : build.discards();
  }

  /**
   * Returns whether a view is a sink that sends nothing of what its source has read so far: a new
   * one without a snapshot, or the next version of one, which only a widened column calls for.
   */
  static boolean needsNoHistory(Catalog catalog, Build build, Relation.View view) {
    return view.isSink()
        && view.reads().stream().allMatch(input -> Backfills.isReplayed(catalog, input))
        && (build.predecessorOf(view.id()).isPresent() || !Sink.of(view).hasSnapshot());
  }

  private long[] withinHistory(Relation.View view, RelationId source, long[] needed) {
    History history = history(source);
    awaitsArchive |= history.mayShrinkFrom(needed);
    if (history.isUnsureFrom(needed)) {
      awaitsArchive = true;
      if (history.archiveFailure() != null) {
        archiveFailure =
            "the archive of source %s cannot be read: %s"
                .formatted(name(source), history.archiveFailure());
      }
    }
    List<Integer> gone = history.partitionsLacking(needed);
    if (!gone.isEmpty() && !acceptsLoss(view)) {
      lack(
          view,
          "the history of source %s is gone from partitions %s".formatted(name(source), gone));
      return needed;
    }
    return history.readableFrom(needed);
  }

  /** Returns a relation with the starts or gaps that the build is going to record for it. */
  private Relation asPlanned(Relation relation) {
    if (relation instanceof Relation.View view && starts.containsKey(view.id())) {
      return view.backfilledFrom(toRecord(view), leftOutOf(view));
    }
    return relation instanceof Relation.Source source && gaps.containsKey(source.id())
        ? source.skipping(requireNonNull(gaps.get(source.id())))
        : relation;
  }

  private void lack(Relation.View view, String cause) {
    lacking.add(view.id());
    causes.add(cause);
  }

  private History history(RelationId source) {
    return History.of(logs.apply(source));
  }

  private SourceProgress progress(RelationId source) {
    return requireNonNull(sources.get(source));
  }

  private String name(RelationId relation) {
    return catalog.get(relation).name();
  }

  private static Optional<long[]> earliest(List<Count> counts) {
    return counts.stream().map(Count::offsets).reduce(Offsets::earlier);
  }

  private static List<Long> boxed(long[] offsets) {
    return LongStream.of(offsets).boxed().toList();
  }
}
