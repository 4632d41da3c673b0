package io.tidemark.sql.subquery;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import io.tidemark.expression.function.Functions;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
import io.tidemark.sql.optimize.ConstantFolding;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Rewrites a subquery so that its rows carry their errors as values. A join computes a subquery for
 * all outer rows at once, and for keys that none has, but only an outer row that asks may fail.
 */
final class Deferral {
  private final ColumnIds ids;

  /** What stands for each column that can fail. Its reader computes it, and so decides that. */
  private final Map<ColumnRef, Expr> pending = new HashMap<>();

  private LogicalNode rows = LogicalNodes.ONE_ROW;

  /** Set in a row that may not belong to the subquery, because its condition or key has failed. */
  private Expr rowError = Failures.NONE;

  /** The error of a value that comes from the outer row and is looked for in the subquery. */
  private Expr outerError = Failures.NONE;

  /** Whether an equality that cannot fail ties the rows to the outer row. */
  private boolean keyed;

  Deferral(LogicalNode subquery, ColumnIds ids) {
    this.ids = ids;
    visit(LogicalNodes.mapExpressions(subquery, ConstantFolding::fold));
  }

  LogicalNode rows() {
    return rows;
  }

  Expr rowError() {
    return rowError;
  }

  Expr outerError() {
    return outerError;
  }

  /** Rewrites an expression over the one row of the subquery so that it raises its errors. */
  Expr raising(Expr expr) {
    return Failures.unless(Failures.either(outerError, rowError), read(expr));
  }

  private Expr read(Expr expr) {
    if (expr instanceof Expr.Call call && call.function().equals(Functions.VALUE_OR_NULL)) {
      return Failures.valueOrNull(read(call.arguments().getFirst()));
    }
    return expr instanceof ColumnRef column
        ? pending.getOrDefault(column, column)
        : expr.mapChildren(this::read);
  }

  private void visit(LogicalNode node) {
    switch (node) {
      case LogicalNode.Filter filter -> filter(filter.input(), filter.conditions());
      case LogicalNode.Extend extend -> extend(extend);
      case LogicalNode.Aggregate aggregate -> aggregate(aggregate);
      case LogicalNode.Unnest unnest -> unnest(unnest);
      case LogicalNode.Sort sort when sort.offset() == null -> {
        visit(sort.input());
        List<LogicalNode.Order> order = errorsFirst(sort.order(), LogicalNodes.columns(sort));
        rows = new LogicalNode.Sort(rows, order, null, sort.limit());
      }
      case LogicalNode.Rank rank
          when rank.offset() == 0 && rank.last() != LogicalNode.Rank.UNBOUNDED ->
          rank(rank);
      case LogicalNode.Join join
          when join.kind() == JoinKind.INNER && !join.conditions().isEmpty() ->
          filter(join, List.of());
      case LogicalNode.Join join when join.kind() != JoinKind.FULL -> {
        visit(join.left());
        rows =
            new LogicalNode.Join(
                join.kind(), rows, join.right(), Expr.map(join.conditions(), this::read));
      }
      default -> rows = node;
    }
  }

  private void filter(LogicalNode input, List<Expr> conditions) {
    switch (input) {
      case LogicalNode.Filter below ->
          filter(below.input(), Exprs.concat(below.conditions(), conditions));
      case LogicalNode.Join join
          when join.kind() == JoinKind.INNER && !join.conditions().isEmpty() ->
          filter(
              LogicalNodes.cross(join.left(), join.right()),
              Exprs.concat(join.conditions(), conditions));
      default -> {
        visit(input);
        filter(new ArrayList<>(Exprs.conjuncts(Expr.map(conditions, this::read))));
      }
    }
  }

  private void filter(List<Expr> conditions) {
    Set<ColumnRef> inner = LogicalNodes.columns(rows);
    Predicate<Expr> isOuter = expr -> Collections.disjoint(Exprs.columnUses(expr), inner);
    List<Expr> guards = conditions.stream().filter(isOuter).map(Deferral::isTrue).toList();
    conditions.replaceAll(condition -> catchOuterSide(condition, isOuter, guards));
    List<Expr> risky = Exprs.take(conditions, Failures::arePossible);
    keyed |= conditions.stream().anyMatch(c -> isKey(c) && !Exprs.readsOnly(c, inner));
    // A join needs its key for all rows, and without one it would pair them all.
    boolean joins = rows instanceof LogicalNode.Join;
    conditions.addAll(
        Exprs.take(risky, c -> isKey(c) && (Exprs.readsOnly(c, inner) ? joins : !keyed)));
    // A view keeps its conditions on the time only in their own form.
    conditions.addAll(Exprs.take(risky, Deferral::readsTime));
    rows = LogicalNodes.filter(rows, conditions);
    if (!risky.isEmpty()) {
      Expr all = Exprs.and(Expr.map(risky, Deferral::isTrue));
      rows =
          LogicalNodes.filter(rows, List.of(Exprs.coalesce(Failures.valueOrNull(all), Exprs.TRUE)));
      addRowError(Failures.errorOf(all));
    }
  }

  private static boolean readsTime(Expr condition) {
    return Exprs.anyMatch(
        condition, e -> e instanceof Expr.Call call && call.function().equals("now"));
  }

  private static Expr isTrue(Expr condition) {
    return Exprs.test("is true", condition);
  }

