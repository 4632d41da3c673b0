package io.tidemark.sql.bind.scalar;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Expr.ColumnRef;
import io.tidemark.plan.Rel;
import io.tidemark.sql.logical.ColumnIds;
import io.tidemark.sql.logical.Exprs;
import io.tidemark.types.SqlType;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The window function calls of one SELECT. Each stands for a new column. */
public final class Windows {
  static final Map<String, Rel.Ranking> RANKINGS =
      Map.of(
          "row_number", Rel.Ranking.ROW_NUMBER,
          "rank", Rel.Ranking.RANK,
          "dense_rank", Rel.Ranking.DENSE_RANK);

  private final ColumnIds ids;
  private final Map<Window, ColumnRef> places = new LinkedHashMap<>();

  /** A ranking of the rows of each partition. */
  public record Window(Rel.Ranking ranking, List<Expr> partition, List<SortItem> order) {
    public List<Expr> values() {
      return Exprs.concat(partition, SortItem.values(order));
    }
  }

  public Windows(ColumnIds ids) {
    this.ids = ids;
  }

  Expr add(Window window) {
    return places.computeIfAbsent(window, _ -> ids.next(SqlType.BIGINT));
  }

  public Map<Window, ColumnRef> places() {
    return Collections.unmodifiableMap(places);
  }
}
