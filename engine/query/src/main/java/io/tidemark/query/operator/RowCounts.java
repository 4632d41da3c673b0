package io.tidemark.query.operator;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** Joins multiply the copies of equal rows, so a query can have more than a bigint counts. */
final class RowCounts {
  private RowCounts() {}

  /** Returns the error for an {@link ArithmeticException} in a total of rows' weights. */
  static SqlException outOfRange() {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "a count of the query's rows is out of range");
  }
}
