package io.tidemark.plan.catalog;

import io.tidemark.plan.state.RelationState;
import io.tidemark.plan.state.ViewError;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.List;

/**
 * Watches the operators that release 0.1.0 may have filled. It had no limits on a row's cost, so it
 * may have added a row whose retraction now fails, and would never be taken out.
 */
public final class CostlyRetractions {
  private CostlyRetractions() {}

  public static boolean include(SqlException error, long weight) {
    return weight < 0 && error.state() == SqlState.PROGRAM_LIMIT_EXCEEDED;
  }

  /**
   * Returns whether an error doubts an operator at which that row must have failed as it came, or
   * is {@link io.tidemark.plan.state.Evidence} that has been judged.
   */
  static boolean isGroundless(ViewError error, Catalog catalog) {
    return error.kind() == RelationState.DOUBTED
        && !(catalog.find(error.view()).orElse(null) instanceof Relation.View view
            && (error.confined()
                ? view.defects().stream().anyMatch(Defect::isSuspicion)
                : view.oldOperators().contains(error.operator())));
  }

  /** Returns a view's new version, in which the operators that it keeps are still watched. */
  public static Relation inheriting(Relation version, Catalog catalog) {
    KeptState state = version instanceof Relation.View heir ? heir.inheritance() : null;
    if (!(version instanceof Relation.View view
        && state != null
        && catalog.find(state.predecessor()).orElse(null) instanceof Relation.View old)) {
      return version;
    }
    return view.withOldOperators(
        state.kept().stream()
            .filter(kept -> old.oldOperators().contains(kept.earlierOperator() + 1))
            .map(kept -> kept.operator() + 1)
            .toList());
  }

  public static Relation accepting(Relation relation) {
    return relation instanceof Relation.View view ? view.withOldOperators(List.of()) : relation;
  }
}
