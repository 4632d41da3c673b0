package io.tidemark.sql.subquery;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Node;
import io.tidemark.sql.logical.Nodes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Joins rows to an item of FROM that reads their columns. One that reads no table is put on top of
 * them, so that nothing is stored. Any other is joined as a correlated subquery is.
 */
public final class LateralJoins {
  private LateralJoins() {}

  /** Returns an INNER or a LEFT join. */
  public static Node of(JoinKind kind, Node left, Node right, List<Expr> on, ColumnIds ids) {
    if (kind == JoinKind.INNER && readsNoTable(right)) {
      return Nodes.filter(stacked(right, left), on);
    }
    if (Exprs.conjuncts(on).isEmpty() && Nodes.isOneRow(right) && readsNoTable(right)) {
      return stacked(right, left);
    }
    if (Exprs.conjuncts(on).isEmpty() && isOneCall(right)) {
      return stackedOuter(right, left);
    }
    return new Decorrelator(Correlation.of(left, right, ids), ids).join(kind, on);
  }

  private static boolean readsNoTable(Node node) {
    return switch (node) {
      case Node.Extend _, Node.Filter _, Node.Unnest _ ->
          readsNoTable(Nodes.inputs(node).getFirst());
      default -> node.equals(Nodes.ONE_ROW);
    };
  }

  private static Node stacked(Node node, Node base) {
    return node.equals(Nodes.ONE_ROW) ? base : Nodes.mapInputs(node, input -> stacked(input, base));
  }

  private static boolean isOneCall(Node node) {
    return node instanceof Node.Extend extend
        ? isOneCall(extend.input())
        : node instanceof Node.Unnest unnest && unnest.input().equals(Nodes.ONE_ROW);
  }

  /** A row without elements has no position, and then whatever is computed from them is NULL. */
  private static Node stackedOuter(Node node, Node base) {
    if (node instanceof Node.Unnest unnest) {
      return new Node.Unnest(base, unnest.elements(), unnest.position(), true);
    }
    Node.Extend extend = (Node.Extend) node;
    Expr matched = Exprs.isNotNull(positionOf(node));
    Map<ColumnRef, Expr> guarded = new LinkedHashMap<>(extend.definitions());
    guarded.replaceAll((_, value) -> Exprs.when(matched, value));
    return new Node.Extend(stackedOuter(extend.input(), base), guarded);
  }

  private static ColumnRef positionOf(Node node) {
    return node instanceof Node.Extend extend
        ? positionOf(extend.input())
        : ((Node.Unnest) node).position();
  }
}
