package io.tidemark.sql.subquery;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.types.SqlType;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** A subquery and its outer rows, such that equal outer values give the same answer. */
record Correlation(LogicalNode outer, LogicalNode subquery) {
  /**
   * A subquery runs once for outer values that are equal, but it may tell 1.0 from 1.00 or a day
   * from 24 hours. Where it does more with such a value than compare it, it gets the value as text.
   */
  static Correlation of(LogicalNode outer, LogicalNode subquery, ColumnIds ids) {
    Set<ColumnRef> outerColumns = LogicalNodes.columns(outer);
    Map<ColumnRef, Expr> spelled = new LinkedHashMap<>();
    Map<ColumnRef, Expr> readBack = new LinkedHashMap<>();
    for (ColumnRef column : LogicalNodes.correlations(subquery)) {
      if (outerColumns.contains(column)
          && column.type().hasSeveralForms()
          && LogicalNodes.allExpressions(subquery).anyMatch(expr -> observes(expr, column))) {
        ColumnRef text = ids.next(SqlType.TEXT);
        spelled.put(text, new Expr.Cast(column, SqlType.TEXT));
        readBack.put(column, new Expr.Cast(text, column.type()));
      }
    }
    return new Correlation(
        LogicalNodes.extend(outer, spelled),
        LogicalNodes.mapExpressions(subquery, expr -> Exprs.substitute(expr, readBack)));
  }

  private static boolean observes(Expr expr, ColumnRef column) {
    boolean compares =
        expr instanceof Expr.Call call && (Exprs.isComparison(call) || Exprs.isEquality(call));
    return expr.equals(column)
        || expr.children().stream()
            .anyMatch(child -> !(compares && child.equals(column)) && observes(child, column));
  }
}
