package io.tidemark.sql.logical;

import com.google.common.collect.Maps;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.syntax.StatementLimits;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds, inspects and rebuilds logical plans. */
public final class LogicalNodes {
  /** The input of a SELECT without FROM. */
  public static final LogicalNode ONE_ROW = new LogicalNode.Values(List.of(List.of()), List.of());

  private LogicalNodes() {}

  public static LogicalNode filter(LogicalNode input, List<Expr> conditions) {
    return conditions.isEmpty() ? input : new LogicalNode.Filter(input, conditions);
  }

  public static LogicalNode extend(LogicalNode input, Map<ColumnRef, Expr> definitions) {
    return definitions.isEmpty() ? input : new LogicalNode.Extend(input, definitions);
  }

  public static LogicalNode cross(LogicalNode left, LogicalNode right) {
    return new LogicalNode.Join(Rel.JoinKind.INNER, left, right, List.of());
  }

  public static LogicalNode distinct(LogicalNode input, Collection<ColumnRef> columns) {
    List<ColumnRef> keys = columns.stream().distinct().toList();
    if (!keys.isEmpty()) {
      return new LogicalNode.Aggregate(input, keys, Map.of());
    }
    // Grouping by nothing would make a row out of no input.
    return new LogicalNode.Join(Rel.JoinKind.SEMI, ONE_ROW, input, List.of());
  }

