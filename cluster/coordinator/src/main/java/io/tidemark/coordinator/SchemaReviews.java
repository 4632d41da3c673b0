package io.tidemark.coordinator;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.connectors.Connectors;
import io.tidemark.connectors.SchemaSurvey;
import io.tidemark.connectors.SchemaSurvey.Findings;
import io.tidemark.coordinator.state.Migration;
import io.tidemark.coordinator.state.Proposer;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Defect;
import io.tidemark.plan.Relation;
import io.tidemark.plan.SchemaReview;
import io.tidemark.protocol.SourceProgress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Marks the state that a source's registry shows may be wrong: by a rename that came after some
 * events, or by schemas that an earlier release misread. It belongs to the leader's loop.
 */
final class SchemaReviews {
  private final Connectors connectors;
  private final Proposer proposer;
  private final Migration migration;
  private final Map<Relation.Source, SchemaSurvey> surveys = new HashMap<>();

  SchemaReviews(Connectors connectors, Proposer proposer, Migration migration) {
    this.connectors = connectors;
    this.proposer = proposer;
    this.migration = migration;
  }

  void step() {
    List<Relation.Source> due =
        proposer.history().newestCatalog().sources().stream()
            .filter(source -> source.options().containsKey("registry"))
            .filter(source -> source.schemaReview() == null || !unfilledIn(source).isEmpty())
            .toList();
    surveys.keySet().retainAll(Set.copyOf(due));
    for (Relation.Source source : due) {
      Findings found = surveys.computeIfAbsent(source, connectors::survey).poll();
      if (found != null) {
        review(source, found);
      }
    }
  }

  private Map<String, Integer> unfilledIn(Relation.Source source) {
    SourceProgress read = proposer.history().latest().sources().get(source.id());
    return read == null ? Map.of() : read.notes().unfilled();
  }

  private void review(Relation.Source source, Findings found) {
    SourceProgress read = proposer.history().latest().sources().get(source.id());
    List<Defect> misread = new ArrayList<>();
    if (source.schemaReview() == null
        && read != null
        && !Arrays.equals(read.offsets(), read.origins())) {
      misread.addAll(found.ofOldReleases());
    }
    SortedMap<String, Integer> marked =
        new TreeMap<>(requireNonNullElse(source.schemaReview(), SchemaReview.NONE).formerNames());
    unfilledIn(source)
        .forEach((column, knownThen) -> {
          int knownNow = found.formerNames().getOrDefault(column, 0);
          if (knownNow > marked.getOrDefault(column, knownThen)) {
            marked.put(column, knownNow);
            misread.add(
                new Defect(
                    "source %s read events before it knew that a field of theirs was renamed to column \"%s\""
                        .formatted(source.name(), column),
                    0,
                    column,
                    true));
          }
        });
    SchemaReview review = new SchemaReview(marked);
    if (!review.equals(source.schemaReview())) {
      Catalog catalog = proposer.history().newestCatalog().updating(source.reviewed(review));
      proposer.define(migration.mark(source, misread, catalog));
    }
  }
}
