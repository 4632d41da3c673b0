package io.tidemark.query.write;

import io.tidemark.query.Transaction;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.function.LongConsumer;

/** Keeps one transaction within {@link Transaction#MAX_REQUEST_BYTES}, and within the heap. */
final class WriteBudget {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A request is copied a few times on its way. */
  private static final long MAX_BYTES = Math.min(Transaction.MAX_REQUEST_BYTES, HEAP_BYTES / 8);

  /** Without this, tiny rows could fill a heap long before they filled a request. */
  private static final int EXTRA_BYTES_PER_ROW = 16;

  private static final int BYTES_PER_INDEXED_ROW = 200;

  /** Rows that later statements can find get a fifth of the heap. */
  private static final long MAX_INDEXED_ROWS = HEAP_BYTES / 5 / BYTES_PER_INDEXED_ROW;

  private final LongConsumer memory;
  private long usedBytes;
  private long indexedRows;

  /** Makes a budget for rows that are kept only for a moment. */
  WriteBudget() {
    this(_ -> {});
  }

  WriteBudget(LongConsumer memory) {
    this.memory = memory;
  }

  void take(int rows, int bytes) {
    usedBytes += (long) rows * EXTRA_BYTES_PER_ROW + bytes;
    if (usedBytes > MAX_BYTES) {
      throw tooLarge((MAX_BYTES >> 20) + " MB of rows");
    }
    report();
  }

  /** Fails if a statement holds more than twice what it could change, as old and new rows. */
  void hold(long bytes) {
    if (bytes > 2 * MAX_BYTES) {
      throw tooLarge((MAX_BYTES >> 20) + " MB of rows");
    }
  }

  void giveBack(int rows, int bytes) {
    usedBytes -= (long) rows * EXTRA_BYTES_PER_ROW + bytes;
  }

  /** Counts rows that are kept for the transaction's later statements, or are no longer. */
  void index(int moreRows) {
    indexedRows += moreRows;
    if (indexedRows > MAX_INDEXED_ROWS) {
      throw tooLarge(MAX_INDEXED_ROWS + " rows with this node's memory");
    }
    report();
  }

  private void report() {
    memory.accept(usedBytes + indexedRows * BYTES_PER_INDEXED_ROW);
  }

  private static SqlException tooLarge(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a transaction can change at most %s; split it into smaller ones".formatted(limit));
  }
}
