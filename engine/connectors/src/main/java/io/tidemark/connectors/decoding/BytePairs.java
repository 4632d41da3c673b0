package io.tidemark.connectors.decoding;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Looks for two bytes in a row, in eight places at once. */
public final class BytePairs {
  private static final long ONES = 0x0101010101010101L;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private BytePairs() {}

  /** Takes two bytes below 128. */
  public static boolean occurs(byte[] bytes, int from, int end, int first, int second) {
    int at = from;
    for (; at < end - Long.BYTES; at += Long.BYTES) {
      long differences =
          ((long) WORDS.get(bytes, at) ^ (ONES * first))
              | ((long) WORDS.get(bytes, at + 1) ^ (ONES * second));
      if (((differences - ONES) & ~differences & (ONES << 7)) != 0) {
        return true;
      }
    }
    for (; at < end - 1; at++) {
      if (bytes[at] == first && bytes[at + 1] == second) {
        return true;
      }
    }
    return false;
  }
}
