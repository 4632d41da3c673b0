package io.tidemark.sql.subquery;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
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
  public static LogicalNode of(
      JoinKind kind, LogicalNode left, LogicalNode item, List<Expr> on, ColumnIds ids) {
    LogicalNode right = InputOrder.withoutNotes(item);
    if (kind == JoinKind.INNER && readsNoTable(right)) {
      return LogicalNodes.filter(stacked(item, left), on);
    }
    if (Exprs.conjuncts(on).isEmpty() && LogicalNodes.isOneRow(right) && readsNoTable(right)) {
      return stacked(right, left);
    }
    if (Exprs.conjuncts(on).isEmpty() && isOneCall(right)) {
      LogicalNode rows = stackedOuter(right, left);
      return right.equals(item) ? rows : new LogicalNode.Ordered(rows, InputOrder.of(item), false);
    }
    LogicalNode.Join join = new Decorrelator(Correlation.of(left, right, ids), ids).join(kind, on);
    return new LogicalNode.Join(
        kind,
        join.left(),
        new LogicalNode.Ordered(join.right(), InputOrder.of(item), true),
        join.conditions());
  }

  private static boolean readsNoTable(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Extend _, LogicalNode.Filter _, LogicalNode.Unnest _ ->
          readsNoTable(LogicalNodes.inputs(node).getFirst());
      default -> node.equals(LogicalNodes.ONE_ROW);
    };
  }

  private static LogicalNode stacked(LogicalNode node, LogicalNode base) {
    return node.equals(LogicalNodes.ONE_ROW)
        ? base
        : LogicalNodes.mapInputs(node, input -> stacked(input, base));
  }

  private static boolean isOneCall(LogicalNode node) {
    return node instanceof LogicalNode.Extend extend
        ? isOneCall(extend.input())
        : node instanceof LogicalNode.Unnest unnest && unnest.input().equals(LogicalNodes.ONE_ROW);
  }

  /** A row without elements has no position, and then whatever is computed from them is NULL. */
  private static LogicalNode stackedOuter(LogicalNode node, LogicalNode base) {
    if (node instanceof LogicalNode.Unnest unnest) {
      return new LogicalNode.Unnest(base, unnest.elements(), unnest.position(), true);
    }
    LogicalNode.Extend extend = (LogicalNode.Extend) node;
    Expr matched = Exprs.isNotNull(positionOf(node));
    Map<ColumnRef, Expr> guarded = new LinkedHashMap<>(extend.definitions());
    guarded.replaceAll((_, value) -> Exprs.when(matched, value));
    return new LogicalNode.Extend(stackedOuter(extend.input(), base), guarded);
  }

  private static ColumnRef positionOf(LogicalNode node) {
    return node instanceof LogicalNode.Extend extend
        ? positionOf(extend.input())
        : ((LogicalNode.Unnest) node).position();
  }
}
