package io.tidemark.sql.subquery;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lists all parts of a subquery's plan, with its columns numbered as they come. Copies that differ
 * only in brackets or qualifiers get equal lists.
 */
final class SubqueryShapes {
  private final Map<ColumnRef, ColumnRef> numbered = new HashMap<>();
  private final List<Object> parts = new ArrayList<>();

  private SubqueryShapes() {}

  static List<Object> of(Subqueries.Subquery subquery) {
    SubqueryShapes shape = new SubqueryShapes();
    shape.add(LogicalNodes.correlations(subquery.rows()));
    shape.add(subquery.rows());
    shape.parts.add(
        switch (subquery) {
          case Subqueries.Scalar scalar -> shape.renumber(scalar.value());
          case Subqueries.Exists _ -> List.of();
          case Subqueries.Any any -> List.of(any.operator(), shape.renumber(any.value()));
        });
    return shape.parts;
  }

  private void add(LogicalNode node) {
    parts.add(node.getClass());
    LogicalNodes.inputs(node).forEach(this::add);
    add(LogicalNodes.expressions(node).toList());
    add(LogicalNodes.columns(node));
    parts.add(settingsOf(node));
  }

  private void add(Collection<? extends Expr> values) {
    parts.add(renumber(values));
  }

  /** Returns what an operator has besides its inputs, its expressions and its columns. */
  private Object settingsOf(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Scan scan -> scan.relation();
      case LogicalNode.Values values -> values.rows().size();
      case LogicalNode.Filter _, LogicalNode.Extend _, LogicalNode.Barrier _ -> List.of();
      case LogicalNode.Union union -> union.branches().size();
      case LogicalNode.Join join -> join.kind();
      case LogicalNode.Repeat repeat -> renumber(repeat.times());
      case LogicalNode.Unnest unnest -> unnest.outer();
      case LogicalNode.Ordered note -> orderOf(note.order());
      case LogicalNode.Sort sort -> List.of(orderOf(sort.order()), sort.limit() == null);
      case LogicalNode.Aggregate aggregate ->
          aggregate.calls().values().stream().map(call -> call.map(this::renumber)).toList();
      case LogicalNode.Rank(
              _,
              var partition,
              var order,
              var ranking,
              long offset,
              long last,
              _,
              _) ->
          List.of(renumber(partition), orderOf(order), ranking, offset, last);
      case LogicalNode.Window(_, var partition, var order, int peerKeys, var calls) ->
          List.of(
              renumber(partition),
              orderOf(order),
              peerKeys,
              calls.values().stream().map(call -> call.map(this::renumber)).toList());
    };
  }

  private List<LogicalNode.Order> orderOf(List<LogicalNode.Order> order) {
    return order.stream()
        .map(key -> new LogicalNode.Order(number(key.column()), key.descending(), key.nullsFirst()))
        .toList();
  }

  private List<Expr> renumber(Collection<? extends Expr> values) {
    return values.stream().map(this::renumber).toList();
  }

  private Expr renumber(Expr value) {
    return value instanceof ColumnRef column ? number(column) : value.mapChildren(this::renumber);
  }

  private ColumnRef number(ColumnRef column) {
    return numbered.computeIfAbsent(column, _ -> new ColumnRef(numbered.size(), column.type()));
  }
}
