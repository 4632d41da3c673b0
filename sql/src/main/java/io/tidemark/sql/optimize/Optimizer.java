package io.tidemark.sql.optimize;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.sql.logical.Node;
import io.tidemark.sql.logical.Nodes;
import java.util.List;

/** Turns a bound query into the plan that runs. */
public final class Optimizer {
  private Optimizer() {}

  /** Returns a plan that yields the given values for each row of the node. */
  public static Rel optimize(Node node, List<Expr> outputs) {
    Node folded = Nodes.mapExpressions(node, ConstantFolding::fold);
    Node pushed = PredicatePushdown.push(folded, List.of());
    return Lowering.lower(pushed, Expr.map(outputs, ConstantFolding::fold));
  }
}
