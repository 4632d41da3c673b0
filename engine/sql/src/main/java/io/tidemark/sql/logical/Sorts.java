package io.tidemark.sql.logical;

import com.google.common.math.LongMath;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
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
      case LogicalNode other -> other;
    };
  }

  private static List<LogicalNode.Order> complete(
      List<LogicalNode.Order> order, LogicalNode input) {
    Set<Expr.ColumnRef> others = LogicalNodes.columns(input);
    order.forEach(key -> others.remove(key.column()));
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
