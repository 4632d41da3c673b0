package io.tidemark.dataflow.bytes;

import io.tidemark.types.HeapGuard;
import java.util.Arrays;

/** Grows the arrays that row loops reuse from batch to batch. Contents are kept. */
public final class Scratch {
  /** How large a buffer of the exchange may stay. Each lane has several. */
  public static final int KEPT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 1024, 128 << 10, 1 << 20);

  private Scratch() {}

  public static int[] atLeast(int[] array, int length) {
    return array.length >= length ? array : grown(array, Math.max(length, 2 * array.length));
  }

  public static long[] atLeast(long[] array, int length) {
    return array.length >= length ? array : grown(array, Math.max(length, 2 * array.length));
  }

  public static byte[] atLeast(byte[] array, int length) {
    return array.length >= length
        ? array
        : grown(array, HeapGuard.grownLength(array.length, length));
  }

  private static int[] grown(int[] array, int length) {
    return HeapGuard.allocate((long) Integer.BYTES * length, () -> Arrays.copyOf(array, length));
  }

  private static long[] grown(long[] array, int length) {
    return HeapGuard.allocate((long) Long.BYTES * length, () -> Arrays.copyOf(array, length));
  }

  private static byte[] grown(byte[] array, int length) {
    return HeapGuard.allocate(length, () -> Arrays.copyOf(array, length));
  }
}
