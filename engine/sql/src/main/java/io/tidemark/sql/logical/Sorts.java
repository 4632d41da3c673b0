package io.tidemark.sql.logical;

import com.google.common.math.LongMath;
import io.tidemark.plan.AggregateCall;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites of ORDER BY and LIMIT. */
public final class Sorts {
  private Sorts() {}

  /**
   * Returns the same rows as a ranking, or just the input if the sort keeps them all. That is for
   * where rows have no order: in views and correlated subqueries.
   */
  public static LogicalNode asRanking(LogicalNode.Sort sort, ColumnIds ids) {
    if (!sort.dropsRows()) {
      return sort.input();
    }
    long offset = rowCount(sort.offset(), 0);
    long last = LongMath.saturatedAdd(offset, rowCount(sort.limit(), LogicalNode.Rank.UNBOUNDED));
    return new LogicalNode.Rank(
        sort.input(),
        List.of(),
        sort.order(),
        Rel.Ranking.ROW_NUMBER,
        offset,
        last,
        ids.next(SqlType.BIGINT));
  }

  /**
   * Returns a plan that gives the same rows each time it is computed: wherever it chooses among
   * rows that tie, their other columns decide.
   */
  public static LogicalNode withoutTies(LogicalNode plan) {
    return switch (LogicalNodes.mapInputs(plan, Sorts::withoutTies)) {
      case LogicalNode.Sort sort when sort.dropsRows() ->
          new LogicalNode.Sort(
              sort.input(), complete(sort.order(), sort.input()), sort.offset(), sort.limit());
      case LogicalNode.Rank rank when rank.ranking() == Rel.Ranking.ROW_NUMBER ->
          new LogicalNode.Rank(
              rank.input(),
              rank.partition(),
              complete(rank.order(), rank.input()),
              rank.ranking(),
              rank.offset(),
              rank.last(),
              rank.place());
      case LogicalNode.Window(var input, var partition, var order, int peerKeys, var calls) ->
          new LogicalNode.Window(input, partition, complete(order, input), peerKeys, calls);
      case LogicalNode.Aggregate aggregate -> withOrderedCollections(aggregate);
      case LogicalNode other -> other;
    };
  }

  /** Elements that tie keep any order that their rows are given, and then go by their text. */
  private static LogicalNode withOrderedCollections(LogicalNode.Aggregate aggregate) {
    Map<Expr.ColumnRef, LogicalNode.Aggregation> calls = new LinkedHashMap<>(aggregate.calls());
    calls.replaceAll((_, call) -> {
      if (call.function() != AggregateCall.Function.COLLECT
          || call.distinct()
          || !readsTable(aggregate.input())
          || !(call.argument() instanceof Expr.Call item && item.function().equals("concat"))) {
        return call;
      }
      Expr element = item.arguments().getLast();
      Set<Expr> parts = new LinkedHashSet<>(item.arguments());
      parts.remove(element);
      givenOrder(aggregate.input())
          .forEach(key -> parts.add(sortKey(key.column(), key.descending(), key.nullsFirst())));
      parts.add(sortKey(element, false, false));
      parts.add(element);
      return new LogicalNode.Aggregation(
          call.function(),
          new Expr.Call("concat", List.copyOf(parts), item.type()),
          false,
          call.filter());
    });
    return new LogicalNode.Aggregate(aggregate.input(), aggregate.keys(), calls);
  }

  private static boolean readsTable(LogicalNode node) {
    return node instanceof LogicalNode.Scan
        || LogicalNodes.inputs(node).stream().anyMatch(Sorts::readsTable);
  }

  /** Returns the order that sorts and arrays give a plan's rows. */
  private static List<LogicalNode.Order> givenOrder(LogicalNode node) {
    Set<Expr.ColumnRef> columns = LogicalNodes.columns(node);
    List<LogicalNode.Order> order = new ArrayList<>();
    if (node instanceof LogicalNode.Sort sort) {
      order.addAll(sort.order());
    }
    LogicalNodes.inputs(node).forEach(input -> order.addAll(givenOrder(input)));
    if (node instanceof LogicalNode.Unnest unnest) {
      order.add(new LogicalNode.Order(unnest.position(), false, false));
    }
    order.removeIf(key -> !columns.contains(key.column()));
    return order;
  }

  private static Expr sortKey(Expr value, boolean descending, boolean nullsFirst) {
    return new Expr.Call(
        "(sort key)", List.of(value, Exprs.bool(descending), Exprs.bool(nullsFirst)), SqlType.TEXT);
  }

  /** A computed column settles no tie that its arguments leave, and must not fail for trying. */
  private static void removeFallible(LogicalNode node, Set<Expr.ColumnRef> columns) {
    if (node instanceof LogicalNode.Extend extend) {
      extend
          .definitions()
          .forEach((column, value) -> {
            if (Failures.arePossible(value)) {
              columns.remove(column);
            }
          });
    }
    if (!(node instanceof LogicalNode.Aggregate)) {
      LogicalNodes.inputs(node).forEach(input -> removeFallible(input, columns));
    }
  }

  private static List<LogicalNode.Order> complete(
      List<LogicalNode.Order> order, LogicalNode input) {
    Set<Expr.ColumnRef> others = LogicalNodes.columns(input);
    order.forEach(key -> others.remove(key.column()));
    removeFallible(input, others);
    return Stream.concat(
            order.stream(),
            others.stream().map(column -> new LogicalNode.Order(column, false, false)))
        .toList();
  }

  private static long rowCount(@Nullable Expr count, long absent) {
    if (count == null) {
      return absent;
    }
    if (count instanceof Expr.Literal literal && literal.text() != null) {
      return Long.parseLong(literal.text());
    }
    throw SqlException.unsupported(
        "a LIMIT or OFFSET that is not a constant, in a view or a correlated subquery,");
  }
}
