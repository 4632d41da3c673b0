package io.tidemark.types.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Longs in one to nine bytes that sort as the numbers do. The first byte is either a small number
 * or the sign and count of the big-endian bytes that follow. It is never 00, 01, fe or ff, which
 * leaves those to mark NULLs and numbers beyond a long.
 */
public final class Varints {
  public static final int MAX_BYTES = 9;

  private static final VarHandle BIG_ENDIAN_LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final int FIRST_SMALL_TAG = 0x0a;
  private static final int LAST_SMALL_TAG = 0xf5;
  private static final int ZERO_TAG = 0x2a;

  private Varints() {}

  /** Returns the position after the value. It may overwrite all {@link #MAX_BYTES} bytes. */
  public static int write(byte[] data, int at, long value) {
    if (value >= FIRST_SMALL_TAG - ZERO_TAG && value <= LAST_SMALL_TAG - ZERO_TAG) {
      data[at] = (byte) (value + ZERO_TAG);
      return at + 1;
    }
    int bytes = Long.BYTES - (Long.numberOfLeadingZeros(value ^ (value >> 63)) >> 3);
    data[at] = (byte) (value < 0 ? FIRST_SMALL_TAG - bytes : LAST_SMALL_TAG + bytes);
    BIG_ENDIAN_LONGS.set(data, at + 1, value << (Long.SIZE - Byte.SIZE * bytes));
    return at + 1 + bytes;
  }

  public static long read(byte[] data, int at) {
    int tag = data[at] & 0xff;
    if (tag > LAST_SMALL_TAG) {
      return unsigned(data, at + 1, tag - LAST_SMALL_TAG);
    }
    if (tag >= FIRST_SMALL_TAG) {
      return (long) tag - ZERO_TAG;
    }
    int bytes = FIRST_SMALL_TAG - tag;
    return unsigned(data, at + 1, bytes) | (-1L << (Byte.SIZE * bytes - 1) << 1);
  }

  /** Returns the one byte of a number from 0 to 127. */
  public static byte small(int value) {
    return (byte) (value + ZERO_TAG);
  }

  /** Reads a number from 0 to 127, which has one byte. Any other reads as outside that range. */
  public static int readSmall(byte[] data, int at) {
    return ofSmall(data[at] & 0xff);
  }

  /** Does the same, given the unsigned byte. */
  public static int ofSmall(int tag) {
    return tag - ZERO_TAG;
  }

  /** Returns whether a value starts here, rather than the mark of a NULL. */
  static boolean startsAt(byte[] data, int at) {
    return data[at] != 0 && data[at] != -1;
  }

  /** Returns the position after the value that starts here. */
  public static int skip(byte[] data, int at) {
    int tag = data[at] & 0xff;
    return at + 1 + Math.max(0, Math.max(tag - LAST_SMALL_TAG, FIRST_SMALL_TAG - tag));
  }

  private static long unsigned(byte[] data, int at, int bytes) {
    if (data.length - at >= Long.BYTES) {
      return (long) BIG_ENDIAN_LONGS.get(data, at) >>> (Long.SIZE - Byte.SIZE * bytes);
    }
    long value = 0;
    for (int i = 0; i < bytes; i++) {
      value = value << Byte.SIZE | (data[at + i] & 0xff);
    }
    return value;
  }
}
