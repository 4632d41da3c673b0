package io.tidemark.types;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The vectors that one run of a query has grown. Operators are charged for the rows that they
 * collect, but each also keeps a copy of the batch that passes through it, and a statement can have
 * thousands of operators. So before a vector grows, this makes sure that the vectors of all queries
 * stay within their share of the heap, or else that the heap has room.
 *
 * <p>Nothing tells when a vector is let go, so they are held weakly.
 */
public final class QueryVectors {
  /** The array of a single value is smaller, and is soon garbage. */
  private static final int IGNORED_BYTES = 1 << 10;

  /**
   * Smaller growths are added up, and the vector that completes so many bytes stands for them all.
   * Nearly all queries stay below this, and so never take the lock.
   */
  private static final int NOTED_BYTES = 256 << 10;

  /** A query that holds less is not refused for what others hold. */
  private static final long BLAMELESS_BYTES = 1 << 20;

  private static final ThreadLocal<@Nullable QueryVectors> CURRENT = new ThreadLocal<>();

  /** Those with any vectors. This is also the lock for their vectors and sizes. */
  private static final Set<QueryVectors> HOLDERS = new HashSet<>();

  private static long totalBytes;

  private final List<Growth> growths = new ArrayList<>();
  private long heldBytes;

  // Only the run's own thread uses these.
  private long shareBytes;
  private boolean holds;
  private long unnotedBytes;
  private long grownBytes;

  /** The operators keep their vectors for the next run. */
  private long inheritedBytes;

  private record Growth(WeakReference<Vector> vector, long bytes) {}

  /** Counts what this thread grows from now on for a run, and returns the run that it was for. */
  public static @Nullable QueryVectors countFor(@Nullable QueryVectors run) {
    QueryVectors before = CURRENT.get();
    CURRENT.set(run);
    return before;
  }

  static boolean isCounting() {
    return CURRENT.get() != null;
  }

  /** Takes how much all queries may hold together. */
  public void setShare(long bytes) {
    shareBytes = bytes;
  }

  /** Returns at most how much the run holds of the amount for which this never refuses it. */
  public long blamelessBytes() {
    return Math.min(BLAMELESS_BYTES, inheritedBytes + grownBytes);
  }

  /** Ends the run, and returns whether its vectors have grown much. */
  public boolean end() {
    inheritedBytes = Math.max(inheritedBytes, grownBytes);
    grownBytes = 0;
    unnotedBytes = 0;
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

  /** Returns the size of all queries' vectors that have not been collected. */
  static long heldByAll() {
    synchronized (HOLDERS) {
      HOLDERS.forEach(QueryVectors::forgetCollected);
      return totalBytes;
    }
  }

  /** Throws {@link SqlException} if a query has no room to give a vector larger arrays. */
  static void admit(Vector vector, long oldBytes, long newBytes) {
    QueryVectors run = newBytes <= IGNORED_BYTES ? null : CURRENT.get();
    if (run == null) {
      return;
    }
    run.grownBytes += newBytes - oldBytes;
    long bytes = run.unnotedBytes + newBytes - oldBytes;
    run.unnotedBytes = bytes < NOTED_BYTES ? bytes : 0;
    if (bytes >= NOTED_BYTES) {
      synchronized (HOLDERS) {
        run.requireRoom(newBytes);
        run.note(vector, bytes);
      }
    }
  }

  private void requireRoom(long length) {
    if (totalBytes + length > shareBytes) {
      HOLDERS.forEach(QueryVectors::forgetCollected);
    }
    if (lacksRoom(length)) {
      // Only a collection tells which vectors are garbage.
      System.gc();
      HOLDERS.forEach(QueryVectors::forgetCollected);
    }
    if (lacksRoom(length)) {
      throw heldBytes + length > shareBytes
          ? new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the statement's copies of the rows that pass through it take more than %d MB"
                  .formatted(shareBytes >> 20))
          : othersHoldTheMemory();
    }
  }

  private void note(Vector vector, long bytes) {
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

  private boolean lacksRoom(long length) {
    return totalBytes + length > shareBytes
        && heldBytes + length > BLAMELESS_BYTES
        && !HeapGuard.fits(length, 0);
  }

  private void forgetCollected() {
    growths.removeIf(growth -> growth.vector.refersTo(null));
    long bytes = growths.stream().mapToLong(Growth::bytes).sum();
    totalBytes += bytes - heldBytes;
    heldBytes = bytes;
  }
}
