package io.tidemark.query;

import io.tidemark.types.MemoryPool;
import io.tidemark.types.QueryVectors;
import io.tidemark.types.SqlException;

/**
 * What a waiting run holds in amounts that are too small to reserve one by one. Few runs can work
 * at once, but any number can wait, so these must be added up. For one thread at a time.
 */
public final class Allowance {
  /** A point read holds less, and so never touches the shared counter. */
  public static final int FREE_BYTES = 16 << 10;

  /** So much more than the pool may be taken, so that small queries go on while it is full. */
  private static final int OVERDRAFT_PART = 4;

  private final MemoryPool pool;
  private long paidBytes;
  private boolean hasRested;

  Allowance(MemoryPool pool) {
    this.pool = pool;
  }

  /** Pays for a run that waits for the engine, or throws {@link SqlException}. */
  public void cover(long bytes) {
    if (bytes > FREE_BYTES) {
      raiseTo(bytes, pool.limitBytes() / OVERDRAFT_PART);
    }
  }

  /** Does the same for a run that waits for its client, which may never go on. */
  public void coverAtRest(long bytes) {
    if (!hasRested) {
      // What it has so far may be an overdraft, which it must not keep.
      release();
      hasRested = true;
    }
    raiseTo(bytes, bytes > FREE_BYTES ? 0 : pool.limitBytes() / OVERDRAFT_PART / 2);
  }

  public void release() {
    pool.release(paidBytes);
    paidBytes = 0;
  }

  private void raiseTo(long bytes, long overdraftBytes) {
    long growth = bytes - paidBytes;
    if (growth <= 0) {
      return;
    }

    pool.reserve(growth);
    if (pool.overdraftBytes() > overdraftBytes) {
      pool.release(growth);
      throw QueryVectors.othersHoldTheMemory();
    }
    paidBytes = bytes;
  }
}