  public static List<LogicalNode> inputs(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Scan _, LogicalNode.Values _ -> List.of();
      case LogicalNode.Filter filter -> List.of(filter.input());
      case LogicalNode.Extend extend -> List.of(extend.input());
      case LogicalNode.Join join -> List.of(join.left(), join.right());
      case LogicalNode.Aggregate aggregate -> List.of(aggregate.input());
      case LogicalNode.Union union ->
          union.branches().stream().map(LogicalNode.Branch::input).toList();
      case LogicalNode.Rank rank -> List.of(rank.input());
      case LogicalNode.Window window -> List.of(window.input());
      case LogicalNode.Sort sort -> List.of(sort.input());
      case LogicalNode.Unnest unnest -> List.of(unnest.input());
      case LogicalNode.Barrier barrier -> List.of(barrier.input());
      case LogicalNode.Ordered note -> List.of(note.input());
      case LogicalNode.Repeat repeat -> List.of(repeat.input());
    };
  }

  /** Returns the columns that an operator gives to the one above it. */
  public static Set<ColumnRef> columns(LogicalNode node) {
    Set<ColumnRef> columns = new LinkedHashSet<>();
    addColumns(node, columns);
    return columns;
  }

  private static void addColumns(LogicalNode node, Set<ColumnRef> columns) {
    switch (node) {
      case LogicalNode.Scan scan -> columns.addAll(scan.columns());
      case LogicalNode.Values values -> columns.addAll(values.columns());
      case LogicalNode.Union union -> columns.addAll(union.columns());
      case LogicalNode.Filter filter -> addColumns(filter.input(), columns);
      case LogicalNode.Sort sort -> addColumns(sort.input(), columns);
      case LogicalNode.Barrier barrier -> addColumns(barrier.input(), columns);
      case LogicalNode.Ordered note -> addColumns(note.input(), columns);
      case LogicalNode.Repeat repeat -> addColumns(repeat.input(), columns);
      case LogicalNode.Unnest unnest -> {
        addColumns(unnest.input(), columns);
        columns.addAll(unnest.elements().keySet());
        columns.add(unnest.position());
      }
      case LogicalNode.Extend extend -> {
        addColumns(extend.input(), columns);
        columns.addAll(extend.definitions().keySet());
      }
      case LogicalNode.Join join -> {
        addColumns(join.left(), columns);
        if (keepsRight(join.kind())) {
          addColumns(join.right(), columns);
        }
      }
      case LogicalNode.Aggregate aggregate -> {
        columns.addAll(aggregate.keys());
        columns.addAll(aggregate.calls().keySet());
      }
      case LogicalNode.Window window -> {
        addColumns(window.input(), columns);
        columns.addAll(window.calls().keySet());
      }
      case LogicalNode.Rank rank -> {
        addColumns(rank.input(), columns);
        columns.add(rank.place());
      }
    }
  }

  /** Returns whether a join's rows have the right input's columns. */
  public static boolean keepsRight(Rel.JoinKind kind) {
    return kind != Rel.JoinKind.SEMI && kind != Rel.JoinKind.ANTI;
  }

  /** Returns the expressions of one operator. Keys and orders are always columns of its input. */
  public static Stream<Expr> expressions(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Scan _, LogicalNode.Rank _, LogicalNode.Repeat _ -> Stream.empty();
      case LogicalNode.Values values -> values.rows().stream().flatMap(List::stream);
      case LogicalNode.Filter filter -> filter.conditions().stream();
      case LogicalNode.Barrier _, LogicalNode.Ordered _ -> Stream.empty();
      case LogicalNode.Extend extend -> extend.definitions().values().stream();
      case LogicalNode.Unnest unnest -> unnest.elements().values().stream();
      case LogicalNode.Join join -> join.conditions().stream();
      case LogicalNode.Window window ->
          window.calls().values().stream().flatMap(WindowCall::expressions);
      case LogicalNode.Aggregate aggregate ->
          aggregate.calls().values().stream().flatMap(LogicalNode.Aggregation::expressions);
      case LogicalNode.Union union -> union.branches().stream().flatMap(b -> b.values().stream());
      case LogicalNode.Sort sort ->
          Stream.concat(Stream.ofNullable(sort.offset()), Stream.ofNullable(sort.limit()));
    };
  }

  /** Returns the expressions of a whole plan. */
  public static Stream<Expr> allExpressions(LogicalNode node) {
    return Stream.concat(
        expressions(node), inputs(node).stream().flatMap(LogicalNodes::allExpressions));
  }

  /** Returns the columns of enclosing queries that a plan reads. */
  public static Set<ColumnRef> correlations(LogicalNode node) {
    Set<ColumnRef> free = Exprs.columns(expressions(node).toList());
    List<LogicalNode> inputs = inputs(node);
    if (!free.isEmpty()) {
      inputs.forEach(input -> free.removeAll(columns(input)));
    }
    inputs.forEach(input -> free.addAll(correlations(input)));
    return free;
  }

  /** Rebuilds one operator with changed inputs and expressions. */
  public static LogicalNode map(
      LogicalNode node, UnaryOperator<LogicalNode> input, UnaryOperator<Expr> expr) {
    return switch (node) {
      case LogicalNode.Scan scan -> scan;
      case LogicalNode.Ordered(var from, var order, boolean lateral) ->
          new LogicalNode.Ordered(input.apply(from), order, lateral);
      case LogicalNode.Barrier barrier -> new LogicalNode.Barrier(input.apply(barrier.input()));
      case LogicalNode.Values(var rows, var columns, boolean isOrdered) ->
          new LogicalNode.Values(
              rows.stream().map(row -> Expr.map(row, expr)).toList(), columns, isOrdered);
      case LogicalNode.Filter(var from, var conditions) ->
          new LogicalNode.Filter(input.apply(from), Expr.map(conditions, expr));
      case LogicalNode.Extend(var from, var definitions) ->
          new LogicalNode.Extend(
              input.apply(from),
              new LinkedHashMap<>(Maps.transformValues(definitions, expr::apply)));
      case LogicalNode.Join(var kind, var left, var right, var conditions) ->
          new LogicalNode.Join(
              kind, input.apply(left), input.apply(right), Expr.map(conditions, expr));
      case LogicalNode.Aggregate(var from, var keys, var calls) ->
          new LogicalNode.Aggregate(
              input.apply(from),
              keys,
              new LinkedHashMap<>(Maps.transformValues(calls, call -> call.map(expr))));
      case LogicalNode.Union(var branches, var columns) ->
          new LogicalNode.Union(
              branches.stream()
                  .map(b ->
                      new LogicalNode.Branch(input.apply(b.input()), Expr.map(b.values(), expr)))
                  .toList(),
              columns);
      case LogicalNode.Unnest(var from, var elements, var position, var outer) ->
          new LogicalNode.Unnest(
              input.apply(from),
              new LinkedHashMap<>(Maps.transformValues(elements, expr::apply)),
              position,
              outer);
      case LogicalNode.Repeat(var from, var times) ->
          new LogicalNode.Repeat(input.apply(from), times);
      case LogicalNode.Window(var from, var partition, var order, int peerKeys, var calls) ->
          new LogicalNode.Window(
              input.apply(from),
              partition,
              order,
              peerKeys,
              new LinkedHashMap<>(Maps.transformValues(calls, call -> call.map(expr))));
      case LogicalNode.Rank rank -> rank.with(input.apply(rank.input()), rank.partition());
      case LogicalNode.Sort(var from, var order, var offset, var limit) ->
          new LogicalNode.Sort(
              input.apply(from),
              order,
              offset == null ? null : expr.apply(offset),
              limit == null ? null : expr.apply(limit));
    };
  }

  public static LogicalNode mapInputs(LogicalNode node, UnaryOperator<LogicalNode> change) {
    return map(node, change, UnaryOperator.identity());
  }

  /** Changes every expression of a whole plan. */
  public static LogicalNode mapExpressions(LogicalNode node, UnaryOperator<Expr> change) {
    return map(node, input -> mapExpressions(input, change), change);
  }

  /** Returns whether a plan is known to yield exactly one row. */
  public static boolean isOneRow(LogicalNode node) {
    return switch (node) {
      case LogicalNode.Values values -> values.rows().size() == 1;
      case LogicalNode.Aggregate aggregate -> aggregate.keys().isEmpty();
      case LogicalNode.Extend extend -> isOneRow(extend.input());
      case LogicalNode.Ordered note -> isOneRow(note.input());
      default -> false;
    };
  }

  /** Refuses a plan that is too deep or, with the parts that are used twice, too large. */
  public static void checkSize(LogicalNode node) {
    if (size(node, 0) > StatementLimits.PLAN_OPERATORS) {
      throw StatementLimits.tooComplex(
          "its plan has more than " + StatementLimits.PLAN_OPERATORS + " operators");
    }
  }

  private static int size(LogicalNode node, int depth) {
    if (node instanceof LogicalNode.Ordered note) {
      return size(note.input(), depth);
    }
    if (depth > StatementLimits.PLAN_DEPTH) {
      throw StatementLimits.tooComplex(
          "its plan is more than " + StatementLimits.PLAN_DEPTH + " operators deep");
    }
    int size = 1;
    for (LogicalNode input : inputs(node)) {
      size += size(input, depth + 1);
    }
    return size;
  }
}
