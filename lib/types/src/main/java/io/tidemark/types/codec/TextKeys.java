package io.tidemark.types.codec;

import io.tidemark.types.BytesVector;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Strings in keys: their bytes and then 01. The bytes 00 to 02 follow a 02, and fe and ff follow a
 * fe. Text has none of these, so it is searched for them a word at a time and copied whole.
 */
final class TextKeys {
  static final int END = 0x01;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int LOW_ESCAPE = 0x02;
  private static final int HIGH_ESCAPE = 0xfe;
  private static final long LOW_BITS = 0x0101010101010101L;

  private TextKeys() {}

  static int write(BytesVector bytes, int row, byte[] data, int at) {
    int from = bytes.starts[row];
    int end = from + bytes.lengths[row];
    while (true) {
      int special = findSpecial(bytes.data, from, end);
      System.arraycopy(bytes.data, from, data, at, special - from);
      at += special - from;
      if (special == end) {
        data[at] = END;
        return at + 1;
      }
      data[at++] = (byte) (bytes.data[special] < 0 ? HIGH_ESCAPE : LOW_ESCAPE);
      data[at++] = bytes.data[special];
      from = special + 1;
    }
  }

  static int read(byte[] data, int at, BytesVector into) {
    int length = 0;
    while (true) {
      int special = findSpecial(data, at, data.length);
      into.reserveBytes(length + special - at + 1);
      System.arraycopy(data, at, into.data, into.used + length, special - at);
      length += special - at;
      if (data[special] == END) {
        into.addWritten(length);
        return special + 1;
      }
      into.data[into.used + length++] = data[special + 1];
      at = special + 2;
    }
  }

  static int skip(byte[] data, int at) {
    int special = findSpecial(data, at, data.length);
    while (data[special] != END) {
      special = findSpecial(data, special + 2, data.length);
    }
    return special + 1;
  }

  /** Returns where the first byte is that needs an escape, or the end. */
  private static int findSpecial(byte[] data, int at, int end) {
    for (; at < end && at <= data.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) LONGS.get(data, at);
      long found =
          (((word - 3 * LOW_BITS) & ~word) | ((~word - 2 * LOW_BITS) & word)) & (LOW_BITS << 7);
      if (found != 0) {
        return Math.min(end, at + Long.numberOfTrailingZeros(found) / Byte.SIZE);
      }
    }
    while (at < end && (data[at] & 0xff) > LOW_ESCAPE && (data[at] & 0xff) < HIGH_ESCAPE) {
      at++;
    }
    return Math.min(at, end);
  }
}