  private static boolean isKey(Expr condition) {
    return condition instanceof Expr.Call call
        && Exprs.isEquality(call)
        && call.arguments().stream().noneMatch(Exprs::isConstant);
  }

  /** Keeps {@code key = outer value} an equality, which joins and look-ups need. */
  private Expr catchOuterSide(Expr condition, Predicate<Expr> isOuter, List<Expr> guards) {
    if (!(condition instanceof Expr.Call call)
        || !Exprs.isEquality(call)
        || isOuter.test(call)
        || readsTime(call)) {
      return condition;
    }
    return call.mapChildren(side -> {
      if (!isOuter.test(side) || !Failures.arePossible(side)) {
        return side;
      }
      Expr reached = guards.isEmpty() ? side : Exprs.when(Exprs.and(guards), side);
      outerError = Failures.either(outerError, Failures.errorOf(reached));
      return Failures.valueOrNull(side);
    });
  }

  private void extend(LogicalNode.Extend extend) {
    visit(extend.input());
    Map<ColumnRef, Expr> computed = new LinkedHashMap<>();
    extend
        .definitions()
        .forEach((column, written) -> {
          Expr value = read(written);
          boolean waits = Failures.arePossible(value) && Exprs.canInline(written, pending);
          (waits ? pending : computed).put(column, value);
        });
    rows = LogicalNodes.extend(rows, computed);
  }

  /** An array that fails gives one row, which has the error. */
  private void unnest(LogicalNode.Unnest unnest) {
    visit(unnest.input());
    Map<ColumnRef, Expr> elements = new LinkedHashMap<>();
    unnest
        .elements()
        .forEach((column, written) -> {
          Expr array = read(written);
          if (Failures.arePossible(array)) {
            addRowError(Failures.errorOf(array));
            Expr oneRow = new Expr.Literal("{NULL}", array.type());
            array =
                Exprs.coalesce(
                    Exprs.when(Exprs.isNotNull(rowError), oneRow), Failures.valueOrNull(array));
          }
          elements.put(column, array);
        });
    rows = new LogicalNode.Unnest(rows, elements, unnest.position(), unnest.outer());
  }

  private void aggregate(LogicalNode.Aggregate aggregate) {
    visit(aggregate.input());
    List<ColumnRef> keys = aggregate.keys().stream().map(this::compute).toList();
    Map<ColumnRef, LogicalNode.Aggregation> calls = new LinkedHashMap<>();
    Expr groupError = firstOf(rowError, calls);
    Map<ColumnRef, Expr> results = new HashMap<>();
    aggregate
        .calls()
        .forEach((column, written) -> {
          LogicalNode.Aggregation call = written.map(this::read);
          calls.put(column, call.map(Failures::valueOrNull));
          Expr reached =
              Exprs.when(
                  requireNonNullElse(call.filter(), Exprs.TRUE),
                  requireNonNullElse(call.argument(), Exprs.TRUE));
          results.put(
              column,
              Failures.unless(
                  Failures.either(groupError, firstOf(Failures.errorOf(reached), calls)), column));
        });
    Exprs.zip(aggregate.keys(), keys)
        .forEach((written, key) ->
            results.put(written, key.equals(written) ? key : Failures.unless(groupError, key)));
    rows = new LogicalNode.Aggregate(rows, keys, calls);
    rowError = groupError;
    pending.clear();
    pending.putAll(results);
    pending.entrySet().removeIf(entry -> entry.getKey().equals(entry.getValue()));
  }

  /** Adds an aggregate that picks one of a group's errors. */
  private Expr firstOf(Expr error, Map<ColumnRef, LogicalNode.Aggregation> calls) {
    if (error.equals(Failures.NONE)) {
      return error;
    }
    ColumnRef first = ids.next(SqlType.TEXT);
    calls.put(first, LogicalNode.Aggregation.of(AggregateCall.Function.MIN, error));
    return first;
  }

  private void rank(LogicalNode.Rank rank) {
    visit(rank.input());
    List<ColumnRef> partition = rank.partition().stream().map(this::compute).toList();
    List<LogicalNode.Order> order =
        errorsFirst(
            rank.order(), Sets.difference(LogicalNodes.columns(rank), Set.copyOf(partition)));
    rows = rank.with(rows, partition).sorting(rows, order).keeping(0, rank.last());
  }

  /** Puts rows with errors first, so that a limit keeps one, and makes their columns fail. */
  private List<LogicalNode.Order> errorsFirst(
      List<LogicalNode.Order> written, Set<ColumnRef> columns) {
    List<LogicalNode.Order> order = new ArrayList<>();
    for (LogicalNode.Order key : written) {
      order.add(new LogicalNode.Order(compute(key.column()), key.descending(), key.nullsFirst()));
    }
    if (rowError instanceof ColumnRef error) {
      order.addFirst(new LogicalNode.Order(error, false, false));
      columns.forEach(column -> pending.put(column, Failures.unless(error, read(column))));
    }
    return order;
  }

  /** Returns a column that an operator can group or sort by. */
  private ColumnRef compute(ColumnRef column) {
    Expr value = pending.get(column);
    if (value == null) {
      return column;
    }
    addRowError(Failures.errorOf(value));
    return define(Failures.valueOrNull(value));
  }

  private void addRowError(Expr error) {
    rowError = define(Failures.either(rowError, error));
  }

  private ColumnRef define(Expr value) {
    ColumnRef column = ids.next(value.type());
    rows = LogicalNodes.extend(rows, Map.of(column, value));
    return column;
  }
}
