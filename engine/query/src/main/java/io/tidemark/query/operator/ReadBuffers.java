package io.tidemark.query.operator;

import io.tidemark.query.Allowance;
import io.tidemark.query.QueryMemory;
import io.tidemark.types.SqlException;

/**
 * The memory that the answers of shards take in one run of a query. It counts for the node, and not
 * towards the limit of one query. Safe from any thread.
 */
public final class ReadBuffers {
  private final QueryMemory memory;
  private final Allowance allowance;
  private long smallBytes;
  private long heldBytes;
  private long waitingBytes;
  private long operatorBytes;
  private boolean closed;

  ReadBuffers(QueryMemory memory, long operatorBytes) {
    this.memory = memory;
    allowance = memory.newAllowance();
    this.operatorBytes = operatorBytes;
  }

  /** Changes the amount, and throws {@link SqlException} if it may not grow. */
  public synchronized void resize(long fromBytes, long toBytes) {
    if (!closed) {
      long bytes = heldBytes + toBytes - fromBytes;
      if (bytes > heldBytes) {
        memory.checkFitsAlone(operatorBytes + bytes);
      }
      memory.resizeBuffers(heldBytes, bytes);
      heldBytes = bytes;
    }
  }

  /**
   * Charges an answer that has come before its turn, and returns whether there is room for it.
   *
   * @param needed whether the run cannot go on without it
   * @throws SqlException if there is no room for one that is needed
   */
  public synchronized boolean admit(int bytes, boolean needed) {
    boolean isSmall = bytes <= Allowance.FREE_BYTES;
    if (!isSmall
        && !needed
        && waitingBytes > 0
        && waitingBytes + bytes > memory.queryLimitBytes() / 4) {
      return false;
    }
    try {
      if (!isSmall) {
        resize(0, bytes);
        waitingBytes += bytes;
      } else if (!closed) {
        allowance.cover(smallBytes + bytes);
        smallBytes += bytes;
      }
    } catch (SqlException e) {
      if (needed) {
        throw e;
      }
      return false;
    }
    return true;
  }

  /** Gives back what {@link #admit} has charged. */
  public synchronized void release(int bytes) {
    if (bytes <= Allowance.FREE_BYTES) {
      smallBytes -= bytes;
    } else {
      waitingBytes -= bytes;
      resize(bytes, 0);
    }
  }

  /** Notes what the run's operators are about to hold, and throws if both could never fit. */
  synchronized void setOperatorBytes(long bytes) {
    memory.checkFitsAlone(bytes + heldBytes);
    operatorBytes = bytes;
  }

  /** Gives everything back. Answers that come later cost nothing, since nobody keeps them. */
  synchronized void close() {
    resize(heldBytes, 0);
    allowance.release();
    closed = true;
  }
}
