package io.tidemark.types;

import java.util.function.Supplier;

/**
 * Guards the arrays that hold stored values of megabytes. Each such value is bounded, but reads and
 * checkpoints on many threads may copy several at once, and a record has a version for each pin.
 * Work that can fail or wait says so, and is refused an array that would end the node.
 */
public final class LongCopies {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long LONG_BYTES = HEAP_BYTES / 128;

  /** More than views get, so that they cannot starve checkpoints. The rest may lie in pieces. */
  private static final long USABLE_BYTES = HEAP_BYTES / 10 * 7;

  private static final ScopedValue<Supplier<RuntimeException>> REFUSAL = ScopedValue.newInstance();

  private LongCopies() {}

  /** Runs work that would rather get this exception than fill the heap. */
  public static <T> T refusing(Supplier<RuntimeException> refusal, Supplier<T> work) {
    return ScopedValue.where(REFUSAL, refusal).call(work::get);
  }

  /** Makes an array, unless the work at hand can be refused and there is no room. */
  public static <T> T allocate(long bytes, Supplier<T> array) {
    if (bytes < LONG_BYTES || !REFUSAL.isBound()) {
      return array.get();
    }

    synchronized (HeapGuard.ROOM) {
      if (!fits(bytes)) {
        System.gc();
        if (!fits(bytes)) {
          throw REFUSAL.get().get();
        }
      }
      return array.get();
    }
  }

  /**
   * Does the same for a read, which changes nothing, so that any query or view can be refused it.
   */
  public static byte[] forReading(int length) {
    Supplier<byte[]> array = () -> new byte[length];
    if (length < LONG_BYTES) {
      return array.get();
    }
    if (HeapGuard.isCharging()) {
      return HeapGuard.allocate(length, array);
    }
    return QueryVectors.isCounting()
        ? refusing(QueryVectors::othersHoldTheMemory, () -> allocate(length, array))
        : allocate(length, array);
  }

  /**
   * Does the same for a buffer of changes, which will be copied once more. A view that is refused
   * it rolls its epoch back. A replica applies changes for no view, and so is never refused.
   */
  public static byte[] forChanges(int length, Supplier<byte[]> array) {
    return length >= LONG_BYTES && HeapGuard.isCharging()
        ? HeapGuard.allocate(2L * length, array)
        : allocate(length, array);
  }

  private static boolean fits(long bytes) {
    return HeapGuard.usedBytes() + bytes <= USABLE_BYTES;
  }
}
