package io.tidemark.sql.bind.query;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Terms;
import io.tidemark.sql.bind.scalar.Aggregates;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Groups the rows of a SELECT, and rewrites its expressions to read the groups. */
final class Grouping {
  private final Namespace input;
  private final Map<Expr, ColumnRef> keys = new LinkedHashMap<>();
  private final Subqueries subqueries;
  private final List<Expr> subqueryKeys;
  private final List<Expr> common;
  private final LogicalNode ungrouped;
  private final LogicalNode node;
  private final GroupingSets sets;

  /** The position of a group's set. */
  private final Expr set;

  /** {@code readers} are all the expressions that will be rewritten. */
  Grouping(
      Binding binding,
      FromBinder.Bound from,
      GroupingSets sets,
      Aggregates aggregates,
      List<Expr> readers) {
    this.input = from.names();
    this.sets = sets;
    subqueryKeys = sets.keys().stream().filter(Subqueries::occurIn).toList();
    subqueries = binding.subqueries();
    ungrouped = from.node();
    common = sets.commonKeys();
    List<Expr> values =
        Exprs.concat(sets.keys(), dependentColumns(common, readers)).stream().distinct().toList();
    AggregatedRows rows = new AggregatedRows(binding, from.node(), values, aggregates);
    if (binding.definesView()) {
      rows.copyForTimeFilters();
    }
    if (sets.sets().size() > 1) {
      // Every other constant of that value would be taken for the key.
      if (sets.keys().stream()
          .anyMatch(key -> key instanceof Expr.Literal && !common.contains(key))) {
        throw SqlException.unsupported("a constant in only some grouping sets");
      }
      if (!aggregates.groupedArguments().stream().allMatch(Exprs::isConstant)) {
        throw SqlException.unsupported("a percentile's fraction that varies, with grouping sets,");
      }
      rows.copyForSets(sets);
    }
    keys.putAll(Exprs.zip(values, rows.keys()));
    set = sets.sets().size() > 1 ? rows.keys().getLast() : Terms.integer(0);
    aggregates.groupedArguments().forEach(this::rewrite);
    node = rows.aggregated();
  }

  LogicalNode node() {
    return node;
  }

  Expr rewrite(Expr expr) {
    ColumnRef key = keys.get(expr);
    if (key != null) {
      return key;
    }
    // Computed again from other keys, it could be NULL in other sets than its own key is.
    Optional<Expr> own = subqueries.copyOf(expr, subqueryKeys);
    if (own.isPresent() && (!isGrouped(expr) || Exprs.anyMatch(expr, this::isMissingFromASet))) {
      return rewrite(own.get());
    }
    if (HiddenParts.isMark(expr)) {
      Expr part = expr.children().getFirst();
      return part.children().stream().allMatch(this::isGrouped)
          ? part.mapChildren(this::rewrite)
          : rewrite(expr.children().getLast());
    }
    if (Aggregates.isGrouping(expr)) {
      return missing(Expr.map(expr.children(), this::asKey));
    }
    if (expr instanceof ColumnRef column && input.contains(column)) {
      return mergedValueOf(column)
          .filter(value -> keys.keySet().containsAll(Exprs.columns(List.of(value))))
          .map(this::rewrite)
          .orElseThrow(() ->
              Errors.of(
                  SqlState.GROUPING_ERROR,
                  "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function",
                  input.nameOf(column).orElseThrow()));
    }
    return expr.mapChildren(this::rewrite);
  }

  private Expr asKey(Expr expr) {
    return subqueries.copyOf(expr, subqueryKeys).orElse(expr);
  }

  private boolean isMissingFromASet(Expr expr) {
    Expr key = asKey(expr);
    return sets.keys().contains(key) && !common.contains(key);
  }

  /** Returns what a column of USING is made of. No table has such a column. */
  private Optional<Expr> mergedValueOf(ColumnRef column) {
    return input.tables().stream()
            .anyMatch(table -> OutputColumn.values(table.columns()).contains(column))
        ? Optional.empty()
        : definitionsIn(ungrouped, column).findFirst();
  }

  private static Stream<Expr> definitionsIn(LogicalNode rows, ColumnRef column) {
    return switch (rows) {
      case LogicalNode.Extend extend when extend.definitions().containsKey(column) ->
          Stream.ofNullable(extend.definitions().get(column));
      default -> LogicalNodes.inputs(rows).stream().flatMap(below -> definitionsIn(below, column));
    };
  }

  private boolean isGrouped(Expr expr) {
    return keys.containsKey(expr)
        || HiddenParts.isMark(expr)
        || (expr instanceof ColumnRef column
            ? !input.contains(column)
            : expr.children().stream().allMatch(this::isGrouped));
  }

  /** Returns a bit for each key that a group's set lacks, with the last key's as the lowest. */
  private Expr missing(List<Expr> arguments) {
    Set<ColumnRef> read = Exprs.columns(arguments);
    if (!sets.keys().containsAll(arguments)
        && !read.isEmpty()
        && read.stream().noneMatch(input::contains)) {
      throw SqlException.unsupported("GROUPING of an outer query's columns");
    }
    if (!sets.keys().containsAll(arguments)) {
      throw Errors.of(
          SqlState.GROUPING_ERROR,
          "arguments to GROUPING must be grouping expressions of the associated query level");
    }
    Expr bits = Terms.integer(0);
    int bit = 1;
    for (Expr key : arguments.reversed()) {
      Expr lacks = AggregatedRows.isAmong(set, sets.positions(each -> !each.contains(key)));
      bits = Terms.call("+", bits, Terms.choose(lacks, Terms.integer(bit), Terms.integer(0)));
      bit *= 2;
    }
    return bits;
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
