package io.tidemark.storage.format;

import io.tidemark.storage.memory.Native;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * A value, written as its difference from the old one: one mask byte for each word of the value,
 * and then the bytes of their XOR that are not zero. An update seldom changes more than a few
 * bytes. Values are off the heap and padded with zeros, and an old one that is too short counts as
 * zeros.
 */
public final class Patch {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  /** The bytes whose masks make one word. In a long value, most such stretches stay the same. */
  private static final int STRETCH = Long.BYTES * Long.BYTES;

  private static final long BYTES_OF_MASKS =
      Arena.global()
          .allocateFrom(
              ValueLayout.JAVA_LONG,
              LongStream.range(0, 256).map(mask -> Long.expand(mask, LOW_BITS) * 0xff).toArray())
          .address();

  private static final long ZEROS = Arena.global().allocate(STRETCH).address();

  private Patch() {}

  /** Overwrites a value with bytes from the heap, and writes how they differ. */
  public static void write(
      Output out, long value, int oldLength, byte[] source, int from, int length) {
    out.reserve(NativeWords.padded(length) + NativeWords.padded(length) / Long.BYTES);
    out.size = write(out.data, out.size, value, oldLength, source, from, length);
  }

  /** As the other {@code write}, at a position that has room. Returns the one after the patch. */
  public static int write(
      byte[] data, int mask, long value, int oldLength, byte[] source, int from, int length) {
    int padded = NativeWords.padded(length);
    Objects.checkFromIndexSize(mask, padded + padded / Long.BYTES, data.length);
    long at = (long) mask + padded / Long.BYTES;
    int offset = 0;
    for (; offset + STRETCH <= length; offset += STRETCH, mask += Long.BYTES) {
      Objects.checkFromIndexSize(from + offset, STRETCH, source.length);
      if (offset >= oldLength) {
        at = writeStretch(data, mask, at, ZEROS, source, from + offset, value + offset);
      } else if (offset + STRETCH > oldLength) {
        at =
            writeEach(
                data, mask, at, value + offset, oldLength - offset, source, from + offset, STRETCH);
      } else if (differs(value + offset, source, from + offset)) {
        at = writeStretch(data, mask, at, value + offset, source, from + offset, value + offset);
      } else {
        Native.putLong(data, mask, 0);
      }
    }
    return (int)
        writeEach(
            data,
            mask,
            at,
            value + offset,
            oldLength - offset,
            source,
            from + offset,
            length - offset);
  }

  private static boolean differs(long stretch, byte[] source, long from) {
    long differences = 0;
    for (int offset = 0; offset < STRETCH; offset += Long.BYTES) {
      differences |= Native.getLong(stretch + offset) ^ Native.getLong(source, from + offset);
    }
    return differences != 0;
  }

  private static long writeStretch(
      byte[] data, long mask, long at, long old, byte[] source, long from, long value) {
    for (int offset = 0; offset < STRETCH; offset += Long.BYTES) {
      long word = Native.getLong(source, from + offset);
      at = writeWord(data, mask++, at, word ^ Native.getLong(old + offset));
      Native.putLong(value + offset, word);
    }
    return at;
  }

  /** Writes words among which the old value or the new one may end. */
  private static long writeEach(
      byte[] data,
      long mask,
      long at,
      long value,
      int oldLength,
      byte[] source,
      int from,
      int length) {
    for (int offset = 0, end = NativeWords.padded(length); offset != end; offset += Long.BYTES) {
      long word = NativeWords.read(source, from + offset, length - offset);
      long difference = word ^ oldWord(value, oldLength, offset);
      Native.putLong(value + offset, word);
      at = writeWord(data, mask++, at, difference);
    }
    return at;
  }

  /**
   * Writes how two values of whole words differ, and returns the position after the patch. The
   * array must have nine bytes for each word, which is not checked.
   */
  public static long writeWords(byte[] data, long mask, long old, long value, int words) {
    long at = writeWord(data, mask, mask + words, difference(old, value, 0));
    if (words > 1) {
      at = writeWord(data, mask + 1, at, difference(old, value, 1));
      for (long word = 2; word != words; word++) {
        at = writeWord(data, mask + word, at, difference(old, value, word));
      }
    }
    return at;
  }

