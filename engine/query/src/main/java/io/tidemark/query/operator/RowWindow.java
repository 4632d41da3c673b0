package io.tidemark.query.operator;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.LongVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** OFFSET and LIMIT, evaluated. */
public record RowWindow(long offset, long limit) {
  public static final RowWindow ALL = new RowWindow(0, Long.MAX_VALUE);

  /** Returns what gives a sort's window in each run. */
  public static Supplier<RowWindow> of(OperatorContext execution, Rel.Sort sort) {
    if (sort.offset() == null && sort.limit() == null) {
      return () -> ALL;
    }
    Formula formula = new Formula(execution, List.of(orNull(sort.offset()), orNull(sort.limit())));
    return () -> from(formula.evaluateOnce());
  }

  /** Returns how many leading rows matter. */
  public long end() {
    return limit > Long.MAX_VALUE - offset ? Long.MAX_VALUE : offset + limit;
  }

  private static Expr orNull(@Nullable Expr count) {
    return count == null ? new Expr.Literal(null, SqlType.BIGINT) : count;
  }

  private static RowWindow from(Vector[] values) {
    long offset = values[0].isNull(0) ? 0 : ((LongVector) values[0]).values[0];
    long limit = values[1].isNull(0) ? Long.MAX_VALUE : ((LongVector) values[1]).values[0];
    if (offset < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative");
    }
    if (limit < 0) {
      throw new SqlException(
          SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative");
    }
    return new RowWindow(offset, limit);
  }
}
