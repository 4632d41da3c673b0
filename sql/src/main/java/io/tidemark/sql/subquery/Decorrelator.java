package io.tidemark.sql.subquery;

import com.google.common.collect.Sets;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.Node;
import io.tidemark.sql.logical.Nodes;
import io.tidemark.sql.logical.Sorts;
import io.tidemark.types.InvariantViolation;
import io.tidemark.types.SqlException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Joins a correlated subquery to its outer query, after Neumann and Kemper's "Unnesting Arbitrary
 * Queries". The subquery is rewritten to answer for all values of the outer columns at once, with
 * each row saying which values it belongs to.
 */
final class Decorrelator {
  private final Node outer;
  private final Node whole;
  private final boolean mayFail;
  private final List<ColumnRef> correlated;
  private final ColumnIds ids;

  Decorrelator(Correlation correlation, ColumnIds ids) {
    this.outer = correlation.outer();
    this.whole = correlation.subquery();
    this.mayFail =
        Nodes.allExpressions(whole)
            .anyMatch(e ->
                Failures.arePossible(e)
                    && !(e instanceof Expr.Call call && Exprs.isEquality(call)));
    this.correlated =
        List.copyOf(Sets.intersection(Nodes.correlations(whole), Nodes.columns(outer)));
    this.ids = ids;
  }

  /** Keeps the outer rows for which the subquery has a row (SEMI) or has none (ANTI). */
  Node semiJoin(JoinKind kind, Expr check) {
    Node input = whole;
    List<Expr> conditions = Exprs.conjuncts(List.of(check));
    // Conditions at the top can be the join's own, whatever their form.
    while (isCorrelated(input)) {
      if (input instanceof Node.Filter filter) {
        conditions = Exprs.concat(filter.conditions(), conditions);
        input = filter.input();
      } else if (input instanceof Node.Extend(var from, var definitions)
          && conditions.stream().allMatch(c -> Exprs.canInline(c, definitions))) {
        conditions = Expr.map(conditions, c -> Exprs.substitute(c, definitions));
        input = from;
      } else {
        Keyed keyed = flatten(input);
        return new Node.Join(
            kind, outer, keyed.node(), Exprs.concat(matching(correlated, keyed), conditions));
      }
    }
    return new Node.Join(kind, outer, input, conditions);
  }

  /** Pairs each outer row with the subquery's rows for it, in an INNER or a LEFT join. */
  Node join(JoinKind kind, List<Expr> conditions) {
    Keyed keyed = flatten(whole);
    return new Node.Join(
        kind, outer, keyed.node(), Exprs.concat(matching(correlated, keyed), conditions));
  }

  /** Adds the columns of a subquery that {@link Nodes#isOneRow} to each outer row. */
  Node attach() {
    return attach(new Keyed(outer, correlated), whole);
  }

  private Node attach(Keyed rows, Node subquery) {
    if (!isCorrelated(subquery)) {
      return Nodes.cross(rows.node(), subquery);
    }
    Node attached =
        switch (subquery) {
          case Node.Extend extend ->
              new Node.Extend(attach(rows, extend.input()), extend.definitions());
          case Node.Aggregate aggregate -> attachAggregate(rows, aggregate);
          default -> throw new InvariantViolation(subquery + " may not have exactly one row");
        };
    return rewire(attached, rows);
  }

  /** An outer row with no group still gets a row, in which counts are 0 and all else is NULL. */
  private Node attachAggregate(Keyed rows, Node.Aggregate aggregate) {
    Keyed input = flatten(aggregate.input());
    Map<ColumnRef, Node.Aggregation> calls = new LinkedHashMap<>();
    Map<ColumnRef, Expr> results = new LinkedHashMap<>();
    aggregate
        .calls()
        .forEach((column, call) -> {
          ColumnRef matched = ids.next(column.type());
          calls.put(matched, call);
          boolean counts = call.function() == AggregateCall.Function.COUNT;
          results.put(column, counts ? Exprs.coalesce(matched, Exprs.bigint(0)) : matched);
        });
    Node groups = rewire(new Node.Aggregate(input.node(), input.keys(), calls), input);
    return Nodes.extend(
        new Node.Join(JoinKind.LEFT, rows.node(), groups, matching(rows.keys(), input)), results);
  }

  private Keyed flatten(Node node) {
    if (!isCorrelated(node)) {
      Keyed domain = domain();
      return domain.with(Nodes.cross(domain.node(), node));
    }
    if (Nodes.isOneRow(node)) {
      Keyed domain = domain();
      return domain.with(attach(domain, node));
    }
    return switch (node) {
      case Node.Filter filter -> flattenFilter(filter);
      case Node.Join join -> flattenJoin(join);
      case Node.Union union -> flattenUnion(union);
      case Node.Barrier barrier ->
          over(flatten(barrier.input()), in -> new Node.Barrier(in.node()));
      case Node.Sort sort -> flatten(Sorts.asRanking(sort, ids));
      case Node.Extend(var from, var definitions) ->
          over(flatten(from), in -> new Node.Extend(in.node(), definitions));
      case Node.Aggregate(var from, var keys, var calls) ->
          over(flatten(from), in -> new Node.Aggregate(in.node(), in.keysAnd(keys), calls));
      case Node.Repeat(var from, var times) ->
          over(flatten(from), in -> new Node.Repeat(in.node(), times));
      case Node.Unnest(var from, var elements, var position, var keepsAll) ->
          over(flatten(from), in -> new Node.Unnest(in.node(), elements, position, keepsAll));
      case Node.Window window ->
          over(
              flatten(window.input()),
              in -> window.with(in.node(), in.keysAnd(window.partition())));
      case Node.Rank rank ->
          over(flatten(rank.input()), in -> rank.with(in.node(), in.keysAnd(rank.partition())));
      case Node.Values _, Node.Scan _ ->
          throw new InvariantViolation(node + " cannot be correlated");
    };
  }

