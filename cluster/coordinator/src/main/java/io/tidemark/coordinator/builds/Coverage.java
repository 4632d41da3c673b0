package io.tidemark.coordinator.builds;

import static java.util.Objects.requireNonNull;

import io.tidemark.connectors.OffsetSet;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.TruncationChecks.Move;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.RejectedOffsets;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Works out which events of which logs a view has, itself or through other views. */
public final class Coverage {
  private final Catalog catalog;
  private final Map<RelationId, SourceProgress> sources;
  private final UnaryOperator<Relation> planned;
  private final Map<RelationId, Set<Count>> counts = new HashMap<>();

  /**
   * Says that a view counts a source's events from some offsets on, except for those of its gaps.
   *
   * @param holder the name of that view, or of the source if it stores its rows itself
   * @param log the topic's id
   * @param mayStartLater whether it may lack more than those offsets and its gaps say
   */
  record Count(
      String holder,
      RelationId source,
      boolean upserts,
      String log,
      List<Long> from,
      boolean mayStartLater,
      List<SourceGaps.Gap> gaps) {
    long[] offsets() {
      return from.stream().mapToLong(Long::longValue).toArray();
    }

    private List<SourceGaps.Gap> stretches(int partitions) {
      List<SourceGaps.Gap> all =
          IntStream.range(0, partitions)
              .mapToObj(
                  p -> new SourceGaps.Gap(p, p < from.size() ? from.get(p) : 0, Long.MAX_VALUE))
              .toList();
      return OffsetSet.of(all).without(OffsetSet.of(gaps)).gaps();
    }
  }

  /**
   * Makes the coverage of a catalog's views.
   *
   * @param planned gives a relation the starts or gaps that are not in the catalog yet
   */
  Coverage(
      Catalog catalog, Map<RelationId, SourceProgress> sources, UnaryOperator<Relation> planned) {
    this.catalog = catalog;
    this.sources = sources;
    this.planned = planned;
  }

  /** Returns the users' sources that a view reads, directly or not. */
  static SortedSet<RelationId> sourcesUnder(Catalog catalog, RelationId view) {
    SortedSet<RelationId> below = new TreeSet<>(catalog.inputs().rootsOf(view));
    below.add(view);
    below.retainAll(catalog.sources().stream().map(Relation::id).toList());
    return below;
  }

  /** Returns what a relation counts of the sources that have ever answered. */
  Set<Count> of(RelationId relation) {
    Set<Count> found = counts.get(relation);
    if (found == null) {
      found = new LinkedHashSet<>();
      if (planned.apply(catalog.get(relation)) instanceof Relation.View view) {
        for (RelationId input : view.reads()) {
          found.addAll(sources.containsKey(input) ? Set.of(count(view, input)) : of(input));
        }
      }
      counts.put(relation, found);
    }
    return found;
  }

  private Count count(Relation.View view, RelationId id) {
    Relation.Source source = (Relation.Source) planned.apply(catalog.get(id));
    SourceProgress progress = requireNonNull(sources.get(id));
    boolean upserts = Upserts.feed(source);
    List<Long> from = new ArrayList<>(view.starts().getOrDefault(id, List.of()));
    LongStream.of(progress.origins()).skip(from.size()).forEach(from::add);
    return new Count(
        upserts ? source.name() : view.name(),
        id,
        upserts,
        progress.identity(),
        from,
        (!upserts && view.hasUnknownStart(id)) || hasUnknownGaps(view, source),
        Stream.concat(source.gaps().all().stream(), view.gapsIn(id).stream()).toList());
  }

  /** Returns whether a view may have left out some of a source's files, with no record of which. */
  public static boolean hasUnknownGaps(Relation.View view, Relation source) {
    return FilePlace.isReadBy(source)
        && view.starts().containsKey(source.id())
        && !view.gaps().containsKey(source.id());
  }

  /**
   * Says what a new version would lose by coming to its events another way: through a view or a
   * source that started later than the old version did, or has gone on without some.
   */
  List<String> losses(RelationId old, RelationId fresh) {
    Set<Count> counted = of(old);
    Set<Count> counting = of(fresh);
    List<String> losses = new ArrayList<>();
    for (Count count : counting) {
      // What the old version read as well does no harm, as long as the rest has all the events.
      List<Count> having = counted.contains(count) ? inLog(counting, count.log) : List.of(count);
      List<Count> had =
          rivals(count, counted, counting).stream()
              .filter(before -> !before.mayStartLater || !counting.contains(before))
              .toList();
      List<Integer> partitions =
          lacking(had, having.stream().filter(each -> !each.mayStartLater).toList());
      if (!partitions.isEmpty() && count.mayStartLater) {
        losses.add(
            (FilePlace.isReadBy(catalog.get(count.source))
                    ? "release 0.6.0 did not record which files \"%s\" has left out of source %s"
                    : "release 0.1.0 did not record where \"%s\" began to count source %s")
                .formatted(count.holder, catalog.get(count.source).name()));
      } else if (!partitions.isEmpty()) {
        losses.add(
            "\"%s\" lacks %s history of source %s in partitions %s"
                .formatted(
                    count.holder,
                    count.gaps.isEmpty() ? "the early" : "a part of the",
                    catalog.get(count.source).name(),
                    partitions));
      }
      losses.addAll(
          rejections(
              count,
              counted,
              counting,
              FurtherRejections::of,
              "source %s has rejected events that source %s has accepted, in partitions %s"));
      counted.stream()
          .filter(before -> movesToAnotherLog(before, count, counted, counting))
          .forEach(before ->
              losses.add(
                  (topicOf(before).equals(topicOf(count))
                          ? "source %s reads another topic of the same name as source %s, which is in another Kafka cluster or was deleted and created again"
                          : "source %s reads another topic than source %s")
                      .formatted(
                          catalog.get(count.source).name(), catalog.get(before.source).name())));
    }
    return losses;
  }

