package io.tidemark.sql.bind.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.scalar.Aggregates;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Extension;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.subquery.SubqueryJoins;
import io.tidemark.types.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Groups the rows of a SELECT, and rewrites its expressions to read the groups. */
final class Grouping {
  private final Namespace input;
  private final Map<Expr, ColumnRef> keys = new LinkedHashMap<>();
  private final LogicalNode node;

  /** {@code readers} are all the expressions that will be rewritten. */
  Grouping(
      Binding binding,
      FromBinder.Bound from,
      List<Expr> groupBy,
      Aggregates aggregates,
      List<Expr> readers) {
    this.input = from.names();
    List<Expr> values = Exprs.concat(groupBy, dependentColumns(groupBy, readers));
    SubqueryJoins joins = binding.subqueries().over(from.node());
    List<Expr> resolved = Expr.map(values, joins::resolve);
    Map<ColumnRef, LogicalNode.Aggregation> calls = new LinkedHashMap<>();
    aggregates.results().forEach((call, column) -> calls.put(column, call.map(joins::resolve)));
    List<Expr> sorted = aggregates.beforeGrouping().values();
    Map<Expr, Expr> sortedValues = Exprs.zip(sorted, Expr.map(sorted, joins::resolve));
    Extension extension = new Extension(joins.node(), binding.ids());
    keys.putAll(Exprs.zip(values, extension.columnsFor(resolved)));
    List<ColumnRef> groups = keys.values().stream().distinct().toList();
    aggregates.groupedArguments().forEach(this::rewrite);
    InputOrder given =
        binding.inputOrder(
            Exprs.concat(
                groups,
                calls.values().stream().flatMap(LogicalNode.Aggregation::expressions).toList()));
    LogicalNode rows =
        aggregates
            .beforeGrouping()
            .over(
                extension.node(), groups, value -> requireNonNull(sortedValues.get(value)), given);
    this.node = given.keptBy(new LogicalNode.Aggregate(rows, groups, calls));
  }

  LogicalNode node() {
    return node;
  }

  Expr rewrite(Expr expr) {
    ColumnRef key = keys.get(expr);
    if (key != null) {
      return key;
    }
    if (expr instanceof ColumnRef column && input.contains(column)) {
      throw Errors.of(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
          input.nameOf(column).orElseThrow());
    }
    return expr.mapChildren(this::rewrite);
  }

  /** Grouping by a table's primary key also fixes its other columns. */
  private List<Expr> dependentColumns(List<Expr> groupBy, List<Expr> readers) {
    Set<ColumnRef> read = Exprs.columns(readers);
    return input.tables().stream()
        .filter(table -> !table.primaryKey().isEmpty() && groupBy.containsAll(table.primaryKey()))
        .flatMap(table -> OutputColumn.values(table.columns()).stream())
        .filter(read::contains)
        .toList();
  }
}
