package io.tidemark.coordinator;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SchemaSurvey;
import io.tidemark.connectors.SchemaSurvey.Findings;
import io.tidemark.coordinator.sources.SourceWatch;
import io.tidemark.coordinator.state.Migration;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Defect;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SchemaReview;
import io.tidemark.plan.catalog.UnfilledReads;
import io.tidemark.plan.catalog.UnfilledReads.Ledger;
import io.tidemark.plan.catalog.Upserts;
import io.tidemark.plan.source.UnfilledColumn;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.RelationId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Marks the state that a source's registry shows may be wrong: by a rename that came after some
 * events, or by schemas that an earlier release misread. It belongs to the leader's loop.
 */
final class SchemaReviews {
  private final Connectors connectors;
  private final SourceWatch watch;
  private final Proposer proposer;
  private final Migration migration;
  private final Map<Relation.Source, SchemaSurvey> surveys = new HashMap<>();

  SchemaReviews(Connectors connectors, SourceWatch watch, Proposer proposer, Migration migration) {
    this.connectors = connectors;
    this.watch = watch;
    this.proposer = proposer;
    this.migration = migration;
  }

  void step() {
    List<Relation.Source> due =
        proposer.history().newestCatalog().sources().stream()
            .filter(source -> source.options().containsKey("registry"))
            .filter(source ->
                !SchemaReview.NONE.equals(source.schemaReview()) || !unfilledIn(source).isEmpty())
            .toList();
    surveys.keySet().retainAll(Set.copyOf(due));
    for (Relation.Source source : due) {
      Findings found =
          watch.attempt(
              source,
              () ->
                  surveys
                      .computeIfAbsent(source, connectors::survey)
                      .poll(() -> questionsAbout(source)));
      if (found != null) {
        review(source, found);
      }
    }
  }

  private UnfilledReads unfilledIn(Relation.Source source) {
    SourceProgress read = proposer.history().latest().sources().get(source.id());
    return read == null ? UnfilledReads.NONE : read.connector().unfilledReads();
  }

  private Set<UnfilledColumn> questionsAbout(Relation.Source source) {
    SchemaReview review = requireNonNullElse(source.schemaReview(), SchemaReview.NONE);
    return Stream.concat(unfilledIn(source).columns(), review.ofOldReleases().columns())
        .collect(Collectors.toSet());
  }

  /** Any view that an earlier release has fed may have counted events of any version. */
  private void reviewOldReleases(Relation.Source source, Findings found) {
    Catalog catalog = proposer.history().newestCatalog();
    SourceProgress read = proposer.history().latest().sources().get(source.id());
    if (read == null || Arrays.equals(read.offsets(), read.origins())) {
      proposer.define(catalog.updating(source.withSchemaReview(SchemaReview.NONE)));
      return;
    }
    List<RelationId> views = catalog.views().map(Relation::id).toList();
    SchemaReview review =
        new SchemaReview(
            UnfilledReads.NONE,
            // Earlier releases gave upsert sources aliases, of which the findings know nothing.
            Upserts.feed(source)
                ? UnfilledReads.NONE
                : new Ledger(catalog, source.id()).add(found.unfilled(), views).total());
    proposer.define(catalog.updating(source.withSchemaReview(review)));
  }

  private void review(Relation.Source source, Findings found) {
    SchemaReview before = source.schemaReview();
    if (before == null) {
      reviewOldReleases(source, found);
      return;
    }
    Catalog catalog = proposer.history().newestCatalog();
    RelationId id = source.id();
    UnfilledReads wrong =
        new Ledger(catalog, id)
            .add(unfilledIn(source))
            .add(before.ofOldReleases())
            .retain(found.filled())
            .total();
    SchemaReview review =
        new SchemaReview(
            wrong, new Ledger(catalog, id).add(before.ofOldReleases()).subtract(wrong).total());
    if (review.equals(before)) {
      return;
    }
    UnfilledReads unmarked = new Ledger(catalog, id).add(wrong).subtract(before.marked()).total();
    Catalog next = catalog.updating(source.withSchemaReview(review));
    for (String column : unmarked.columns().map(UnfilledColumn::column).distinct().toList()) {
      next =
          migration.mark(
              source,
              List.of(Defect.ofChangedField(source.name(), column)),
              owner -> unmarked.include(owner, column),
              next);
    }
    proposer.define(next);
  }
}
