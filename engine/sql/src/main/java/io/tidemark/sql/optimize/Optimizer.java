package io.tidemark.sql.optimize;

import io.tidemark.expression.function.FilterGuards;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.logical.WindowTies;
import java.util.List;

/** Turns a bound query into the plan that runs. */
public final class Optimizer {
  private Optimizer() {}

  /** Returns a plan that yields the given values for each row of the node. */
  public static Rel optimize(LogicalNode node, List<Expr> outputs) {
    return FilterGuards.apply(
        WrittenFormTies.apply(
            Lowering.lower(
                SealedViews.apply(pushed(node, outputs)),
                Expr.map(outputs, ConstantFolding::fold))),
        Failures::arePossible);
  }

  /**
   * As {@link #optimize}, for a plan that is kept up to date. It gets its {@link FilterGuards} when
   * it is compiled, since they depend on the release that made the view.
   */
  public static Rel optimizeView(LogicalNode node, List<Expr> outputs, ColumnIds ids) {
    LogicalNode pushed = pushed(node, outputs);
    LogicalNode bounded = SharedRankings.bound(pushed, ids);
    return UnboundedRankings.asWindows(
        Lowering.lower(
            bounded.equals(pushed) ? pushed : WindowTies.ofCopies(bounded, Exprs.columns(outputs)),
            Expr.map(outputs, ConstantFolding::fold)));
  }

  private static LogicalNode pushed(LogicalNode node, List<Expr> outputs) {
    LogicalNode folded =
        LogicalNodes.mapExpressions(InputOrder.withoutNotes(node), ConstantFolding::fold);
    return PredicatePushdown.push(WindowTies.ofCopies(folded, Exprs.columns(outputs)), List.of());
  }
}
