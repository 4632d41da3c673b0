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

  /** Returns how many bytes {@link #write} may touch. */
  static int maxBytes(int length) {
    return Math.max(2 * length + 1, Long.BYTES);
  }

  static int write(BytesVector bytes, int row, byte[] data, int at) {
    int from = bytes.starts[row];
    int length = bytes.lengths[row];
    if (length < Long.BYTES && from <= bytes.data.length - Long.BYTES) {
      long word = (long) LONGS.get(bytes.data, from);
      long end = 1L << (Byte.SIZE * length);
      if ((specialsIn(word) & (end - 1)) == 0) {
        LONGS.set(data, at, (word & (end - 1)) | (END * end));
        return at + length + 1;
      }
    }
    return writeAny(bytes, row, data, at);
  }

  /** Touches no byte beyond those that it writes. */
  static int writeAny(BytesVector bytes, int row, byte[] data, int at) {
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
    if (at <= data.length - Long.BYTES && into.used <= into.data.length - Long.BYTES) {
      long word = (long) LONGS.get(data, at);
      int length = Long.numberOfTrailingZeros(specialsIn(word)) / Byte.SIZE;
      if (length < Long.BYTES && data[at + length] == END) {
        LONGS.set(into.data, into.used, word);
        into.addWritten(length);
        return at + length + 1;
      }
    }
    return readAny(data, at, into);
  }

  private static int readAny(byte[] data, int at, BytesVector into) {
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

  /** The lowest bit of the result lies in the word's first byte that needs an escape. */
  private static long specialsIn(long word) {
    return (((word - 3 * LOW_BITS) & ~word) | ((~word - 2 * LOW_BITS) & word)) & (LOW_BITS << 7);
  }

  /** Returns where the first byte is that needs an escape, or the end. */
  private static int findSpecial(byte[] data, int at, int end) {
    for (; at < end && at <= data.length - Long.BYTES; at += Long.BYTES) {
      long found = specialsIn((long) LONGS.get(data, at));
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
