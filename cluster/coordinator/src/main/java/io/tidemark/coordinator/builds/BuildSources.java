package io.tidemark.coordinator.builds;

import io.tidemark.connectors.SourceMonitor;
import io.tidemark.coordinator.sources.History;
import io.tidemark.coordinator.sources.Offsets;
import io.tidemark.coordinator.sources.SourceState;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.ddl.RecountedColumns;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.protocol.BackfillProgress;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.runtime.Clock;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells whether a build has to wait for its sources, may go on without them, or has to fail. */
final class BuildSources {
  private final Clock clock;
  private final ClusterState state;
  private final SourceWatch watch;

  /** When each build was first seen, by the wall clock. */
  private final Map<RelationId, Long> askedMillis = new HashMap<>();

  BuildSources(Clock clock, ClusterState state, SourceWatch watch) {
    this.clock = clock;
    this.state = state;
    this.watch = watch;
  }

  /** Forgets all other builds. */
  void retain(List<RelationId> builds) {
    askedMillis.keySet().retainAll(builds);
  }

  /** Returns why a view cannot get all its events, if there is a reason. */
  Optional<String> deadEnd(
      Catalog catalog, Relation.View view, BackfillProgress progress, CommittedEpoch epoch) {
    for (RelationId id : sourcesOf(catalog, view)) {
      Relation.Source source = (Relation.Source) catalog.get(id);
      long[] own = progress.offsets().get(id);
      SourceProgress live = epoch.sources().get(id);
      boolean isFirstReader = !catalog.hasPublishedReader(id);
      SourceFailure stopped = state.failureOf(id);
      // A source that waits before one event has its history, like one that is paused.
      if (stopped != null && (isFirstReader || (own != null && stopped.event() == null))) {
        return Optional.of(
            "source %s has stopped: %s".formatted(source.name(), stopped.messageFor(source)));
      }
      SourceState standstill = SourceState.standstillOf(source, state);
      if (standstill != null
          && own != null
          && live != null
          && !Offsets.behind(live.offsets(), own).isEmpty()) {
        return Optional.of(
            "source %s %s, and events that it has not read are gone; resume it first"
                .formatted(source.name(), standstill.predicate()));
      }
      // Another first view may have had the source go on without them.
      if (Upserts.feed(source)
          && isFirstReader
          && state.history().newestCatalog().find(id).orElse(source) instanceof Relation.Source now
          && !now.gaps().all().isEmpty()
          && !BackfillStarts.acceptsLoss(catalog.buildOf(view.id()).orElseThrow(), view)) {
        return Optional.of(
            "source %s has gone on without part of its history".formatted(source.name()));
      }
      if (isOutOfReach(catalog, source, live)) {
        return Optional.of(unreachable(source));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether each source of a build has said what it holds since the build was asked for, or
   * has had the time to. An earlier answer may name history that is gone.
   */
  boolean knowsLogs(Catalog catalog, Build build, SortedMap<RelationId, SourceProgress> sources) {
    long sinceMillis = askedMillis.merge(build.id(), clock.wallMillis(), Math::min);
    // Each listing is asked, so that they look side by side.
    return listingsOf(catalog, build)
            .filter(each -> !each.isWholeAsOf(sinceMillis))
            .toList()
            .isEmpty()
        && directSources(catalog, build).stream()
            .allMatch(source ->
                watch.finding(source) instanceof SourceMonitor.Found found
                    ? sources.containsKey(source) && found.askedMillis() >= sinceMillis
                    : isGivenUp(catalog, source) && !mustAnswer(catalog, build, source, sources))
        && build.views(catalog).stream()
            .filter(view -> !build.discards() && build.predecessorOf(view.id()).isPresent())
            .flatMap(view -> Coverage.sourcesUnder(catalog, view.id()).stream())
            .allMatch(source -> watch.found(source) != null || watch.isUnreachable(source))
        && sources.keySet().containsAll(addedSources(catalog, build));
  }

  /**
   * Views that a widened column replaces need only the files that they had. The others may be
   * refused until the column is wider.
   */
  private Stream<SourceMonitor.Listing> listingsOf(Catalog catalog, Build build) {
    return build.views(catalog).stream()
        .flatMap(view ->
            sourcesOf(catalog, view).stream()
                .filter(source ->
                    new RecountedColumns(build).of(source).isEmpty()
                        || build
                            .predecessorOf(view.id())
                            .filter(old ->
                                catalog.get(old) instanceof Relation.View before
                                    && before.reads().contains(source))
                            .isEmpty()))
        .flatMap(source -> Stream.ofNullable(watch.listing(source)));
  }

  /** Says which of its files a build would lack. */
  Optional<String> unlisted(Catalog catalog, Build build) {
    Long sinceMillis = askedMillis.get(build.id());
    return sinceMillis == null
        ? Optional.empty()
        : listingsOf(catalog, build)
            .flatMap(listing -> Stream.ofNullable(listing.refusalSince(sinceMillis)))
            .findFirst();
  }

  private static List<RelationId> directSources(Catalog catalog, Build build) {
    return build.views(catalog).stream()
        .flatMap(view -> sourcesOf(catalog, view).stream())
        .toList();
  }

  /**
   * Returns the sources that a replacement brings to views which must keep their events. Until such
   * a source answers, nobody knows whose events it is to stand in for.
   */
  private static Set<RelationId> addedSources(Catalog catalog, Build build) {
    Set<RelationId> added = new HashSet<>();
    for (Relation.View view : build.views(catalog)) {
      Set<RelationId> before =
          build
              .predecessorOf(view.id())
              .<Set<RelationId>>map(old -> Coverage.sourcesUnder(catalog, old))
              .orElse(Set.of());
      if (!build.discards() && !before.isEmpty()) {
        Coverage.sourcesUnder(catalog, view.id()).stream()
            .filter(source -> !before.contains(source))
            .forEach(added::add);
      }
    }
    return added;
  }

  /** Says which source a build would have to read once more, and cannot. */
  Optional<String> withoutReplay(Catalog catalog, Build build) {
    return directSources(catalog, build).stream()
        .map(id -> (Relation.Source) catalog.get(id))
        .filter(
            source -> History.placeOf(source) == History.Place.LOG && watch.hasOneReader(source))
        .findFirst()
        .map(source ->
            "source %s stores no rows, and its events cannot be read a second time"
                .formatted(source.name()));
  }

  /** Says which source a build has waited for in vain, if it cannot start without that. */
  Optional<String> silence(Catalog catalog, Build build, Map<RelationId, SourceProgress> sources) {
    Set<RelationId> direct = Set.copyOf(directSources(catalog, build));
    Set<RelationId> added = addedSources(catalog, build);
    return catalog.sources().stream()
        .filter(source ->
            (direct.contains(source.id())
                    && isOutOfReach(catalog, source, sources.get(source.id())))
                || (added.contains(source.id())
                    && !sources.containsKey(source.id())
                    && watch.isDown(source.id())))
        .findFirst()
        .map(this::unreachable);
  }

  /**
   * Returns whether a source's first view has nothing to wait for. One that has begun to read waits
   * out an outage, but a source that has never given an event is more likely to be set up wrongly.
   */
  private boolean isOutOfReach(
      Catalog catalog, Relation.Source source, @Nullable SourceProgress progress) {
    return watch.isDown(source.id())
        && mustBeDrained(catalog, source, progress)
        && (progress == null || Arrays.equals(progress.offsets(), progress.origins()));
  }

  /** Returns why a build that waits for a source would do so until an operator acts. */
  Optional<String> whyInVain(Relation.Source source) {
    SourceState standstill = SourceState.standstillOf(source, state);
    if (standstill != null) {
      return Optional.of(standstill.describe(source));
    }
    // Where the store answers and a file still cannot be read, no outage is about to end.
    SourceMonitor.Found found = watch.found(source.id());
    return watch.listing(source.id()) != null
            && found != null
            && found.punctualMillis() == found.askedMillis()
            && watch.isDown(source.id())
        ? Optional.of(unreachable(source))
        : Optional.empty();
  }

  /** Returns whether a view is whole with what a source has read, as its other views are. */
  boolean isExcused(Relation.Source source) {
    SourceState standstill = SourceState.standstillOf(source, state);
    return standstill instanceof SourceState.Paused || standstill instanceof SourceState.Stopped;
  }

  /** A view is whole without the events of a log that is yet to be made. */
  boolean mustBeDrained(
      Catalog catalog, Relation.Source source, @Nullable SourceProgress progress) {
    return (!catalog.hasPublishedReader(source.id()) || watch.listing(source.id()) != null)
        && !isExcused(source)
        && !(progress == null
            && watch.finding(source.id()) instanceof SourceMonitor.Unreachable silent
            && silent.logIsMissing());
  }

  private String unreachable(Relation.Source source) {
    return "source %s cannot be read, so the view would lack its events: %s"
        .formatted(source.name(), watch.whyUnreachable(source.id()));
  }

  /** Without a published reader, only the log can say how much a new view has to take in. */
  private boolean isGivenUp(Catalog catalog, RelationId source) {
    return catalog.hasPublishedReader(source) ? watch.isUnreachable(source) : watch.isDown(source);
  }

  /** A replacement cannot tell what it would lose of a source that does not say what it holds. */
  private boolean mustAnswer(
      Catalog catalog, Build build, RelationId source, Map<RelationId, SourceProgress> sources) {
    return state.whyStopped(source) == null
        && ((!build.replaces().isEmpty()
                && sources.containsKey(source)
                && Backfills.isReplayed(catalog, source))
            || mustBeDrained(catalog, (Relation.Source) catalog.get(source), sources.get(source)));
  }

  static List<RelationId> sourcesOf(Catalog catalog, Relation.View view) {
    return view.backfills().stream()
        .filter(
            id -> id.value() >= Catalog.FIRST_USER_ID && catalog.get(id) instanceof Relation.Source)
        .toList();
  }
}
