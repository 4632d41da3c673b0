package io.tidemark.router;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Skewed;
import io.tidemark.plan.state.TableLock;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the relations that queries cannot read at an epoch only because they have work left. */
final class UnfinishedRelations {
  private final Catalog catalog;
  private final List<RelationStatus> errors;
  private final Predicate<RelationId> needed;

  /** Locked tables and their indexes, which have a prior version. */
  private final Set<RelationId> readEarlier;

  /** No wait would make these readable. */
  private final Set<RelationId> stopped;

  UnfinishedRelations(Catalog catalog, List<RelationStatus> errors, Predicate<RelationId> needed) {
    this.catalog = catalog;
    this.errors = errors.stream().filter(error -> catalog.find(error.view()).isPresent()).toList();
    this.needed = needed;
    readEarlier = TableLock.priorEpochsIn(errors).keySet();
    stopped =
        this.errors.stream()
            .filter(error ->
                error.blocks() || error.lastsForGood() || error instanceof Skewed.SourceStopped)
            .flatMap(this::affectedBy)
            .map(Relation::id)
            .collect(Collectors.toSet());
  }

  /** Returns the error that a read of one of them gets. */
  Optional<SqlException> first(boolean isPinned) {
    return errors.stream()
        // Each view over a half-applied relation has a status of its own.
        .filter(
            error -> !(error instanceof RelationStatus.HalfApplied half && half.prior() != null))
        .filter(error -> error.isBehind() && affectedBy(error).anyMatch(this::isAwaited))
        .map(error -> error.in(catalog.get(error.view()).name(), isPinned))
        .findFirst();
  }

  private Stream<? extends Relation> affectedBy(RelationStatus error) {
    return catalog.withDependents(error.view()).stream();
  }

  private boolean isAwaited(Relation relation) {
    return (relation instanceof Relation.View
            || relation instanceof Relation.Table
            || relation instanceof Relation.SourceTable
            || relation instanceof Relation.Source)
        && !relation.building()
        && !relation.isSink()
        && !readEarlier.contains(relation.id())
        && !stopped.contains(relation.id())
        && needed.test(relation.id());
  }
}
