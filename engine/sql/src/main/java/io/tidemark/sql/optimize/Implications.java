package io.tidemark.sql.optimize;

import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What follows from conditions that hold. */
final class Implications {
  private Implications() {}

  /** Returns whether a condition cannot be true when all of these columns are NULL. */
  static boolean rejectsNulls(Expr condition, Set<ColumnRef> columns) {
    return condition instanceof Expr.Call call
        && (Exprs.isComparison(call) || call.function().equals(Exprs.IS_NOT_NULL))
        && call.arguments().stream().anyMatch(a -> columns.contains(withoutCasts(a)));
  }

  private static Expr withoutCasts(Expr expr) {
    return expr instanceof Expr.Cast cast ? withoutCasts(cast.operand()) : expr;
  }

  /** Returns conditions that every row of a plan meets. */
  static List<Expr> known(LogicalNode node) {
    List<Expr> conditions =
        switch (node) {
          case LogicalNode.Scan _, LogicalNode.Values _, LogicalNode.Union _ -> List.of();
          case LogicalNode.Window window -> known(window.input());
          case LogicalNode.Barrier barrier -> known(barrier.input());
          case LogicalNode.Ordered note -> known(note.input());
          case LogicalNode.Filter filter ->
              Exprs.concat(Exprs.conjuncts(filter.conditions()), known(filter.input()));
          case LogicalNode.Aggregate aggregate ->
              known(aggregate.input()).stream()
                  .filter(c -> Exprs.readsOnly(c, aggregate.keys()))
                  .toList();
          case LogicalNode.Join join when join.kind() == JoinKind.FULL -> List.of();
          case LogicalNode.Join join when join.kind() == JoinKind.INNER ->
              Exprs.concat(known(join.left()), known(join.right()));
          case LogicalNode.Join _,
              LogicalNode.Extend _,
              LogicalNode.Rank _,
              LogicalNode.Sort _,
              LogicalNode.Repeat _,
              LogicalNode.Unnest _ ->
              known(LogicalNodes.inputs(node).getFirst());
        };
    return conditions.stream().filter(c -> restrictedColumn(c).isPresent()).toList();
  }

  /** From {@code a = b} and {@code a < 5}, concludes {@code b < 5}. Returns the new conditions. */
  static List<Expr> acrossEqualities(List<Expr> conditions) {
    MutableGraph<Expr> equal = GraphBuilder.undirected().allowsSelfLoops(true).build();
    for (Expr condition : conditions) {
      if (condition instanceof Expr.Call call
          && Exprs.isEquality(call)
          && call.arguments().getFirst() instanceof ColumnRef first
          && call.arguments().getLast() instanceof ColumnRef second) {
        equal.putEdge(first, second);
      }
    }
    Set<Expr> given = new LinkedHashSet<>(Expr.map(conditions, Exprs::columnFirst));
    Set<Expr> implied = new LinkedHashSet<>();
    for (Expr condition : given) {
      Optional<ColumnRef> column = restrictedColumn(condition).filter(equal.nodes()::contains);
      if (column.isPresent()) {
        Graphs.reachableNodes(equal, column.get()).stream()
            .map(other -> Exprs.substitute(condition, Map.of(column.get(), other)))
            .forEach(implied::add);
      }
    }
    implied.removeAll(given);
    return new ArrayList<>(implied);
  }

  /** Returns the column that a condition compares with constants or parameters. */
  static Optional<ColumnRef> restrictedColumn(Expr condition) {
    if (Exprs.columnFirst(condition) instanceof Expr.Call call
        && (Exprs.isComparison(call) || call.function().equals(Exprs.EQUALS_ANY))
        && call.arguments().getFirst() instanceof ColumnRef column
        && Exprs.isConstant(call.arguments().getLast())) {
      return Optional.of(column);
    }
    return Optional.empty();
  }
}
