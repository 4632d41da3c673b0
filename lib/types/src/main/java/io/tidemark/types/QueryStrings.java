package io.tidemark.types;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The large string vectors that one run of a query has grown. Operators are charged for the rows
 * that they collect, but each also keeps a copy of the batch that passes through it, and a
 * statement can have thousands of operators. So before a vector grows, this makes sure that the
 * vectors of all queries stay within their share of the heap, or else that the heap has room.
 *
 * <p>Nothing tells when a vector is let go, so they are held weakly.
 */
public final class QueryStrings {
  /** The part of the heap that all queries may take. */
  public static final long SHARE_BYTES = Runtime.getRuntime().maxMemory() / 3;

  /** Nearly all queries stay below this, and so never take the lock. */
  private static final int COUNTED_BYTES = 64 << 10;

  /** A query that holds less is not refused for what others hold. */
  private static final long BLAMELESS_BYTES = 1 << 20;

  private static final ThreadLocal<@Nullable QueryStrings> CURRENT = new ThreadLocal<>();

  /** Those with any vectors. This is also the lock for their vectors and sizes. */
  private static final Set<QueryStrings> HOLDERS = new HashSet<>();

  private static long totalBytes;

  private final List<Growth> growths = new ArrayList<>();
  private long heldBytes;

  /** Whether the run has grown any vector. Only its own thread uses this. */
  private boolean holds;

  private record Growth(WeakReference<BytesVector> vector, int bytes) {}

  /** Counts what this thread grows from now on for a run, and returns the run that it was for. */
  public static @Nullable QueryStrings countFor(@Nullable QueryStrings run) {
    QueryStrings before = CURRENT.get();
    CURRENT.set(run);
    return before;
  }

  /** Ends the run, and returns whether it had any large vectors. */
  public boolean end() {
    if (!holds) {
      return false;
    }
    holds = false;
    synchronized (HOLDERS) {
      HOLDERS.remove(this);
      totalBytes -= heldBytes;
      heldBytes = 0;
      growths.clear();
    }
    return true;
  }

  /**
   * Throws {@link SqlException} if a query has no room to give a vector an array of this length.
   */
  static void admit(BytesVector vector, int length) {
    QueryStrings run = length < COUNTED_BYTES ? null : CURRENT.get();
    if (run != null) {
      synchronized (HOLDERS) {
        run.grow(vector, length);
      }
    }
  }

  private void grow(BytesVector vector, int length) {
    if (totalBytes + length > SHARE_BYTES) {
      HOLDERS.forEach(QueryStrings::forgetCollected);
    }
    if (lacksRoom(length)) {
      // Only a collection tells which vectors are garbage.
      System.gc();
      HOLDERS.forEach(QueryStrings::forgetCollected);
    }
    if (lacksRoom(length)) {
      throw heldBytes + length > SHARE_BYTES
          ? new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the statement's copies of long values take more than %d MB"
                  .formatted(SHARE_BYTES >> 20))
          : othersHoldTheMemory();
    }
    int bytes = length - vector.data.length;
    growths.add(new Growth(new WeakReference<>(vector), bytes));
    heldBytes += bytes;
    totalBytes += bytes;
    holds = true;
    HOLDERS.add(this);
  }

  /** Returns the error for a statement that may fit once others have ended. */
  public static SqlException othersHoldTheMemory() {
    return new SqlException(
        SqlState.INSUFFICIENT_RESOURCES, "other statements are using this node's query memory");
  }

  private boolean lacksRoom(int length) {
    return totalBytes + length > SHARE_BYTES
        && heldBytes + length > BLAMELESS_BYTES
        && !HeapGuard.fits(length);
  }

  private void forgetCollected() {
    growths.removeIf(growth -> growth.vector.refersTo(null));
    long bytes = growths.stream().mapToLong(Growth::bytes).sum();
    totalBytes += bytes - heldBytes;
    heldBytes = bytes;
  }
}
