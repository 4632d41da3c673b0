package io.tidemark.sql.logical;

import com.google.common.math.LongMath;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Expresses ORDER BY and LIMIT where rows have no order: in views and correlated subqueries. */
public final class Sorts {
  private Sorts() {}

  /** Returns the same rows as a ranking, or just the input if the sort keeps them all. */
  public static Node asRanking(Node.Sort sort, ColumnIds ids) {
    if (!sort.dropsRows()) {
      return sort.input();
    }
    long offset = rowCount(sort.offset(), 0);
    long last = LongMath.saturatedAdd(offset, rowCount(sort.limit(), Node.Rank.UNBOUNDED));
    return new Node.Rank(
        sort.input(),
        List.of(),
        sort.order(),
        Rel.Ranking.ROW_NUMBER,
        offset,
        last,
        ids.next(SqlType.BIGINT));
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
