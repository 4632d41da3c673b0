package io.tidemark.gateway.format;

import io.tidemark.query.QueryMemory;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** Bounds a row as it is sent. Padding and digits can make that far more than a query has held. */
public final class RowSize {
  /** As much as one query may take. */
  public static final int MAX_BYTES = (int) QueryMemory.DETACHED.queryLimitBytes();

  private RowSize() {}

  public static void check(int bytesSoFar) {
    if (bytesSoFar > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a row of the result takes more than %d MB".formatted(MAX_BYTES >> 20));
    }
  }
}
