package io.tidemark.dataflow.reuse;

import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.rewrite.AggregateJoinRewrite;
import io.tidemark.dataflow.rewrite.ReuseErrorMasking;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Rewrites a view's new plan so that it keeps the right of two aggregates that were merged,
 * although the left has changed. That side has not kept its groups with a NULL key, so it can only
 * stand for the right side of a join that drops those too.
 *
 * @param merged the old plan's joins, without the formulas of their sides
 */
record RightSides(List<Rel.Join> merged, ReusePruning disarming) {
  /** Offers nothing for a view that is not suspended, unless it already has such a side. */
  static Optional<PlanFitter.Fit> fit(
      Rel plan, Rel oldPlan, boolean suspended, ReusePruning disarming) {
    List<Rel.Join> merged =
        mergedIn(ReuseErrorMasking.withoutGuards(oldPlan))
            .filter(join -> suspended || AggregateJoinRewrite.hasSeveredLeft(join))
            .map(AggregateJoinRewrite::withBareLeft)
            .map(AggregateJoinRewrite::withBareRight)
            .toList();
    return Optional.of(new RightSides(merged, disarming).rewritten(plan))
        .filter(
            fitted -> !fitted.equals(plan) && disarming.named().containsAll(Rels.scanned(fitted)))
        .map(fitted -> new PlanFitter.Fit(fitted, false));
  }

  private static Stream<Rel.Join> mergedIn(Rel rel) {
    return Stream.concat(
        asMerged(rel).stream(), rel.inputs().stream().flatMap(RightSides::mergedIn));
  }

  private static Optional<Rel.Join> asMerged(Rel rel) {
    return rel instanceof Rel.Join join
            && !join.nullsMatch()
            && AggregateJoinRewrite.apply(join).isPresent()
        ? Optional.of(join)
        : Optional.empty();
  }

  private Rel rewritten(Rel rel) {
    Rel.Join join = asMerged(rel).orElse(null);
    for (Rel.Join old : join == null ? List.<Rel.Join>of() : merged) {
      Derivation found = Derivation.of(requireNonNull(join).right(), old.right()).orElse(null);
      if (found != null && failsAlike(found, old.right())) {
        return Rels.withInputs(
            rel, List.of(rewritten(join.left()), found.over(disarming.withoutLeftRows(old))));
      }
    }
    return Rels.withInputs(rel, rel.inputs().stream().map(this::rewritten).toList());
  }

  /** Nothing may be left over that could fail for a row or a column that the query drops. */
  private static boolean failsAlike(Derivation found, Rel old) {
    return (found.conditions().isEmpty() && found.columnsRead().cardinality() == old.types().size())
        || Rels.expressions(old).stream().noneMatch(ReuseErrorMasking::canFail);
  }
}