  /**
   * Where a filter equates every outer column with a value of its input, those values serve as the
   * keys, and the outer query is not computed a second time. That computes the subquery for keys
   * that no outer row has too, so an error that could not be deferred rules it out.
   */
  private Keyed flattenFilter(Node.Filter filter) {
    List<Expr> conditions = new ArrayList<>(Exprs.conjuncts(filter.conditions()));
    if (filter.input() instanceof Node.Filter below) {
      return flattenFilter(
          new Node.Filter(below.input(), Exprs.concat(below.conditions(), conditions)));
    }
    Set<ColumnRef> available = Nodes.columns(filter.input());
    Map<ColumnRef, Expr> keys = new LinkedHashMap<>();
    for (ColumnRef column : correlated) {
      for (int i = 0; i < conditions.size(); i++) {
        Optional<Expr> value = equatedValue(conditions.get(i), column, available);
        if (value.isPresent()) {
          keys.put(ids.next(column.type()), value.get());
          conditions.set(i, Exprs.isNotNull(value.get()));
          break;
        }
      }
    }
    if (mayFail || keys.size() < correlated.size() || isCorrelated(filter.input())) {
      return over(flatten(filter.input()), in -> new Node.Filter(in.node(), filter.conditions()));
    }
    Keyed input = new Keyed(Nodes.extend(filter.input(), keys), List.copyOf(keys.keySet()));
    return over(input, in -> new Node.Filter(in.node(), conditions));
  }

  private static Optional<Expr> equatedValue(
      Expr condition, ColumnRef column, Set<ColumnRef> available) {
    if (!(condition instanceof Expr.Call call) || !call.function().equals("=")) {
      return Optional.empty();
    }
    return Stream.of(call.arguments(), call.arguments().reversed())
        .filter(pair -> pair.getFirst().equals(column))
        .map(List::getLast)
        .filter(value -> value.type().equals(column.type()))
        .filter(value -> Exprs.readsOnly(value, available))
        .findFirst();
  }

  private Keyed flattenJoin(Node.Join join) {
    JoinKind kind = join.kind();
    if (kind == JoinKind.INNER && !join.conditions().isEmpty()) {
      return flatten(new Node.Filter(Nodes.cross(join.left(), join.right()), join.conditions()));
    }
    if (kind == JoinKind.INNER && !isCorrelated(join.left())) {
      return over(flatten(join.right()), right -> Nodes.cross(join.left(), right.node()));
    }
    if (kind == JoinKind.FULL) {
      throw SqlException.unsupported("a correlated FULL JOIN");
    }
    Keyed left = flatten(join.left());
    if (!isCorrelated(join.right())) {
      return over(left, in -> new Node.Join(kind, in.node(), join.right(), join.conditions()));
    }
    Keyed right = flatten(join.right());
    List<Expr> conditions = Exprs.concat(matching(left.keys(), right), join.conditions());
    return over(left, in -> new Node.Join(kind, in.node(), right.node(), conditions));
  }

  private Keyed flattenUnion(Node.Union union) {
    List<Node.Branch> branches = new ArrayList<>();
    for (Node.Branch branch : union.branches()) {
      Keyed input = flatten(branch.input());
      List<Expr> values = Expr.map(branch.values(), value -> rewire(value, input));
      branches.add(new Node.Branch(input.node(), Exprs.concat(input.keys(), values)));
    }
    List<ColumnRef> keys = ids.next(Exprs.types(correlated));
    return new Keyed(new Node.Union(branches, Exprs.concat(keys, union.columns())), keys);
  }

  /** Returns the distinct values of the correlated columns, under new ids. */
  private Keyed domain() {
    List<ColumnRef> keys = ids.next(Exprs.types(correlated));
    Node renamed = Nodes.extend(withoutAttachments(outer), Exprs.zip(keys, correlated));
    return new Keyed(Nodes.distinct(renamed, keys), keys);
  }

  /** Leaves out earlier subqueries, or else each one would double the size of the next. */
  private Node withoutAttachments(Node node) {
    boolean keepsAllRows =
        node instanceof Node.Extend
            || (node instanceof Node.Join join
                && (join.kind() == JoinKind.LEFT
                    || (join.kind() == JoinKind.INNER && Nodes.isOneRow(join.right()))));
    if (keepsAllRows && Nodes.columns(Nodes.inputs(node).getFirst()).containsAll(correlated)) {
      return withoutAttachments(Nodes.inputs(node).getFirst());
    }
    return node;
  }

  private Keyed over(Keyed input, Function<Keyed, Node> operator) {
    return input.with(rewire(operator.apply(input), input));
  }

  /** Makes one operator read the keys of its input instead of the outer columns. */
  private Node rewire(Node operator, Keyed input) {
    return Nodes.map(operator, UnaryOperator.identity(), expr -> rewire(expr, input));
  }

  private Expr rewire(Expr expr, Keyed input) {
    return Exprs.substitute(expr, Exprs.zip(correlated, input.keys()));
  }

  private static List<Expr> matching(List<ColumnRef> columns, Keyed other) {
    return Exprs.notDistinct(columns, other.keys());
  }

  private boolean isCorrelated(Node node) {
    return !Collections.disjoint(Nodes.correlations(node), correlated);
  }

  /** A plan whose {@code keys} stand for the correlated columns, in the same order. */
  private record Keyed(Node node, List<ColumnRef> keys) {
    Keyed with(Node other) {
      return new Keyed(other, keys);
    }

    List<ColumnRef> keysAnd(List<ColumnRef> others) {
      return Exprs.concat(keys, others);
    }
  }
}
