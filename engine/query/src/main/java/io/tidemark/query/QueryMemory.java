package io.tidemark.query;

import static java.util.Objects.requireNonNull;

import io.tidemark.query.spill.PageStore;
import io.tidemark.query.spill.Workspace;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeMemory;
import io.tidemark.types.QueryVectors;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import org.jspecify.annotations.Nullable;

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
  private final @Nullable Workspace workspace;

  public QueryMemory(long queryLimitBytes, long totalLimitBytes) {
    this(queryLimitBytes, new MemoryPool(totalLimitBytes), null);
  }

  private QueryMemory(long queryLimitBytes, MemoryPool pool, @Nullable Workspace workspace) {
    this.queryLimitBytes = queryLimitBytes;
    this.pool = pool;
    this.workspace = workspace;
  }

  /** Returns a node's memory for queries, of which one may take at most half. */
  public static QueryMemory of(NodeMemory node) {
    return new QueryMemory(
        Math.min(MAX_QUERY_BYTES, node.queries().limitBytes() / 2), node.queries(), null);
  }

  /** Returns the same memory, for queries that spill what it cannot hold. */
  public QueryMemory with(Workspace place) {
    return new QueryMemory(queryLimitBytes, pool, place);
  }

  public QueryMemory withoutWorkspace() {
    return new QueryMemory(queryLimitBytes, pool, null);
  }

  /** Returns null where queries cannot spill, as in a worker's page or inside an epoch. */
  public @Nullable Workspace workspace() {
    return workspace;
  }

  public Allowance newAllowance() {
    return new Allowance(pool);
  }

  /** Returns a place for the pages of one run that can spill. */
  public PageStore newPageStore() {
    return new PageStore(requireNonNull(workspace), pool);
  }

  /**
   * Returns whether a query may take so much more only to be faster. The last third of the pool is
   * for what queries cannot do without.
   */
  public boolean canSpare(long bytes) {
    return bytes + pool.limitBytes() / 3 <= pool.availableBytes();
  }

  /** Returns how much a scan may ask for ahead of its need, only to be faster. */
  public long readAheadBytes() {
    return workspace != null && canSpare(4 * workspace.partBytes()) ? workspace.partBytes() : 0;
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
