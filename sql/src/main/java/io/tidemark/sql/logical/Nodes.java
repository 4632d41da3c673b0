package io.tidemark.sql.logical;

import com.google.common.collect.Maps;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.plan.WindowCall;
import io.tidemark.sql.syntax.Limits;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Builds, inspects and rebuilds logical plans. */
public final class Nodes {
  /** The input of a SELECT without FROM. */
  public static final Node ONE_ROW = new Node.Values(List.of(List.of()), List.of());

  private Nodes() {}

  public static Node filter(Node input, List<Expr> conditions) {
    return conditions.isEmpty() ? input : new Node.Filter(input, conditions);
  }

  public static Node extend(Node input, Map<ColumnRef, Expr> definitions) {
    return definitions.isEmpty() ? input : new Node.Extend(input, definitions);
  }

  public static Node cross(Node left, Node right) {
    return new Node.Join(Rel.JoinKind.INNER, left, right, List.of());
  }

  public static Node distinct(Node input, Collection<ColumnRef> columns) {
    List<ColumnRef> keys = columns.stream().distinct().toList();
    if (!keys.isEmpty()) {
      return new Node.Aggregate(input, keys, Map.of());
    }
    // Grouping by nothing would make a row out of no input.
    return new Node.Join(Rel.JoinKind.SEMI, ONE_ROW, input, List.of());
  }

  public static List<Node> inputs(Node node) {
    return switch (node) {
      case Node.Scan _, Node.Values _ -> List.of();
      case Node.Filter filter -> List.of(filter.input());
      case Node.Extend extend -> List.of(extend.input());
      case Node.Join join -> List.of(join.left(), join.right());
      case Node.Aggregate aggregate -> List.of(aggregate.input());
      case Node.Union union -> union.branches().stream().map(Node.Branch::input).toList();
      case Node.Rank rank -> List.of(rank.input());
      case Node.Window window -> List.of(window.input());
      case Node.Sort sort -> List.of(sort.input());
      case Node.Unnest unnest -> List.of(unnest.input());
      case Node.Barrier barrier -> List.of(barrier.input());
      case Node.Repeat repeat -> List.of(repeat.input());
    };
  }

  /** Returns the columns that an operator gives to the one above it. */
  public static Set<ColumnRef> columns(Node node) {
    Set<ColumnRef> columns = new LinkedHashSet<>();
    addColumns(node, columns);
    return columns;
  }

