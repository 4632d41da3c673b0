package io.tidemark.sql.bind.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.sql.bind.Binding;
import io.tidemark.sql.bind.BoundQuery;
import io.tidemark.sql.bind.Errors;
import io.tidemark.sql.bind.Namespace;
import io.tidemark.sql.bind.OutputColumn;
import io.tidemark.sql.bind.Scope;
import io.tidemark.sql.bind.scalar.Aggregates;
import io.tidemark.sql.bind.scalar.Clause;
import io.tidemark.sql.bind.scalar.ExpressionBinder;
import io.tidemark.sql.bind.scalar.RowFunctions;
import io.tidemark.sql.bind.scalar.SortItem;
import io.tidemark.sql.bind.scalar.Windows;
import io.tidemark.sql.grammar.SqlParser.ExpressionContext;
import io.tidemark.sql.grammar.SqlParser.ExpressionsContext;
import io.tidemark.sql.grammar.SqlParser.SelectContext;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Extension;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.subquery.Subqueries;
import io.tidemark.sql.subquery.SubqueryJoins;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT. Its clauses are all bound first, and then planned in the order they apply. */
final class SelectBinder {
  private final QueryBinder queries;
  private final Binding binding;
  private final SelectContext select;
  private final Scope outer;
  private final Aggregates aggregates;
  private final Windows windows;

  /** The rows so far. */
  private LogicalNode node = LogicalNodes.ONE_ROW;

  /** What each bound expression has become over {@link #node}. */
  private final Map<Expr, Expr> current = new LinkedHashMap<>();

  SelectBinder(QueryBinder queries, SelectContext select, Scope outer) {
    this.queries = queries;
    this.binding = queries.binding();
    this.select = select;
    this.outer = outer;
    this.aggregates = new Aggregates(binding);
    this.windows = new Windows(binding.ids(), select.namedWindow());
  }

  BoundQuery bind(Ordering ordering) {
    return binding
        .inputs()
        .selecting(GroupingSets.occurIn(select.groupBy()), () -> clauses(ordering));
  }

  private BoundQuery clauses(Ordering ordering) {
    binding.countTable();
    FromBinder.Bound from = new FromBinder(queries, outer).bind(select);
    Scope scope = outer.nest(from.names());
    ExpressionBinder expressions =
        queries.expressions(scope, new Clause("SELECT", aggregates, windows));
    List<OutputColumn> written =
        TargetList.bind(select.target(), !select.from().isEmpty(), scope, expressions, binding);
    node = from.node();
    if (select.where != null) {
      filter(expressions.in(Clause.plain("WHERE")).condition(select.where));
    }
    Expr having =
        select.having == null
            ? Exprs.TRUE
            : expressions.in(new Clause("HAVING", aggregates, null)).condition(select.having);
    TargetList targets = new TargetList(written, expressions, binding.typing());
    List<SortItem> writtenOrder = ordering.items(key -> targets.sortValue(key, "ORDER BY"));
    GroupingSets sets =
        GroupingSets.of(
            select.groupBy(), key -> targets.groupValue(key, from.names()), binding.subqueries());
    HiddenParts hidden = HiddenParts.of(sets, binding);
    List<OutputColumn> outputs =
        OutputColumn.withValues(written, Expr.map(OutputColumn.values(written), hidden::marked));
    List<SortItem> order =
        writtenOrder.stream()
            .map(item ->
                new SortItem(hidden.marked(item.value()), item.descending(), item.nullsFirst()))
            .toList();
    List<Expr> distinctOn =
        each(select.distinctOn, key -> hidden.marked(targets.sortValue(key, "DISTINCT ON")));

    track(OutputColumn.values(outputs));
    track(SortItem.values(order));
    track(distinctOn);
    track(Expr.map(windows.values(), hidden::marked));
    if (select.groupBy() != null || select.having != null || !aggregates.results().isEmpty()) {
      group(from.names(), sets.withKeys(unnest(sets.keys())), hidden.marked(having));
    }
    joinSubqueries();
    node = windows.over(node, List.of(), value -> valueOf(hidden.marked(value)), inputOrder());
    // As in PostgreSQL, a sort puts off the functions that return rows, unless it needs them.
    boolean choosesFirst =
        !distinctOn.isEmpty()
            && !order.isEmpty()
            && Exprs.concat(distinctOn, SortItem.values(order)).stream()
                .map(this::valueOf)
                .noneMatch(RowFunctions::occurIn);
    if (!choosesFirst) {
      var _ = unnest(List.copyOf(current.values()));
    }
    if (!distinctOn.isEmpty()) {
      keepFirstOfEach(distinctOn, order);
      var _ = unnest(List.copyOf(current.values()));
    } else if (select.distinct != null) {
      distinct(OutputColumn.values(outputs), order);
    }
    materialize(SortItem.values(order));
    return new BoundQuery(
        ordering.sort(node, SortItem.order(order, this::columnOf), inputOrder(), outer, queries),
        OutputColumn.withValues(outputs, Expr.map(OutputColumn.values(outputs), this::valueOf)));
  }

