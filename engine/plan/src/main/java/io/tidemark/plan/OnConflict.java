package io.tidemark.plan;

import io.tidemark.types.SqlType;
import java.util.List;

/**
 * What an INSERT does with a row whose primary key is taken. The expressions read the stored row's
 * columns and then the proposed row's, and nothing else.
 *
 * @param proposedTypes the table's types, and then those of the parameters and other values of the
 *     statement that the expressions need. Since rows carry them, the statements of a batch can run
 *     as one.
 * @param condition whether the stored row is replaced
 * @param newRow what replaces it, under the same key; empty for DO NOTHING
 */
public record OnConflict(List<SqlType> proposedTypes, Expr condition, List<Expr> newRow) {
  public boolean updates() {
    return !newRow.isEmpty();
  }

  /** Returns whether each proposed row counts as written, whatever the table holds. */
  public boolean alwaysWrites() {
    return condition.equals(new Expr.Literal("t", SqlType.BOOLEAN));
  }
}
