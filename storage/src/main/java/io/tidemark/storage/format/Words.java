package io.tidemark.storage.format;

import io.tidemark.storage.memory.Native;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Bytes, eight at a time. The first byte is the lowest of its word. */
public final class Words {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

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
    return at <= data.length - Long.BYTES ? (long) LONGS.get(data, at) : readTail(data, at);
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

  /** Copies padded bytes onto the heap. The array must have room for the padding. */
  public static void load(long address, int length, byte[] data, int at) {
    for (long end = address + length; address < end; address += Long.BYTES, at += Long.BYTES) {
      write(data, at, Native.getLong(address));
    }
  }

  /** Tells whether padded bytes off the heap equal these. */
  public static boolean equal(long address, byte[] data, int at, int length) {
    for (; length > 0; length -= Long.BYTES, at += Long.BYTES, address += Long.BYTES) {
      if (Native.getLong(address) != read(data, at, length)) {
        return false;
      }
    }
    return true;
  }

  private static long readTail(byte[] data, int at) {
    long word = 0;
    for (int i = data.length - 1; i >= at; i--) {
      word = word << Byte.SIZE | (data[i] & 0xff);
    }
    return word;
  }
}
