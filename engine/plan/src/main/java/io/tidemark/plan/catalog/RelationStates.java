package io.tidemark.plan.catalog;

import io.tidemark.plan.state.RelationState;
import io.tidemark.plan.state.ViewError;
import io.tidemark.types.RelationId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** The state of every relation at one epoch. A view is no better off than what it reads. */
public final class RelationStates {
  private static final BinaryOperator<ViewError> WORSE =
      BinaryOperator.maxBy(Comparator.comparing(ViewError::kind));

  private final Catalog catalog;
  private final Map<RelationId, ViewError> worst = new HashMap<>();

  /** Takes the errors that fail reads, as {@link ViewError#withSuspensions} gives them. */
  public RelationStates(Catalog catalog, List<ViewError> errors) {
    this.catalog = catalog;
    errors.forEach(error -> worst.merge(error.view(), error, WORSE));
    for (Relation relation : catalog.userRelations()) {
      if (!relation.defects().isEmpty()) {
        worst.merge(
            relation.id(), ViewError.broken(relation.id(), "its state may be spoiled"), WORSE);
      }
      for (RelationId input : relation.dependencies()) {
        ViewError inherited = worst.get(input);
        if (inherited != null) {
          worst.merge(relation.id(), inherited, WORSE);
        }
      }
    }
  }

  public RelationState of(RelationId relation) {
    ViewError error = worst.get(relation);
    return error == null ? RelationState.LIVE : error.kind();
  }

  /** Returns why a relation is not kept up to date, or null if it is. */
  public @Nullable String whySuspended(RelationId relation) {
    ViewError error = worst.get(relation);
    return error != null && error.blocks() ? error.message() : catalog.suspended().get(relation);
  }
}
