package io.tidemark.plan;

import org.jspecify.annotations.Nullable;

/**
 * What a column of a table or a source holds where no value is given. Columns that were there from
 * the start and default to NULL have none.
 *
 * @param value reads no column, and has the column's type
 * @param earlier what the rows hold that are older than the column, or null if none are
 */
public record ColumnDefault(int column, Expr value, Expr.@Nullable Literal earlier) {
  /** Returns the default of one column. */
  public static Expr of(Relation relation, int column) {
    return relation.defaults().stream()
        .filter(each -> each.column == column)
        .map(ColumnDefault::value)
        .findAny()
        .orElseGet(() -> new Expr.Literal(null, relation.columns().get(column).type()));
  }
}
