package io.tidemark.dataflow.rewrite;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlType;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Marks the part of a plan whose rows an earlier version of the view has stored. The mark is a
 * condition that always holds, in a spelling that the planner never writes.
 */
public final class KeptRows {
  private static final Expr MARK = new Expr.Literal("yes", SqlType.BOOLEAN);

  private KeptRows() {}

  public static Rel of(Rel plan) {
    return new Rel.Filter(plan, MARK);
  }

  /** Returns the plan under a mark, if there is one. */
  public static Optional<Rel> under(Rel rel) {
    return rel instanceof Rel.Filter(Rel input, Expr condition) && condition.equals(MARK)
        ? Optional.of(input)
        : Optional.empty();
  }

  /** Returns all marked parts of a plan. */
  public static Stream<Rel> in(Rel plan) {
    return Stream.concat(under(plan).stream(), plan.inputs().stream().flatMap(KeptRows::in));
  }
}
