package io.tidemark.dataflow.rewrite;

import io.tidemark.dataflow.time.TimeCondition;
import io.tidemark.expression.Evaluator;
import io.tidemark.plan.Expr;
import io.tidemark.types.SqlException;
import java.util.List;

/** The room for one list of constants that are computed, and kept, before any row needs them. */
public final class ListedConstants {
  /** Every lane keeps the results. */
  private static final int MAX_COMPUTED_BYTES = 2 << 20;

  private long computedBytes;

  /** Counts the values if they can be listed, and returns whether they can. */
  public boolean add(List<Expr> values) {
    long bytes = computedBytes;
    for (Expr value : values) {
      if (value instanceof Expr.Literal) {
        continue;
      }
      if (TimeCondition.mentionsNow(value)) {
        return false;
      }
      try {
        bytes += Evaluator.valueOf(value).variableBytes(0);
      } catch (SqlException _) {
        return false;
      }
      if (bytes > MAX_COMPUTED_BYTES) {
        return false;
      }
    }
    computedBytes = bytes;
    return true;
  }
}
