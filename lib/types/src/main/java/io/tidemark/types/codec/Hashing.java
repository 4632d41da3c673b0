package io.tidemark.types.codec;

import io.tidemark.types.BytesVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A fast 64-bit hash of bytes. It places keys in shards, so its results must never change. */
public final class Hashing {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long SEED = 0x9e3779b97f4a7c15L;
  private static final long STEP = 0xbf58476d1ce4e5b9L;
  private static final long FINISH = 0x94d049bb133111ebL;

  public static final int SHORT_BYTES = 2 * Long.BYTES;

  private Hashing() {}

  public static long hash(BytesVector vector, int row) {
    return hash(vector.data, vector.starts[row], vector.lengths[row]);
  }

  /** Returns a hash of which any range of bits may be used alone. */
  public static long hash(byte[] data, int offset, int length) {
    long state = SEED * (length + 1L);
    int end = offset + length;
    int at = offset;
    for (; end - at >= Long.BYTES; at += Long.BYTES) {
      state = fold(state ^ (long) LONGS.get(data, at), STEP);
    }
    long tail = 0;
    if (data.length - at >= Long.BYTES) {
      tail = (long) LONGS.get(data, at) & ~(-1L << (Byte.SIZE * (end - at)));
    } else {
      for (int i = end - 1; i >= at; i--) {
        tail = tail << Byte.SIZE | (data[i] & 0xff);
      }
    }
    return finish(state, tail);
  }

  /**
   * Does the same for under {@link #SHORT_BYTES}, where the array has so many from the offset on.
   */
  public static long hashShort(byte[] data, int offset, int length) {
    long state = SEED * (length + 1L);
    long word = (long) LONGS.get(data, offset);
    if (length >= Long.BYTES) {
      state = fold(state ^ word, STEP);
      word = (long) LONGS.get(data, offset + Long.BYTES);
    }
    return finish(state, word & ~(-1L << (Byte.SIZE * length)));
  }

  private static long finish(long state, long tail) {
    return fold(fold(state ^ tail, STEP), FINISH);
  }

  private static long fold(long a, long b) {
    return Math.unsignedMultiplyHigh(a, b) ^ (a * b);
  }
}
