package io.tidemark.types;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a view memory that the heap has no room for. The view then fails and can be suspended,
 * whereas an {@link OutOfMemoryError} ends the node, and then the next that takes over.
 */
public final class HeapGuard {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /** Smaller arrays are covered by the estimates of those who keep them. */
  private static final int COUNTED_BYTES = 128 << 10;

  /**
   * No healthy view asks for so much in one stage, so none is blamed for a heap that others have
   * filled.
   */
  private static final long SUSPECT_BYTES = HEAP_BYTES / 16;

  /** All workers may send their rows to the same one, whatever room their own heaps have. */
  private static final long MAX_SENT_BYTES = HEAP_BYTES / 5;

  /** A checkpoint copies a stored value several times, on every replica. */
  private static final long MAX_STORED_BYTES = HEAP_BYTES / 10;

  /** The rest is for other threads, and for the copies that the store makes of the rows. */
  private static final double USABLE_SHARE = 0.6;

  private static final ThreadLocal<@Nullable Tally> TALLIES = new ThreadLocal<>();

  /** One thread at a time looks for room and takes it, or all would see the same. */
  static final Object ROOM = new Object();

  private HeapGuard() {}

  /** What one view has asked for in one stage, on all threads. */
  public static final class Account {
    private final AtomicLong allocatedBytes = new AtomicLong();
    private final AtomicLong sentBytes = new AtomicLong();
  }

  /** What one thread does. */
  private static final class Tally {
    final NodeMemory memory;
    @Nullable Account account;
    long grownBytes;

    Tally(NodeMemory memory) {
      this.memory = memory;
    }
  }

  /**
   * Says that there is no room. It is no {@link SqlException}, which would fail a row by chance.
   */
  public static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long bytes;

    Exhausted(long bytes) {
      super(
          "it needs over %d MB in one epoch, which a worker's heap of %d MB has no room for"
              .formatted(bytes >> 20, HEAP_BYTES >> 20));
      this.bytes = bytes;
    }

    /**
     * Returns whether the account had asked for more than a view may send even in an empty heap.
     */
    public boolean isOversized() {
      return bytes > MAX_SENT_BYTES;
    }
  }

  /** Turns the guard on for the calling thread, which runs views. */
  public static void guardThisThread(NodeMemory memory) {
    TALLIES.set(new Tally(memory));
  }

  /** Charges what this thread asks for to an account, and returns the one that was charged. */
  public static @Nullable Account chargeTo(@Nullable Account account) {
    Tally tally = TALLIES.get();
    if (tally == null) {
      return null;
    }
    Account before = tally.account;
    tally.account = account;
    return before;
  }

  /** Returns the size of the large arrays that this thread has made since it last asked. */
  public static long takeGrownBytes() {
    Tally tally = TALLIES.get();
    if (tally == null) {
      return 0;
    }
    long grown = tally.grownBytes;
    tally.grownBytes = 0;
    return grown;
  }

  /** Returns whether the view at work has sent so much that it should put off all that it can. */
  public static boolean isCrowded() {
    Tally tally = TALLIES.get();
    return tally != null && tally.account != null && tally.account.sentBytes.get() > SUSPECT_BYTES;
  }

  /** Returns whether the view at work is halfway to being watched, by all that it has asked for. */
  public static boolean hasTakenMuch() {
    Tally tally = TALLIES.get();
    return tally != null
        && tally.account != null
        && tally.account.allocatedBytes.get() > SUSPECT_BYTES / 2;
  }

  /** Returns the length that a byte array grows to. Doubling a large one would waste too much. */
  public static int grownLength(int old, int needed) {
    return Math.max(needed, old < HEAP_BYTES / 128 ? 2 * old : old + old / 4);
  }

  /** Makes an array of scratch memory, unless it is refused. */
  public static <T> T allocate(long bytes, Supplier<T> array) {
    Tally tally = bytes < COUNTED_BYTES ? null : TALLIES.get();
    if (tally == null) {
      return LongCopies.allocate(bytes, array);
    }
    tally.grownBytes += bytes;
    long total = tally.account == null ? bytes : tally.account.allocatedBytes.addAndGet(bytes);
    return total > SUSPECT_BYTES ? ifThereIsRoom(bytes, total, array) : array.get();
  }

  /** Fails unless so many more bytes of rows may wait for a later stage. */
  public static void admitSent(long bytes) {
    Tally tally = TALLIES.get();
    if (tally == null || tally.account == null) {
      return;
    }
    long sent = tally.account.sentBytes.addAndGet(bytes);
    if (sent > MAX_SENT_BYTES) {
      throw new Exhausted(MAX_SENT_BYTES);
    }
    long total = tally.account.allocatedBytes.addAndGet(bytes);
    if (total > SUSPECT_BYTES) {
      var _ = ifThereIsRoom(bytes, total, () -> true);
    }
  }

  /** Fails if a value that holds many rows is to grow beyond what the store can copy. */
  public static void admitStored(long oldBytes, long newBytes) {
    if (newBytes > Math.max(oldBytes, MAX_STORED_BYTES)) {
      throw new Exhausted(MAX_STORED_BYTES);
    }
  }

  /** Fails if a stage's input in one shard leaves no room for so many copies of it. */
  public static void admitReceived(long bytes, int copies) {
    if (bytes > SUSPECT_BYTES && TALLIES.get() != null) {
      var _ = ifThereIsRoom(copies * bytes, copies * bytes, () -> true);
    }
  }

  private static <T> T ifThereIsRoom(long bytes, long total, Supplier<T> work) {
    NodeMemory memory = requireNonNull(TALLIES.get()).memory;
    synchronized (ROOM) {
      if (!fits(bytes, memory.clientBytes())) {
        // Only a collection tells how much of the heap is garbage.
        System.gc();
        // Queries reserve the rows that they collect, but not those that pass through them.
        long unreserved = Math.max(0, QueryVectors.heldByAll() - memory.queries().usedBytes());
        if (!fits(bytes, memory.clientBytes() + unreserved)) {
          throw new Exhausted(total);
        }
      }
      return work.get();
    }
  }

  /** Judges the heap without what clients have reserved, which their own pools keep in bounds. */
  static boolean fits(long bytes, long clientBytes) {
    return usedBytes() - clientBytes + bytes <= USABLE_SHARE * (HEAP_BYTES - clientBytes);
  }

  /** Includes garbage. */
  static long usedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** Returns whether this thread is at work for a view. */
  static boolean isCharging() {
    Tally tally = TALLIES.get();
    return tally != null && tally.account != null;
  }
}
