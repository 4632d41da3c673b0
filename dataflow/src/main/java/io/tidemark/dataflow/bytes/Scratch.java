package io.tidemark.dataflow.bytes;

import java.util.Arrays;

/** Grows the arrays that row loops reuse from batch to batch. Contents are kept. */
public final class Scratch {
  private Scratch() {}

  public static int[] atLeast(int[] array, int length) {
    return array.length >= length ? array : Arrays.copyOf(array, grown(array.length, length));
  }

  public static long[] atLeast(long[] array, int length) {
    return array.length >= length ? array : Arrays.copyOf(array, grown(array.length, length));
  }

  public static byte[] atLeast(byte[] array, int length) {
    return array.length >= length ? array : Arrays.copyOf(array, grown(array.length, length));
  }

  private static int grown(int old, int needed) {
    return Math.max(needed, old * 2);
  }
}