  /**
   * Returns whether a new count takes the place of one with events of another log. A version that
   * only adds a log, or only leaves one out, moves nothing.
   */
  private boolean movesToAnotherLog(
      Count before, Count count, Set<Count> counted, Set<Count> counting) {
    long[] read = requireNonNull(sources.get(before.source)).offsets();
    return inLog(counting, before.log).isEmpty()
        && !Offsets.behind(before.offsets(), read).isEmpty()
        && (inLog(counted, count.log).isEmpty() || topicOf(before).equals(topicOf(count)));
  }

  /** Says where nothing shows that the new sources accept what the old version has counted. */
  List<String> doubts(RelationId old, RelationId fresh) {
    return of(fresh).stream()
        .flatMap(count ->
            rejections(
                count,
                of(old),
                of(fresh),
                FurtherRejections::possible,
                "source %s may have rejected events that source %s has accepted, in partitions %s, where they have rejected too many to compare one by one")
                .stream())
        .distinct()
        .toList();
  }

  /** Finds partitions by two sources' rejections between some offsets. */
  private interface Comparison {
    List<Integer> of(RejectedOffsets fresh, RejectedOffsets old, long[] from, long[] to);
  }

  /** Compares a source's rejections with those of each source whose place it takes. */
  private List<String> rejections(
      Count count, Set<Count> counted, Set<Count> counting, Comparison comparison, String format) {
    RejectedOffsets rejected = requireNonNull(sources.get(count.source)).rejected();
    List<String> findings = new ArrayList<>();
    for (Count before : rivals(count, counted, counting)) {
      SourceProgress old = requireNonNull(sources.get(before.source));
      if (rejected != null && old.rejected() != null && !reads(counting, before.source)) {
        List<Integer> partitions =
            comparison.of(rejected, old.rejected(), before.offsets(), old.offsets());
        if (!partitions.isEmpty()) {
          findings.add(
              format.formatted(
                  catalog.get(count.source).name(), catalog.get(before.source).name(), partitions));
        }
      }
    }
    return findings;
  }

  /** Returns the sources that must have come as far as others before a new version is published. */
  Set<Move> moves(RelationId old, RelationId fresh) {
    Set<Count> counted = of(old);
    Set<Count> counting = of(fresh);
    Set<Move> moves = new LinkedHashSet<>();
    for (Count count : counting) {
      for (Count before : rivals(count, counted, counting)) {
        if (!before.source.equals(count.source)
            && !(reads(counted, count.source) && reads(counting, before.source))) {
          moves.add(new Move(before.source, count.source));
        }
      }
    }
    return moves;
  }

  /** Returns the old counts whose place a new one may take. A log's keys are not its events. */
  static List<Count> rivals(Count count, Set<Count> counted, Set<Count> counting) {
    return inLog(counted, count.log).stream()
        .filter(before -> before.upserts == count.upserts || !counting.contains(before))
        .toList();
  }

  static List<Count> inLog(Set<Count> counts, String log) {
    return counts.stream().filter(count -> count.log.equals(log)).toList();
  }

  static boolean reads(Collection<Count> counts, RelationId source) {
    return counts.stream().anyMatch(count -> count.source.equals(source));
  }

  /** Returns the partitions in which some counts have an event that none of the others has. */
  private static List<Integer> lacking(List<Count> had, List<Count> having) {
    int partitions =
        Stream.concat(had.stream(), having.stream())
            .mapToInt(count -> count.from.size())
            .max()
            .orElse(0);
    return offsetsOf(had, partitions).without(offsetsOf(having, partitions)).gaps().stream()
        .map(SourceGaps.Gap::partition)
        .distinct()
        .toList();
  }

  /** Returns the offsets that any of some counts has or will have. */
  static OffsetSet offsetsOf(List<Count> counts, int partitions) {
    return OffsetSet.of(
        counts.stream().flatMap(count -> count.stretches(partitions).stream()).toList());
  }

  private String topicOf(Count count) {
    return ((Relation.Source) catalog.get(count.source)).options().getOrDefault("topic", count.log);
  }
}
