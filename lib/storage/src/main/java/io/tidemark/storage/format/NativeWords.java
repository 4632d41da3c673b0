package io.tidemark.storage.format;

import io.tidemark.storage.memory.Native;
import io.tidemark.types.codec.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;

/** Bytes, eight at a time. The first byte is the lowest of its word. */
public final class NativeWords {
  public static final int LOAD_SLACK_BYTES = 4 * Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private NativeWords() {}

  /** Rounds a length up to whole words. A length of -1 takes none. */
  public static int padded(int length) {
    return (length + Long.BYTES - 1) & -Long.BYTES;
  }

  /** Returns the next word of a string that has at least one byte left, padded with zeros. */
  public static long read(byte[] data, int at, int left) {
    return read(data, at) & (-1L >>> (Long.SIZE - Byte.SIZE * Math.min(left, Long.BYTES)));
  }

  /** Returns the word at the position, padded with zeros where the array ends. */
  public static long read(byte[] data, int at) {
    if (at < 0) {
      throw new IndexOutOfBoundsException(at);
    }
    // The compiler does not inline a rare call, and one would drive a loop's values from registers.
    int last = data.length - Long.BYTES;
    int halfShift = 0;
    if (at > last) {
      halfShift = 4 * Math.min(at - last, Long.BYTES);
      at = last;
    }
    return Native.getLong(data, at) >>> halfShift >>> halfShift;
  }

  /** Reads a word that lies wholly in the array. */
  public static long readWithin(byte[] data, int at) {
    return (long) LONGS.get(data, at);
  }

  public static void write(byte[] data, int at, long word) {
    LONGS.set(data, at, word);
  }

  /** Copies bytes off the heap, and pads them with zeros to whole words. */
  public static void store(byte[] data, int at, int length, long address) {
    for (; length > 0; length -= Long.BYTES, at += Long.BYTES, address += Long.BYTES) {
      Native.putLong(address, read(data, at, length));
    }
  }

  /** Copies bytes onto the heap, and may overwrite {@link #LOAD_SLACK_BYTES} more after them. */
  public static void load(long address, int length, byte[] data, int at) {
    if (length <= LOAD_SLACK_BYTES) {
      loadShort(address, length, data, at);
    } else {
      Native.load(address, data, at, length);
    }
  }

  /** As {@link #load}, for at most four words. The array must have room for four. */
  public static void loadShort(long address, int length, byte[] data, int at) {
    Objects.checkIndex(at, data.length - (LOAD_SLACK_BYTES - 1));
    copyShort(address, length, data, at);
  }

  /**
   * Writes a length of at most four words and so many bytes, and returns the position after them.
   * The array must have room for the longest, which is not checked.
   */
  public static long putShort(long address, int length, byte[] data, long at) {
    Native.putByte(data, at, Varints.small(length));
    copyShort(address, length, data, at + 1);
    return at + 1 + length;
  }

  private static void copyShort(long address, int length, byte[] data, long at) {
    // A word past the end is not read, since it could be a cache miss.
    Native.putLong(data, at, Native.getLong(address));
    Native.putLong(data, at + 8, Native.getLong(address + (Long.BYTES & ifTwo(length))));
    if (length > 16) {
      Native.putLong(data, at + 16, Native.getLong(address + 16));
      Native.putLong(data, at + 24, Native.getLong(address + ((length - 1) & 24)));
    }
  }

  /** Returns all ones if a string of this length has a second word, and otherwise zero. */
  public static long ifTwo(int length) {
    return ((long) Long.BYTES - length) >> (Long.SIZE - 1);
  }

  /** Returns the second word of a string of one or two, padded with zeros. */
  public static long readSecond(byte[] data, int at, int length) {
    return read(data, at + Long.BYTES) & (-1L >>> (-Byte.SIZE * length)) & ifTwo(length);
  }

  /** Tells whether padded bytes off the heap equal these. */
  public static boolean equal(long address, byte[] data, int at, int length) {
    if (length <= 0) {
      return true;
    }
    return Native.getLong(address) == read(data, at, length)
        && (length <= Long.BYTES || restIsEqual(address, data, at, length));
  }

  private static boolean restIsEqual(long address, byte[] data, int at, int length) {
    for (int done = Long.BYTES; done < length; done += Long.BYTES) {
      if (Native.getLong(address + done) != read(data, at + done, length - done)) {
        return false;
      }
    }
    return true;
  }
}
