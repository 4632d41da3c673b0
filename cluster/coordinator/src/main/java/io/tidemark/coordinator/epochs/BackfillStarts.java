package io.tidemark.coordinator.epochs;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.plan.Build;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SourceGaps;
import io.tidemark.plan.Upserts;
import io.tidemark.plan.ViewOptions;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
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
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides where the views of one build start in their sources, or why they cannot. A new version
 * starts where the old one did, so that it counts the same events.
 */
final class BackfillStarts {
  private final Catalog catalog;
  private final Build build;
  private final Map<RelationId, SourceProgress> sources;
  private final Function<RelationId, @Nullable Found> logs;
  private final Map<RelationId, SortedMap<RelationId, long[]>> starts = new HashMap<>();
  private final Map<RelationId, Set<Count>> counts = new HashMap<>();
  private final SortedMap<RelationId, SourceGaps> gaps = new TreeMap<>();
  private final Set<RelationId> lacking = new LinkedHashSet<>();
  private final Set<String> causes = new LinkedHashSet<>();

  /**
   * Says that a view counts a source's events from some offsets on.
   *
   * @param log is the same for all sources over one topic
   */
  private record Count(String view, RelationId source, String log, List<Long> from) {
    long[] offsets() {
      return from.stream().mapToLong(Long::longValue).toArray();
    }
  }

  BackfillStarts(
      Catalog catalog,
      Build build,
      Map<RelationId, SourceProgress> sources,
      Function<RelationId, @Nullable Found> logs) {
    this.catalog = catalog;
    this.build = build;
    this.sources = sources;
    this.logs = logs;
    viewsOf(catalog, build).forEach(this::plan);
  }

  /** Returns a build's materialized views and indexes, each after those that it reads. */
  static List<Relation.View> viewsOf(Catalog catalog, Build build) {
    return catalog.views().filter(view -> build.adds().contains(view.id())).toList();
  }

  /**
   * Returns where a source begins that has read nothing yet. An upsert source needs every key's
   * last record, and only compaction keeps those when a log's start moves.
   */
  static long[] originsOf(Relation source, Found log) {
    if (log.chosen() != null) {
      return log.chosen();
    }
    return Upserts.feed(source) && log.cleanup().deletes()
        ? new long[log.starts().length]
        : log.starts();
  }

  /** Returns where a view of the build starts in the sources that it has to read for itself. */
  SortedMap<RelationId, long[]> of(Relation.View view) {
    return requireNonNull(starts.get(view.id()));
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
    if (lacking.isEmpty()) {
      return null;
    }
    String cause = String.join("; ", causes);
    if (lacking.stream().allMatch(view -> build.predecessorOf(view).isEmpty())) {
      return cause + "; create the view WITH (history = 'available') to use what is left";
    }
    String views =
        lacking.stream()
            .map(view -> '"' + catalog.get(view).name() + '"')
            .collect(Collectors.joining(", "));
    return "cannot replace \"%s\" because %s would lose events: %s; replace it WITH (history = 'discard') to count only what is left"
        .formatted(catalog.get(build.id()).name(), views, cause);
  }

  private void plan(Relation.View view) {
    Set<Count> counted = build.predecessorOf(view.id()).map(this::countsOf).orElse(Set.of());
    SortedMap<RelationId, long[]> own = new TreeMap<>();
    starts.put(view.id(), own);
    for (RelationId source : view.backfills()) {
      if (sources.containsKey(source)) {
        if (Backfills.isReplayed(catalog, source)) {
          own.put(source, replayStart(view, source, counted));
        } else if (!Backfills.hasPublishedReader(catalog, source)) {
          own.put(source, upsertStart(view, source));
        }
      }
    }
    if (!build.discards()) {
      compare(view, counted);
    }
    if (!view.isIndex() && !Collections.disjoint(view.reads(), lacking)) {
      lacking.add(view.id());
    }
  }

