package io.tidemark.sql.bind.scalar;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.OrderByContext;
import io.tidemark.sql.grammar.SqlParser.SortKeyContext;
import io.tidemark.sql.logical.LogicalNode;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One expression of an ORDER BY. */
public record SortItem(Expr value, boolean descending, boolean nullsFirst) {
  public static List<SortItem> of(
      @Nullable OrderByContext orderBy, Function<ExpressionContext, Expr> bind) {
    return orderBy == null
        ? List.of()
        : orderBy.sortKey().stream().map(key -> of(key, bind.apply(key.expression()))).toList();
  }

  private static SortItem of(SortKeyContext key, Expr value) {
    boolean descending = key.descending != null;
    return new SortItem(
        value, descending, key.nulls == null ? descending : key.nulls.getText().equals("first"));
  }

  /** Returns the items as an ordering by columns. */
  public static List<LogicalNode.Order> order(
      List<SortItem> items, Function<Expr, ColumnRef> columnFor) {
    return items.stream()
        .map(item ->
            new LogicalNode.Order(columnFor.apply(item.value), item.descending, item.nullsFirst))
        .toList();
  }

  public static List<Expr> values(List<SortItem> items) {
    return items.stream().map(SortItem::value).toList();
  }
}
