package io.tidemark.sql.logical;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Gives values columns of their own, for operators that work on columns only. */
public final class Extension {
  private final LogicalNode input;
  private final Set<ColumnRef> available;
  private final ColumnIds ids;
  private final Map<Expr, ColumnRef> defined = new LinkedHashMap<>();

  public Extension(LogicalNode input, ColumnIds ids) {
    this.input = input;
    this.available = LogicalNodes.columns(input);
    this.ids = ids;
  }

  /** Returns the input's own column, or a new one. Equal values share a column. */
  public ColumnRef columnFor(Expr value) {
    return value instanceof ColumnRef column && available.contains(column)
        ? column
        : defined.computeIfAbsent(value, _ -> ids.next(value.type()));
  }

  public List<ColumnRef> columnsFor(List<Expr> values) {
    return values.stream().map(this::columnFor).toList();
  }

  /** Returns the input with the columns that were asked for so far. */
  public LogicalNode node() {
    return LogicalNodes.extend(
        input, Exprs.zip(List.copyOf(defined.values()), List.copyOf(defined.keySet())));
  }
}
