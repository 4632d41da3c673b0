package io.tidemark.sql.subquery;

import com.google.common.collect.Sets;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel.JoinKind;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.sql.logical.Failures;
import io.tidemark.sql.logical.InputOrder;
import io.tidemark.sql.logical.LogicalNode;
import io.tidemark.sql.logical.LogicalNodes;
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
  private final LogicalNode outer;
  private final LogicalNode whole;
  private final boolean mayFail;
  private final List<ColumnRef> correlated;
  private final ColumnIds ids;

  /** Whether the subquery computes the outer rows a second time. */
  private boolean copiesOuter;

  Decorrelator(Correlation correlation, ColumnIds ids) {
    this.outer = correlation.outer();
    this.whole = correlation.subquery();
    this.mayFail =
        LogicalNodes.allExpressions(whole)
            .anyMatch(e ->
                Failures.arePossible(e)
                    && !(e instanceof Expr.Call call && Exprs.isEquality(call)));
    this.correlated =
        List.copyOf(
            Sets.intersection(LogicalNodes.correlations(whole), LogicalNodes.columns(outer)));
    this.ids = ids;
  }

  /** Keeps the outer rows for which the subquery has a row (SEMI) or has none (ANTI). */
  LogicalNode semiJoin(JoinKind kind, Expr check) {
    LogicalNode input = whole;
    List<Expr> conditions = Exprs.conjuncts(List.of(check));
    // Conditions at the top can be the join's own, whatever their form.
    while (isCorrelated(input)) {
      if (input instanceof LogicalNode.Filter filter) {
        conditions = Exprs.concat(filter.conditions(), conditions);
        input = filter.input();
      } else if (input instanceof LogicalNode.Extend(var from, var definitions)
          && conditions.stream().allMatch(c -> Exprs.canInline(c, definitions))) {
        conditions = Expr.map(conditions, c -> Exprs.substitute(c, definitions));
        input = from;
      } else {
        Keyed keyed = flatten(input);
        return new LogicalNode.Join(
            kind, outerRows(), keyed.node(), Exprs.concat(matching(correlated, keyed), conditions));
      }
    }
    return new LogicalNode.Join(kind, outer, input, conditions);
  }

  /** Pairs each outer row with the subquery's rows for it, in an INNER or a LEFT join. */
  LogicalNode.Join join(JoinKind kind, List<Expr> conditions) {
    Keyed keyed = flatten(whole);
    return new LogicalNode.Join(
        kind, outerRows(), keyed.node(), Exprs.concat(matching(correlated, keyed), conditions));
  }

  /** Adds the columns of a subquery that {@link LogicalNodes#isOneRow} to each outer row. */
  LogicalNode attach() {
    LogicalNode attached = attach(new Keyed(outer, correlated), whole);
    return copiesOuter ? attach(new Keyed(outerRows(), correlated), whole) : attached;
  }

  /** Returns the outer rows, which must equal any copy that the subquery has made of them. */
  private LogicalNode outerRows() {
    return copiesOuter ? withoutTies(outer, withoutAttachments(outer)) : outer;
  }

  private LogicalNode withoutTies(LogicalNode node, LogicalNode copied) {
    if (node.equals(copied)) {
      return withoutTies(node);
    }
    LogicalNode first = LogicalNodes.inputs(node).getFirst();
    return LogicalNodes.mapInputs(
        node, input -> input.equals(first) ? withoutTies(input, copied) : input);
  }

  private LogicalNode withoutTies(LogicalNode rows) {
    return Sorts.withoutTies(InputOrder.numbered(rows, ids), Set.copyOf(correlated));
  }

  private LogicalNode attach(Keyed rows, LogicalNode subquery) {
    if (!isCorrelated(subquery)) {
      return LogicalNodes.cross(rows.node(), subquery);
    }
    LogicalNode attached =
        switch (subquery) {
          case LogicalNode.Extend extend ->
              new LogicalNode.Extend(attach(rows, extend.input()), extend.definitions());
          case LogicalNode.Aggregate aggregate -> attachAggregate(rows, aggregate);
          default -> throw new InvariantViolation(subquery + " may not have exactly one row");
        };
    return rewire(attached, rows);
  }

  /** An outer row with no group still gets a row, in which counts are 0 and all else is NULL. */
  private LogicalNode attachAggregate(Keyed rows, LogicalNode.Aggregate aggregate) {
    Keyed input = flatten(aggregate.input());
    Map<ColumnRef, LogicalNode.Aggregation> calls = new LinkedHashMap<>();
    Map<ColumnRef, Expr> results = new LinkedHashMap<>();
    aggregate
        .calls()
        .forEach((column, call) -> {
          ColumnRef matched = ids.next(column.type());
          calls.put(matched, call);
          boolean counts = call.function() == AggregateCall.Function.COUNT;
          results.put(column, counts ? Exprs.coalesce(matched, Exprs.bigint(0)) : matched);
        });
    LogicalNode groups =
        rewire(new LogicalNode.Aggregate(input.node(), input.keys(), calls), input);
    return LogicalNodes.extend(
        new LogicalNode.Join(JoinKind.LEFT, rows.node(), groups, matching(rows.keys(), input)),
        results);
  }

  private Keyed flatten(LogicalNode node) {
    if (!isCorrelated(node)) {
      Keyed domain = domain();
      return domain.with(LogicalNodes.cross(domain.node(), node));
    }
    if (LogicalNodes.isOneRow(node)) {
      Keyed domain = domain();
      return domain.with(attach(domain, node));
    }
    return switch (node) {
      case LogicalNode.Filter filter -> flattenFilter(filter);
      case LogicalNode.Join join -> flattenJoin(join);
      case LogicalNode.Union union -> flattenUnion(union);
      case LogicalNode.Barrier barrier ->
          over(flatten(barrier.input()), in -> new LogicalNode.Barrier(in.node()));
      case LogicalNode.Ordered note -> flatten(note.input());
      case LogicalNode.Sort sort -> flatten(Sorts.asRankingWithParameters(sort, ids));
      case LogicalNode.Extend(var from, var definitions) ->
          over(flatten(from), in -> new LogicalNode.Extend(in.node(), definitions));
      case LogicalNode.Aggregate(var from, var keys, var calls) ->
          over(flatten(from), in -> new LogicalNode.Aggregate(in.node(), in.keysAnd(keys), calls));
      case LogicalNode.Repeat(var from, var times) ->
          over(flatten(from), in -> new LogicalNode.Repeat(in.node(), times));
      case LogicalNode.Unnest(var from, var elements, var position, var keepsAll) ->
          over(
              flatten(from), in -> new LogicalNode.Unnest(in.node(), elements, position, keepsAll));
      case LogicalNode.Window window ->
          over(
              flatten(window.input()),
              in -> window.with(in.node(), in.keysAnd(window.partition())));
      case LogicalNode.Rank rank ->
          over(flatten(rank.input()), in -> rank.with(in.node(), in.keysAnd(rank.partition())));
      case LogicalNode.Values _, LogicalNode.Scan _ ->
          throw new InvariantViolation(node + " cannot be correlated");
    };
  }

  /**
   * Where a filter equates every outer column with a value of its input, those values serve as the
   * keys, and the outer query is not computed a second time. That computes the subquery for keys
   * that no outer row has too, so an error that could not be deferred rules it out.
   */
  private Keyed flattenFilter(LogicalNode.Filter filter) {
    List<Expr> conditions = new ArrayList<>(Exprs.conjuncts(filter.conditions()));
    if (filter.input() instanceof LogicalNode.Filter below) {
      return flattenFilter(
          new LogicalNode.Filter(below.input(), Exprs.concat(below.conditions(), conditions)));
    }
    Set<ColumnRef> available = LogicalNodes.columns(filter.input());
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
      return over(
          flatten(filter.input()), in -> new LogicalNode.Filter(in.node(), filter.conditions()));
    }
    Keyed input = new Keyed(LogicalNodes.extend(filter.input(), keys), List.copyOf(keys.keySet()));
    return over(input, in -> new LogicalNode.Filter(in.node(), conditions));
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

  private Keyed flattenJoin(LogicalNode.Join join) {
    JoinKind kind = join.kind();
    if (kind == JoinKind.INNER && !join.conditions().isEmpty()) {
      return flatten(
          new LogicalNode.Filter(LogicalNodes.cross(join.left(), join.right()), join.conditions()));
    }
    if (kind == JoinKind.INNER && !isCorrelated(join.left())) {
      return over(flatten(join.right()), right -> LogicalNodes.cross(join.left(), right.node()));
    }
    if (kind == JoinKind.FULL) {
      throw SqlException.unsupported("a correlated FULL JOIN");
    }
    Keyed left = flatten(join.left());
    if (!isCorrelated(join.right())) {
      return over(
          left, in -> new LogicalNode.Join(kind, in.node(), join.right(), join.conditions()));
    }
    Keyed right = flatten(join.right());
    List<Expr> conditions = Exprs.concat(matching(left.keys(), right), join.conditions());
    return over(left, in -> new LogicalNode.Join(kind, in.node(), right.node(), conditions));
  }

  private Keyed flattenUnion(LogicalNode.Union union) {
    List<LogicalNode.Branch> branches = new ArrayList<>();
    for (LogicalNode.Branch branch : union.branches()) {
      Keyed input = flatten(branch.input());
      List<Expr> values = Expr.map(branch.values(), value -> rewire(value, input));
      branches.add(new LogicalNode.Branch(input.node(), Exprs.concat(input.keys(), values)));
    }
    List<ColumnRef> keys = ids.next(Exprs.types(correlated));
    return new Keyed(new LogicalNode.Union(branches, Exprs.concat(keys, union.columns())), keys);
  }

  /** Returns the distinct values of the correlated columns, under new ids. */
  private Keyed domain() {
    List<ColumnRef> keys = ids.next(Exprs.types(correlated));
    copiesOuter = true;
    LogicalNode renamed =
        LogicalNodes.extend(withoutTies(withoutAttachments(outer)), Exprs.zip(keys, correlated));
    return new Keyed(LogicalNodes.distinct(renamed, keys), keys);
  }

  /** Leaves out earlier subqueries, or else each one would double the size of the next. */
  private LogicalNode withoutAttachments(LogicalNode node) {
    boolean keepsAllRows =
        node instanceof LogicalNode.Extend
            || node instanceof LogicalNode.Ordered
            || (node instanceof LogicalNode.Join join
                && (join.kind() == JoinKind.LEFT
                    || (join.kind() == JoinKind.INNER && LogicalNodes.isOneRow(join.right()))));
    if (keepsAllRows
        && LogicalNodes.columns(LogicalNodes.inputs(node).getFirst()).containsAll(correlated)) {
      return withoutAttachments(LogicalNodes.inputs(node).getFirst());
    }
    return node;
  }

  private Keyed over(Keyed input, Function<Keyed, LogicalNode> operator) {
    return input.with(rewire(operator.apply(input), input));
  }

  /** Makes one operator read the keys of its input instead of the outer columns. */
  private LogicalNode rewire(LogicalNode operator, Keyed input) {
    return LogicalNodes.map(operator, UnaryOperator.identity(), expr -> rewire(expr, input));
  }

  private Expr rewire(Expr expr, Keyed input) {
    return Exprs.substitute(expr, Exprs.zip(correlated, input.keys()));
  }

  private static List<Expr> matching(List<ColumnRef> columns, Keyed other) {
    return Exprs.notDistinct(columns, other.keys());
  }

  private boolean isCorrelated(LogicalNode node) {
    return !Collections.disjoint(LogicalNodes.correlations(node), correlated);
  }

  /** A plan whose {@code keys} stand for the correlated columns, in the same order. */
  private record Keyed(LogicalNode node, List<ColumnRef> keys) {
    Keyed with(LogicalNode other) {
      return new Keyed(other, keys);
    }

    List<ColumnRef> keysAnd(List<ColumnRef> others) {
      return Exprs.concat(keys, others);
    }
  }
}
