package io.tidemark.query;

import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeMemory;
import io.tidemark.types.QueryVectors;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/**
 * The heap that queries may fill with the rows that they sort, join and group. Safe from any
 * thread.
 */
public final class QueryMemory {
  private static final long MAX_QUERY_BYTES = 256 << 20;

  /**
   * The same limits as this process's node has, apart from its pool. It serves checks of a size,
   * and work on rows that something else has paid for, such as a transaction or an epoch.
   */
  public static final QueryMemory DETACHED = of(NodeMemory.ofProcess(false));

  private final long queryLimitBytes;
  private final MemoryPool pool;

  public QueryMemory(long queryLimitBytes, long totalLimitBytes) {
    this(queryLimitBytes, new MemoryPool(totalLimitBytes));
  }

  private QueryMemory(long queryLimitBytes, MemoryPool pool) {
    this.queryLimitBytes = queryLimitBytes;
    this.pool = pool;
  }

  /** Returns a node's memory for queries, of which one may take at most half. */
  public static QueryMemory of(NodeMemory node) {
    return new QueryMemory(
        Math.min(MAX_QUERY_BYTES, node.queries().limitBytes() / 2), node.queries());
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
    if (bytes > totalLimitBytes()) {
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
    if (toBytes < fromBytes) {
      pool.release(fromBytes - toBytes);
    } else if (!pool.tryReserve(toBytes - fromBytes)) {
      throw QueryVectors.othersHoldTheMemory();
    }
  }

  /** Returns the same limit for one statement, for work that has no end at which to give back. */
  public QueryMemory unshared() {
    return new QueryMemory(queryLimitBytes, totalLimitBytes());
  }

  public long queryLimitBytes() {
    return queryLimitBytes;
  }

  public long totalLimitBytes() {
    return pool.limitBytes();
  }

  public long usedBytes() {
    return pool.usedBytes();
  }
}
