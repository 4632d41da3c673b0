package io.tidemark.sql.bind.query;

import static java.util.stream.Collectors.toSet;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Rels;
import io.tidemark.plan.catalog.ColumnDefault;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.RelationId;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The columns that came by ADD COLUMN, and that the view being replaced does not read. If they
 * broke the ties of its rankings, the new version could not keep those.
 */
final class SpareColumns {
  private SpareColumns() {}

  static Set<Expr.ColumnRef> in(LogicalNode plan, Binding binding) {
    return binding.replacedPlan().stream()
        .flatMap(old -> unreadBy(old, plan, binding))
        .collect(toSet());
  }

  private static Stream<Expr.ColumnRef> unreadBy(Rel old, LogicalNode node, Binding binding) {
    if (!(node instanceof LogicalNode.Scan scan)) {
      return LogicalNodes.inputs(node).stream().flatMap(input -> unreadBy(old, input, binding));
    }
    return binding.catalog().find(scan.relation()).stream()
        .flatMap(relation -> relation.defaults().stream())
        .filter(each -> each.earlier() != null)
        .map(ColumnDefault::column)
        .filter(column -> !reads(old, scan.relation(), column))
        .map(scan.columns()::get);
  }

  private static boolean reads(Rel plan, RelationId relation, int column) {
    if (plan instanceof Rel.Scan scan) {
      return scan.relation().equals(relation) && column < scan.types().size();
    }
    if (plan instanceof Rel.Project project
        && onlyFiltersScan(project.input())
        && Exprs.columns(Rels.expressions(plan)).stream()
            .noneMatch(read -> read.index() == column)) {
      return false;
    }
    return plan.inputs().stream().anyMatch(input -> reads(input, relation, column));
  }

  private static boolean onlyFiltersScan(Rel plan) {
    return plan instanceof Rel.Filter filter
        ? onlyFiltersScan(filter.input())
        : plan instanceof Rel.Scan;
  }
}
