package io.tidemark.plan.standing;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Breakage;
import io.tidemark.types.RelationId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The state of every relation at one epoch. A view is no better off than what it reads. */
public final class RelationStates {
  private static final BinaryOperator<RelationStatus> WORSE =
      BinaryOperator.maxBy(Comparator.comparingInt(RelationStatus::severity));

  private final Catalog catalog;
  private final Map<RelationId, RelationStatus> worst = new HashMap<>();

  /** Takes the errors that fail reads, as {@link RelationStatus#withSuspensions} gives them. */
  public RelationStates(Catalog catalog, List<RelationStatus> errors) {
    this.catalog = catalog;
    errors.forEach(error -> worst.merge(error.view(), error, WORSE));
    for (Relation relation : catalog.userRelations()) {
      if (!relation.defects().isEmpty()) {
        worst.merge(relation.id(), new Breakage(relation.id(), "its state may be spoiled"), WORSE);
      }
      for (RelationId input : relation.dependencies()) {
        RelationStatus inherited = worst.get(input);
        if (inherited != null) {
          worst.merge(relation.id(), inherited, WORSE);
        }
      }
    }
  }

  /** Returns the gravest status of a relation and of what it reads, or nothing if it is live. */
  public Optional<RelationStatus> of(RelationId relation) {
    return Optional.ofNullable(worst.get(relation));
  }

  public boolean isLive(RelationId relation) {
    return !worst.containsKey(relation);
  }

  /** Returns the word that {@code tidemark.relations} shows. */
  public String labelOf(RelationId relation) {
    return of(relation).map(RelationStatus::label).orElse("live");
  }

  /** Returns why a relation is not kept up to date, or null if it is. */
  public @Nullable String whySuspended(RelationId relation) {
    RelationStatus error = worst.get(relation);
    return error != null && error.blocks() ? error.message() : catalog.suspended().get(relation);
  }
}