  private static long difference(long old, long value, long word) {
    return Native.getLong(old + word * Long.BYTES) ^ Native.getLong(value + word * Long.BYTES);
  }

  private static long writeWord(byte[] data, long mask, long at, long difference) {
    long changed = Bytewise.highBitsOf(((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference);
    Native.putByte(data, mask, (byte) changed);
    Native.putLong(data, at, Bytewise.compress(difference, bytesOf(changed)));
    return at + Long.bitCount(changed);
  }

  /** Returns a word with all bits of the bytes that a mask names. */
  private static long bytesOf(long mask) {
    return Native.getLong(BYTES_OF_MASKS + mask * Long.BYTES);
  }

  /** Changes a value as {@link #write} did. */
  public static void apply(Input in, long value, int oldLength, int length) {
    in.at = apply(in.data, in.at, value, oldLength, length);
  }

  /** As the other {@code apply}, from a position. Returns the one after the patch. */
  public static int apply(byte[] data, int mask, long value, int oldLength, int length) {
    int padded = NativeWords.padded(length);
    int at = mask + padded / Long.BYTES;
    int lastStretch = Math.min(oldLength, length) - STRETCH;
    for (int offset = 0; offset != padded; ) {
      long masks = NativeWords.read(data, mask + offset / Long.BYTES);
      if (masks == 0 && offset <= lastStretch) {
        offset += STRETCH;
        continue;
      }
      for (int end = Math.min(padded, offset + STRETCH); offset != end; offset += Long.BYTES) {
        long changed = masks & 0xff;
        long difference = Bytewise.expand(NativeWords.read(data, at), bytesOf(changed));
        Native.putLong(value + offset, difference ^ oldWord(value, oldLength, offset));
        at += Long.bitCount(changed);
        masks >>>= Byte.SIZE;
      }
    }
    return at;
  }

  /** Writes the patch of a value of one or two words, and returns the position after it. */
  public static int writeShort(byte[] data, int at, int length, long first, long second) {
    long firstChanged = nonZeroBytes(first);
    long secondChanged = nonZeroBytes(second);
    data[at] = (byte) Bytewise.highBitsOf(firstChanged << 7);
    data[at + 1] = (byte) Bytewise.highBitsOf(secondChanged << 7);
    at += 1 - (int) NativeWords.ifTwo(length);
    NativeWords.write(data, at, Bytewise.compress(first, firstChanged * 0xff));
    at += Long.bitCount(firstChanged);
    NativeWords.write(data, at, Bytewise.compress(second, secondChanged * 0xff));
    return at + Long.bitCount(secondChanged);
  }

  /**
   * As {@link #apply}, for a value that keeps its one to four words. The array must have nine bytes
   * for each, which is not checked.
   */
  public static long applyWords(byte[] data, long mask, long value, int words) {
    long at = applyWord(data, mask, mask + words, value);
    if (words > 1) {
      at = applyWord(data, mask + 1, at, value + 8);
      if (words > 2) {
        at = applyWord(data, mask + 2, at, value + 16);
        if (words > 3) {
          at = applyWord(data, mask + 3, at, value + 24);
        }
      }
    }
    return at;
  }

  private static long applyWord(byte[] data, long mask, long at, long word) {
    long changed = Native.getUnsignedByte(data, mask);
    Native.putLong(
        word, Native.getLong(word) ^ Bytewise.expand(Native.getLong(data, at), bytesOf(changed)));
    return at + Long.bitCount(changed);
  }

  public static void skip(Input in, int length) {
    int masks = NativeWords.padded(length) / Long.BYTES;
    int end = in.at + masks;
    for (int at = in.at; masks > 0; masks -= Long.BYTES, at += Long.BYTES) {
      end += Long.bitCount(NativeWords.read(in.data, at, masks));
    }
    in.at = end;
  }

  private static long oldWord(long value, int oldLength, int offset) {
    return Native.getLong(value + offset) & ((offset - oldLength) >> (Integer.SIZE - 1));
  }

  /** Returns the lowest bit of each byte that is not zero. */
  private static long nonZeroBytes(long word) {
    return ((((word & ~HIGH_BITS) + ~HIGH_BITS) | word) & HIGH_BITS) >>> 7;
  }
}
