package io.tidemark.plan;

import io.tidemark.types.RelationId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** The state of every relation at one epoch. A view is no better off than what it reads. */
public final class RelationStates {
  private static final BinaryOperator<RelationState> WORSE =
      BinaryOperator.maxBy(Comparator.<RelationState>naturalOrder());

  private final Map<RelationId, RelationState> states = new HashMap<>();

  /** Takes the errors that fail reads, as {@link ViewError#withSuspensions} gives them. */
  public RelationStates(Catalog catalog, List<ViewError> errors) {
    errors.forEach(error -> states.merge(error.view(), error.kind(), WORSE));
    for (Relation relation : catalog.userRelations()) {
      if (!relation.defects().isEmpty()) {
        states.merge(relation.id(), RelationState.BROKEN, WORSE);
      }
      relation.dependencies().forEach(input -> states.merge(relation.id(), of(input), WORSE));
    }
  }

  public RelationState of(RelationId relation) {
    return states.getOrDefault(relation, RelationState.LIVE);
  }
}