  private static void addColumns(Node node, Set<ColumnRef> columns) {
    switch (node) {
      case Node.Scan scan -> columns.addAll(scan.columns());
      case Node.Values values -> columns.addAll(values.columns());
      case Node.Union union -> columns.addAll(union.columns());
      case Node.Filter filter -> addColumns(filter.input(), columns);
      case Node.Sort sort -> addColumns(sort.input(), columns);
      case Node.Barrier barrier -> addColumns(barrier.input(), columns);
      case Node.Repeat repeat -> addColumns(repeat.input(), columns);
      case Node.Unnest unnest -> {
        addColumns(unnest.input(), columns);
        columns.addAll(unnest.elements().keySet());
        columns.add(unnest.position());
      }
      case Node.Extend extend -> {
        addColumns(extend.input(), columns);
        columns.addAll(extend.definitions().keySet());
      }
      case Node.Join join -> {
        addColumns(join.left(), columns);
        if (keepsRight(join.kind())) {
          addColumns(join.right(), columns);
        }
      }
      case Node.Aggregate aggregate -> {
        columns.addAll(aggregate.keys());
        columns.addAll(aggregate.calls().keySet());
      }
      case Node.Window window -> {
        addColumns(window.input(), columns);
        columns.addAll(window.calls().keySet());
      }
      case Node.Rank rank -> {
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
  public static Stream<Expr> expressions(Node node) {
    return switch (node) {
      case Node.Scan _, Node.Rank _, Node.Repeat _ -> Stream.empty();
      case Node.Values values -> values.rows().stream().flatMap(List::stream);
      case Node.Filter filter -> filter.conditions().stream();
      case Node.Barrier _ -> Stream.empty();
      case Node.Extend extend -> extend.definitions().values().stream();
      case Node.Unnest unnest -> unnest.elements().values().stream();
      case Node.Join join -> join.conditions().stream();
      case Node.Window window -> window.calls().values().stream().flatMap(WindowCall::expressions);
      case Node.Aggregate aggregate ->
          aggregate.calls().values().stream().flatMap(Node.Aggregation::expressions);
      case Node.Union union -> union.branches().stream().flatMap(b -> b.values().stream());
      case Node.Sort sort ->
          Stream.concat(Stream.ofNullable(sort.offset()), Stream.ofNullable(sort.limit()));
    };
  }

  /** Returns the expressions of a whole plan. */
  public static Stream<Expr> allExpressions(Node node) {
    return Stream.concat(expressions(node), inputs(node).stream().flatMap(Nodes::allExpressions));
  }

  /** Returns the columns of enclosing queries that a plan reads. */
  public static Set<ColumnRef> correlations(Node node) {
    Set<ColumnRef> free = Exprs.columns(expressions(node).toList());
    List<Node> inputs = inputs(node);
    if (!free.isEmpty()) {
      inputs.forEach(input -> free.removeAll(columns(input)));
    }
    inputs.forEach(input -> free.addAll(correlations(input)));
    return free;
  }

  /** Rebuilds one operator with changed inputs and expressions. */
  public static Node map(Node node, UnaryOperator<Node> input, UnaryOperator<Expr> expr) {
    return switch (node) {
      case Node.Scan scan -> scan;
      case Node.Barrier barrier -> new Node.Barrier(input.apply(barrier.input()));
      case Node.Values(var rows, var columns) ->
          new Node.Values(rows.stream().map(row -> Expr.map(row, expr)).toList(), columns);
      case Node.Filter(var from, var conditions) ->
          new Node.Filter(input.apply(from), Expr.map(conditions, expr));
      case Node.Extend(var from, var definitions) ->
          new Node.Extend(
              input.apply(from),
              new LinkedHashMap<>(Maps.transformValues(definitions, expr::apply)));
      case Node.Join(var kind, var left, var right, var conditions) ->
          new Node.Join(kind, input.apply(left), input.apply(right), Expr.map(conditions, expr));
      case Node.Aggregate(var from, var keys, var calls) ->
          new Node.Aggregate(
              input.apply(from),
              keys,
              new LinkedHashMap<>(Maps.transformValues(calls, call -> call.map(expr))));
      case Node.Union(var branches, var columns) ->
          new Node.Union(
              branches.stream()
                  .map(b -> new Node.Branch(input.apply(b.input()), Expr.map(b.values(), expr)))
                  .toList(),
              columns);
      case Node.Unnest(var from, var elements, var position, var outer) ->
          new Node.Unnest(
              input.apply(from),
              new LinkedHashMap<>(Maps.transformValues(elements, expr::apply)),
              position,
              outer);
      case Node.Repeat(var from, var times) -> new Node.Repeat(input.apply(from), times);
      case Node.Window(var from, var partition, var order, int peerKeys, var calls) ->
          new Node.Window(
              input.apply(from),
              partition,
              order,
              peerKeys,
              new LinkedHashMap<>(Maps.transformValues(calls, call -> call.map(expr))));
      case Node.Rank rank -> rank.with(input.apply(rank.input()), rank.partition());
      case Node.Sort(var from, var order, var offset, var limit) ->
          new Node.Sort(
              input.apply(from),
              order,
              offset == null ? null : expr.apply(offset),
              limit == null ? null : expr.apply(limit));
    };
  }

  public static Node mapInputs(Node node, UnaryOperator<Node> change) {
    return map(node, change, UnaryOperator.identity());
  }

  /** Changes every expression of a whole plan. */
  public static Node mapExpressions(Node node, UnaryOperator<Expr> change) {
    return map(node, input -> mapExpressions(input, change), change);
  }

  /** Returns whether a plan is known to yield exactly one row. */
  public static boolean isOneRow(Node node) {
    return switch (node) {
      case Node.Values values -> values.rows().size() == 1;
      case Node.Aggregate aggregate -> aggregate.keys().isEmpty();
      case Node.Extend extend -> isOneRow(extend.input());
      default -> false;
    };
  }

  /** Refuses a plan that is too deep or, with the parts that are used twice, too large. */
  public static void checkSize(Node node) {
    if (size(node, 0) > Limits.PLAN_OPERATORS) {
      throw Limits.tooComplex("its plan has more than " + Limits.PLAN_OPERATORS + " operators");
    }
  }

  private static int size(Node node, int depth) {
    if (depth > Limits.PLAN_DEPTH) {
      throw Limits.tooComplex("its plan is more than " + Limits.PLAN_DEPTH + " operators deep");
    }
    int size = 1;
    for (Node input : inputs(node)) {
      size += size(input, depth + 1);
    }
    return size;
  }
}
