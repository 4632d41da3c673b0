package io.tidemark.router;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SharedInputs;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.HalfApplied;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.protocol.Trail;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What statements are refused at an epoch because of how its sources stand. The rows themselves are
 * sound, so sinks and backups go on. Safe from any thread.
 */
final class SourceRefusals {
  private final CommittedEpoch epoch;
  private final Catalog catalog;
  private final boolean hasTrails;
  private final Set<RelationId> files;
  private final Map<List<RelationId>, Optional<Skewed>> verdicts = new ConcurrentHashMap<>();

  SourceRefusals(CommittedEpoch epoch, Catalog catalog) {
    this.epoch = epoch;
    this.catalog = catalog;
    hasTrails = epoch.sources().values().stream().anyMatch(source -> source.trail() != null);
    files =
        catalog.sources().stream()
            .filter(FilePlace::isReadBy)
            .map(Relation::id)
            .collect(Collectors.toSet());
  }

  /**
   * Returns all that fails reads at an epoch. The rows of a stopped source grow older until
   * somebody acts, so they are served only once a pause shows that somebody knows.
   */
  static List<RelationStatus> readErrors(CommittedEpoch epoch, Catalog catalog) {
    List<RelationStatus> all = new ArrayList<>(epoch.readErrors(catalog));
    for (RelationId id : epoch.stoppedSources().keySet()) {
      if (catalog.find(id).orElse(null) instanceof Relation.Source source && !source.paused()) {
        String message =
            "source \"%s\" has stopped; resume it, or run ALTER SOURCE %s PAUSE to read the last rows"
                .formatted(source.name(), source.qualifiedName().quoted());
        catalog.userRelations().stream()
            .filter(relation -> id.equals(relation.stream()))
            .forEach(relation -> all.add(new Skewed.SourceStopped(relation.id(), message)));
      }
    }
    return all;
  }

  boolean hasFiles() {
    return !files.isEmpty();
  }

  boolean isOfFiles(RelationId source) {
    return files.contains(source);
  }

  /** Returns the sources of files that some relations are made from. */
  List<RelationId> filesUnder(List<RelationId> reads) {
    return reads.stream().flatMap(id -> rootsOf(id).stream()).filter(files::contains).toList();
  }

  boolean hasTrails() {
    return hasTrails;
  }

  /**
   * Returns the gravest skew between the sources of different ones of some relations. Those that
   * meet within one relation go by that view's own option.
   */
  Optional<Skewed> skewAmong(List<RelationId> reads) {
    return !hasTrails || reads.size() < 2
        ? Optional.empty()
        : verdicts.computeIfAbsent(reads, this::judge);
  }

  private Optional<Skewed> judge(List<RelationId> reads) {
    List<Set<RelationId>> sides = reads.stream().map(this::rootsOf).toList();
    return sides.stream()
        .flatMap(Set::stream)
        .distinct()
        .flatMap(source ->
            SharedInputs.partnersAmong(sides, source).stream()
                .flatMap(other -> skewOf(source, other)))
        .max(Comparator.comparingInt(RelationStatus::severity));
  }

  private Set<RelationId> rootsOf(RelationId relation) {
    RelationId stream = catalog.find(relation).map(Relation::stream).orElse(null);
    return stream == null ? catalog.inputs().rootsOf(relation) : Set.of(stream);
  }

  private Stream<Skewed> skewOf(RelationId source, RelationId other) {
    SourceProgress own = epoch.sources().get(source);
    SourceProgress theirs = epoch.sources().get(other);
    Trail trail = own == null ? null : own.trail();
    return trail == null
            || theirs == null
            || theirs.newestMillis() <= trail.limitMillis()
            || isProvenInStep(source, other)
        ? Stream.empty()
        : Stream.of(
            trail
                .cause()
                .statusOf(
                    source, source, other, catalog, epoch.timeMicros() - trail.sinceMicros()));
  }

  /** Sources that meet in a view end on the same cuts, which are finer than a backlog's times. */
  private boolean isProvenInStep(RelationId source, RelationId other) {
    return epoch.knownSkews().stream()
            .noneMatch(skew -> skew.source().equals(source) && skew.ahead().containsKey(other))
        && RelationStatus.all(HalfApplied.class, epoch.errors())
            .noneMatch(half -> half.stream().equals(source))
        && catalog.inputs().readersOf(source).stream()
            .anyMatch(view -> catalog.inputs().partnersIn(view, source).contains(other));
  }
}
