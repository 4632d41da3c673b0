package io.tidemark.dataflow.bytes;

import io.tidemark.types.HeapGuard;
import java.util.Arrays;

/** Grows the arrays that row loops reuse from batch to batch. Contents are kept. */
public final class Scratch {
  private Scratch() {}

  public static int[] atLeast(int[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, grown(array.length, length, Integer.BYTES));
  }

  public static long[] atLeast(long[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, grown(array.length, length, Long.BYTES));
  }

  public static byte[] atLeast(byte[] array, int length) {
    return array.length >= length
        ? array
        : Arrays.copyOf(array, grown(array.length, length, Byte.BYTES));
  }

  private static int grown(int old, int needed, int elementBytes) {
    return HeapGuard.admit(Math.max(needed, old * 2), elementBytes);
  }
}
