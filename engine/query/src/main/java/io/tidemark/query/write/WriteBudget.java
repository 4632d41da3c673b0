package io.tidemark.query.write;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.function.LongConsumer;

/**
 * Keeps the rows that one transaction has in memory within {@link Transaction#MAX_REQUEST_BYTES},
 * and within the heap.
 */
final class WriteBudget {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** A request is copied a few times on its way. */
  private static final long MAX_BYTES = Math.min(Transaction.MAX_REQUEST_BYTES, HEAP_BYTES / 8);

  /** Without this, tiny rows could fill a heap long before they filled a request. */
  private static final int EXTRA_BYTES_PER_ROW = 16;

  private static final int BYTES_PER_INDEXED_ROW = 200;
  private static final int HEAP_BYTES_PER_CLAUSE_BYTE = 2;

  /** Rows that later statements can find get a fifth of the heap. */
  private static final long MAX_INDEXED_ROWS = HEAP_BYTES / 5 / BYTES_PER_INDEXED_ROW;

  private final LongConsumer memory;

  /** The budget that this one is a part of, or else itself. */
  private final WriteBudget whole;

  private long usedBytes;
  private long indexedRows;

  /** Makes a budget for rows that are kept only for a moment. */
  WriteBudget() {
    this(_ -> {});
  }

  WriteBudget(LongConsumer memory) {
    this.memory = memory;
    whole = this;
  }

  /** Makes one table's part of a transaction's budget. */
  WriteBudget(WriteBudget whole) {
    memory = whole.memory;
    this.whole = whole;
  }

  void take(int rows, int bytes) {
    add((long) rows * EXTRA_BYTES_PER_ROW + bytes, 0);
    if (whole.usedBytes > MAX_BYTES) {
      throw tooLargeForMemory((MAX_BYTES >> 20) + " MB of rows");
    }
    report();
  }

  /** Counts an ON CONFLICT clause by its encoded size. As objects it takes several times that. */
  void takeClause(int bytes) {
    take(0, bytes);
    index(bytes * HEAP_BYTES_PER_CLAUSE_BYTE / BYTES_PER_INDEXED_ROW);
  }

  /** Fails if a statement holds more than twice what it could change, as old and new rows. */
  void hold(long bytes) {
    if (bytes > 2 * MAX_BYTES) {
      throw tooLargeForMemory((MAX_BYTES >> 20) + " MB of rows");
    }
  }

  void giveBack(int rows, int bytes) {
    add(-((long) rows * EXTRA_BYTES_PER_ROW + bytes), 0);
  }

  void giveBackAll() {
    add(-usedBytes, -indexedRows);
  }

  /** Counts rows that are kept for the transaction's later statements, or are no longer. */
  void index(int moreRows) {
    add(0, moreRows);
    if (whole.indexedRows > MAX_INDEXED_ROWS) {
      throw tooLargeForMemory(MAX_INDEXED_ROWS + " rows");
    }
    report();
  }

  long usedBytes() {
    return usedBytes;
  }

  /** Returns whether the transaction is close to a limit, once so many more rows are indexed. */
  boolean isNearlyFull(long moreIndexedRows) {
    return whole.usedBytes > MAX_BYTES / 2
        || whole.indexedRows + moreIndexedRows > MAX_INDEXED_ROWS * 3 / 4;
  }

  @SuppressWarnings("ReferenceEquality")
  private void add(long bytes, long rows) {
    usedBytes += bytes;
    indexedRows += rows;
    if (whole != this) {
      whole.add(bytes, rows);
    }
  }

  private void report() {
    memory.accept(whole.usedBytes + whole.indexedRows * BYTES_PER_INDEXED_ROW);
  }

  private static SqlException tooLargeForMemory(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a transaction can keep at most %s in this node's memory; split it into smaller ones"
            .formatted(limit));
  }
}
