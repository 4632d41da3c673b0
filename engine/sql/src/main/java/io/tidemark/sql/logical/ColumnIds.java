package io.tidemark.sql.logical;

import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.types.SqlType;
import java.util.List;

/** Hands out the column ids of one statement. */
public final class ColumnIds {
  private int next;

  public ColumnRef next(SqlType type) {
    return new ColumnRef(next++, type);
  }

  public List<ColumnRef> next(List<SqlType> types) {
    return types.stream().map(this::next).toList();
  }
}