  private long[] replayStart(Relation.View view, RelationId source, Set<Count> counted) {
    SourceProgress progress = progress(source);
    List<Count> ofLog = inLog(counted, progress.identity());
    List<Count> direct = ofLog.stream().filter(count -> count.view.equals(view.name())).toList();
    long[] origins = progress.origins();
    long[] needed =
        earliest(direct.isEmpty() ? ofLog : direct)
            .map(offsets -> Offsets.later(origins, offsets))
            .orElse(origins);
    Found log = logs.apply(source);
    // Compaction leaves no trace of what it has removed.
    if (log != null
        && log.cleanup().compacts()
        && !ofLog.isEmpty()
        && !build.discards()
        && !Offsets.behind(needed, log.ends()).isEmpty()) {
      lack(
          view,
          log.cleanup().known()
              ? "the topic of source %s is compacted, which removes history".formatted(name(source))
              : "the topic of source %s may be compacted, and its login lacks the right DESCRIBE_CONFIGS to find out"
                  .formatted(name(source)));
    }
    return withinLog(view, source, needed);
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
                ? originsOf(catalog.get(source), log)
                : progress.offsets());
    long[] start = withinLog(view, source, needed);
    List<SourceGaps.Gap> lost = Offsets.gaps(needed, start);
    if (!lost.isEmpty()) {
      gaps.put(source, new SourceGaps(lost, known.acceptedMillis(), List.of()));
    }
    return start;
  }

  private boolean acceptsLoss(Relation.View view) {
    return build.predecessorOf(view.id()).isEmpty()
        ? ViewOptions.acceptMissingHistory(view.options())
        : build.discards();
  }

  private long[] withinLog(Relation.View view, RelationId source, long[] needed) {
    Found log = logs.apply(source);
    if (log == null) {
      // A reader that finds its offsets gone fails the build.
      return needed;
    }
    List<Integer> gone = Offsets.behind(needed, log.starts());
    if (!gone.isEmpty() && !acceptsLoss(view)) {
      lack(
          view,
          "the history of source %s is gone from partitions %s".formatted(name(source), gone));
      return needed;
    }
    return Offsets.later(needed, log.starts());
  }

  /**
   * Finds what a new version would lose by coming to its events another way: through a view or a
   * source that started later than the old version did.
   */
  private void compare(Relation.View view, Set<Count> counted) {
    Set<Count> counting = countsOf(view.id());
    for (Count count : counting) {
      // What the old version read as well does no harm, as long as the rest reaches back as far.
      long[] from =
          counted.contains(count)
              ? earliest(inLog(counting, count.log)).orElseThrow()
              : count.offsets();
      List<Integer> later =
          earliest(inLog(counted, count.log))
              .map(before -> Offsets.behind(before, from))
              .orElse(List.of());
      if (!later.isEmpty() && !view.isIndex()) {
        lack(
            view,
            "\"%s\" lacks the early history of source %s in partitions %s"
                .formatted(count.view, name(count.source), later));
      }
    }
  }

  /** Returns what a relation counts of sources that only append, itself or through other views. */
  private Set<Count> countsOf(RelationId relation) {
    Set<Count> found = counts.get(relation);
    if (found == null) {
      found = new LinkedHashSet<>();
      if (catalog.get(relation) instanceof Relation.View view) {
        for (RelationId input : view.reads()) {
          if (sources.containsKey(input) && Backfills.isReplayed(catalog, input)) {
            found.add(
                new Count(view.name(), input, progress(input).identity(), startOf(view, input)));
          } else {
            found.addAll(countsOf(input));
          }
        }
      }
      counts.put(relation, found);
    }
    return found;
  }

  private List<Long> startOf(Relation.View view, RelationId source) {
    if (view.building() && view.backfills().contains(source)) {
      return boxed(requireNonNull(of(view).get(source)));
    }
    List<Long> offsets = new ArrayList<>(view.starts().getOrDefault(source, List.of()));
    LongStream.of(progress(source).origins()).skip(offsets.size()).forEach(offsets::add);
    return offsets;
  }

  private void lack(Relation.View view, String cause) {
    lacking.add(view.id());
    causes.add(cause);
  }

  private SourceProgress progress(RelationId source) {
    return requireNonNull(sources.get(source));
  }

  private String name(RelationId relation) {
    return catalog.get(relation).name();
  }

  private static List<Count> inLog(Set<Count> counts, String log) {
    return counts.stream().filter(count -> count.log.equals(log)).toList();
  }

  private static Optional<long[]> earliest(List<Count> counts) {
    return counts.stream().map(Count::offsets).reduce(Offsets::earlier);
  }

  private static List<Long> boxed(long[] offsets) {
    return LongStream.of(offsets).boxed().toList();
  }
}
