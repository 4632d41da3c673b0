package io.tidemark.types;

/**
 * Refuses a view a huge array that the heap has no room for. The view then fails and can be
 * suspended, whereas an {@link OutOfMemoryError} ends the node, and then the next that takes over.
 */
public final class HeapGuard {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  /**
   * No healthy view asks for so much at once, so none is blamed for a heap that others have filled.
   */
  private static final long HUGE_BYTES = HEAP_BYTES / 16;

  /** What is left for other threads, and for the copies that are made of the array. */
  private static final long RESERVE_BYTES = HEAP_BYTES / 3;

  private static final ThreadLocal<Boolean> GUARDED = ThreadLocal.withInitial(() -> false);

  private HeapGuard() {}

  /**
   * Says that there is no room. It is no {@link SqlException}, which would fail a row by chance.
   */
  public static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exhausted(long bytes) {
      super(
          "it needs %d MB at once, which a worker's heap of %d MB has no room for"
              .formatted(bytes >> 20, HEAP_BYTES >> 20));
    }
  }

  /** Turns the guard on for the calling thread, which runs views. */
  public static void guardThisThread() {
    GUARDED.set(true);
  }

  /** Returns the length of an array that is about to be made, unless it is refused. */
  public static int admit(int length, int elementBytes) {
    long bytes = (long) length * elementBytes;
    if (bytes > HUGE_BYTES && GUARDED.get() && !fits(bytes)) {
      // Only a collection tells how much of the heap is garbage.
      System.gc();
      if (!fits(bytes)) {
        throw new Exhausted(bytes);
      }
    }
    return length;
  }

  private static boolean fits(long bytes) {
    Runtime heap = Runtime.getRuntime();
    return heap.totalMemory() - heap.freeMemory() + bytes <= HEAP_BYTES - RESERVE_BYTES;
  }
}