  private static List<Expr> each(
      @Nullable ExpressionsContext list, Function<ExpressionContext, Expr> bind) {
    return list == null ? List.of() : list.expression().stream().map(bind).toList();
  }

  private void filter(Expr condition) {
    node = binding.subqueries().over(node).where(condition);
  }

  private void group(Namespace names, GroupingSets sets, Expr having) {
    Set<ColumnRef> read = Exprs.columns(sets.keys());
    if (!Collections.disjoint(read, aggregates.results().values())
        || sets.keys().stream().anyMatch(key -> Exprs.anyMatch(key, Aggregates::isGrouping))) {
      throw Errors.of(SqlState.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
    }
    if (!Collections.disjoint(read, windows.columns())) {
      throw Errors.of(SqlState.WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
    }
    List<Expr> readers = Exprs.concat(current.keySet(), List.of(having));
    Grouping grouping =
        new Grouping(binding, new FromBinder.Bound(node, names), sets, aggregates, readers);
    current.replaceAll((_, value) -> grouping.rewrite(value));
    node = grouping.node();
    filter(grouping.rewrite(having));
  }

  /** Repeats the rows for the functions in some values that return rows, and rewrites those. */
  private List<Expr> unnest(List<Expr> values) {
    RowFunctions.Expansion expansion = new RowFunctions.Expansion(node, values, binding.ids());
    if (expansion.node() instanceof LogicalNode.Unnest rows
        && LogicalNodes.expressions(rows).anyMatch(Subqueries::occurIn)) {
      throw SqlException.unsupported("a subquery in a GROUP BY function that returns rows");
    }
    node = expansion.node();
    current.replaceAll((_, value) -> expansion.apply(value));
    return Expr.map(values, expansion);
  }

  private void joinSubqueries() {
    for (Expr value : current.values()) {
      if (Subqueries.occurInWith(value, windows.columns())) {
        throw SqlException.unsupported("a window function as the operand of IN or ANY (subquery)");
      }
    }
    SubqueryJoins joins = binding.subqueries().over(node);
    current.replaceAll((_, value) -> joins.resolve(value));
    node = joins.node();
  }

  private void keepFirst(Windows.Window window) {
    materialize(window.values());
    LogicalNode first =
        new LogicalNode.Rank(
            node,
            window.partition().stream().map(this::columnOf).distinct().toList(),
            SortItem.order(window.order(), this::columnOf),
            Rel.Ranking.ROW_NUMBER,
            0,
            1,
            binding.ids().next(SqlType.BIGINT),
            /* isCall= */ false);
    node = inputOrder().keptBy(first);
    LogicalNodes.checkSize(node);
  }

  private void keepFirstOfEach(List<Expr> distinctOn, List<SortItem> order) {
    List<Expr> sorted = SortItem.values(order).stream().distinct().toList();
    Set<Expr> keys = Set.copyOf(distinctOn);
    if (!keys.containsAll(sorted.subList(0, Math.min(sorted.size(), keys.size())))) {
      throw Errors.of(
          SqlState.INVALID_COLUMN_REFERENCE,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
    List<SortItem> within = order.stream().filter(item -> !keys.contains(item.value())).toList();
    keepFirst(new Windows.Window(distinctOn, within));
  }

  private void distinct(List<Expr> outputs, List<SortItem> order) {
    List<Expr> settled = Expr.map(outputs, binding.typing()::settle);
    if (!settled.containsAll(SortItem.values(order))) {
      throw Errors.of(
          SqlState.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    materialize(Exprs.concat(outputs, SortItem.values(order)));
    node = LogicalNodes.distinct(node, outputs.stream().map(this::columnOf).toList());
  }

  private InputOrder inputOrder() {
    return binding.inputOrder(Exprs.concat(current.keySet(), current.values()));
  }

  private void track(List<Expr> values) {
    values.forEach(value -> current.put(value, value));
  }

  /** Makes these values columns of the rows, for {@link #columnOf}. */
  private void materialize(List<Expr> values) {
    Extension extension = new Extension(node, binding.ids());
    for (Expr value : new LinkedHashSet<>(values)) {
      current.put(value, extension.columnFor(binding.typing().settle(valueOf(value))));
    }
    node = extension.node();
  }

  private Expr valueOf(Expr bound) {
    return requireNonNull(current.get(bound));
  }

  private ColumnRef columnOf(Expr bound) {
    return (ColumnRef) valueOf(bound);
  }
}
