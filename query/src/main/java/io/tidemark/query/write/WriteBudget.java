package io.tidemark.query.write;

import io.tidemark.query.Transaction;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** Keeps one transaction's rows within {@link Transaction#MAX_REQUEST_BYTES}. */
final class WriteBudget {
  /** Without this, tiny rows could fill a heap long before they filled a request. */
  private static final int EXTRA_BYTES_PER_ROW = 16;

  private long usedBytes;

  void take(int rows, int bytes) {
    usedBytes += (long) rows * EXTRA_BYTES_PER_ROW + bytes;
    if (usedBytes > Transaction.MAX_REQUEST_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction can change at most %d MB of rows; split it into smaller ones"
              .formatted(Transaction.MAX_REQUEST_BYTES >> 20));
    }
  }

  void giveBack(int rows, int bytes) {
    usedBytes -= (long) rows * EXTRA_BYTES_PER_ROW + bytes;
  }
}
