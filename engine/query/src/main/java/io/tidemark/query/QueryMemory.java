package io.tidemark.query;

import io.tidemark.types.QueryVectors;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that queries may fill with the rows that they sort, join and group. Safe from any
 * thread.
 */
public final class QueryMemory {
  /** A third of the heap in all, and at most 256 MB for one query. */
  public static final QueryMemory OF_PROCESS =
      new QueryMemory(
          Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 6), QueryVectors.SHARE_BYTES);

  private final long queryLimitBytes;
  private final long totalLimitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public QueryMemory(long queryLimitBytes, long totalLimitBytes) {
    this.queryLimitBytes = queryLimitBytes;
    this.totalLimitBytes = totalLimitBytes;
  }

  /**
   * Changes one query's share.
   *
   * @throws SqlException if it may not grow, and then the share stays as it was
   */
  public void resize(long fromBytes, long toBytes) {
    checkFits(toBytes);
    resizeBuffers(fromBytes, toBytes);
  }

  /** Throws {@link SqlException} if one query may not have so much. */
  public void checkFits(long bytes) {
    if (bytes > queryLimitBytes) {
      throw tooLarge();
    }
  }

  /** Throws {@link SqlException} if a query and its buffers would not fit even alone. */
  public void checkFitsAlone(long bytes) {
    if (bytes > totalLimitBytes) {
      throw tooLarge();
    }
  }

  private SqlException tooLarge() {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        ("the statement needs more than %d MB to hold the rows that it sorts, joins, groups or"
                + " changes, and the values that it computes; narrow it, add a LIMIT, or use a materialized view")
            .formatted(queryLimitBytes >> 20));
  }

  /** Works as {@link #resize} does, for memory that does not grow with the size of a query. */
  public void resizeBuffers(long fromBytes, long toBytes) {
    long growth = toBytes - fromBytes;
    if (usedBytes.addAndGet(growth) > totalLimitBytes && growth > 0) {
      usedBytes.addAndGet(-growth);
      throw QueryVectors.othersHoldTheMemory();
    }
  }

  /** Returns the same limit for one statement, for work that has no end at which to give back. */
  public QueryMemory unshared() {
    return new QueryMemory(queryLimitBytes, Long.MAX_VALUE);
  }

  public long queryLimitBytes() {
    return queryLimitBytes;
  }

  public long usedBytes() {
    return usedBytes.get();
  }
}
