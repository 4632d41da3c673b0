package io.tidemark.storage.format;

import io.tidemark.storage.memory.Native;

/**
 * A value, written as its difference from the old one: one mask byte for each word of the value,
 * and then the bytes of their XOR that are not zero. An update seldom changes more than a few
 * bytes. Values are off the heap and padded with zeros, and an old one that is too short counts as
 * zeros.
 */
public final class Patch {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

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
    int at = mask + padded / Long.BYTES;
    for (int offset = 0; offset != padded; offset += Long.BYTES) {
      long word = NativeWords.read(source, from + offset, length - offset);
      long difference = word ^ oldWord(value, oldLength, offset);
      Native.putLong(value + offset, word);
      at = writeWord(data, mask++, at, difference);
    }
    return at;
  }

  /** Writes how two values of whole words differ, and returns the position after the patch. */
  public static int writeWords(byte[] data, int mask, long old, long value, int length) {
    int at = mask + (length >>> 3);
    long end = value + length;
    do {
      at = writeWord(data, mask++, at, Native.getLong(old) ^ Native.getLong(value));
      old += Long.BYTES;
      value += Long.BYTES;
    } while (value != end);
    return at;
  }

  private static int writeWord(byte[] data, int mask, int at, long difference) {
    long changed = nonZeroBytes(difference);
    data[mask] = (byte) Long.compress(changed, LOW_BITS);
    NativeWords.write(data, at, Long.compress(difference, changed * 0xff));
    return at + Long.bitCount(changed);
  }

  /** Changes a value as {@link #write} did. */
  public static void apply(Input in, long value, int oldLength, int length) {
    in.at = apply(in.data, in.at, value, oldLength, length);
  }

  /** As the other {@code apply}, from a position. Returns the one after the patch. */
  public static int apply(byte[] data, int mask, long value, int oldLength, int length) {
    int padded = NativeWords.padded(length);
    int at = mask + padded / Long.BYTES;
    for (int offset = 0; offset != padded; offset += Long.BYTES) {
      long changed = Long.expand(data[mask++], LOW_BITS);
      long difference = Long.expand(NativeWords.read(data, at), changed * 0xff);
      Native.putLong(value + offset, difference ^ oldWord(value, oldLength, offset));
      at += Long.bitCount(changed);
    }
    return at;
  }

  /** Writes the patch of a value of one or two words, and returns the position after it. */
  public static int writeShort(byte[] data, int at, int length, long first, long second) {
    long firstChanged = nonZeroBytes(first);
    long secondChanged = nonZeroBytes(second);
    data[at] = (byte) Long.compress(firstChanged, LOW_BITS);
    data[at + 1] = (byte) Long.compress(secondChanged, LOW_BITS);
    at += 1 - (int) NativeWords.ifTwo(length);
    NativeWords.write(data, at, Long.compress(first, firstChanged * 0xff));
    at += Long.bitCount(firstChanged);
    NativeWords.write(data, at, Long.compress(second, secondChanged * 0xff));
    return at + Long.bitCount(secondChanged);
  }

  /** As {@link #apply}, for a value that keeps its number of words, which is at least one. */
  public static int applyWords(byte[] data, int mask, long value, int paddedLength) {
    int at = mask + (paddedLength >>> 3);
    long end = value + paddedLength;
    do {
      long changed = Long.expand(data[mask++], LOW_BITS);
      long difference = Long.expand(NativeWords.read(data, at), changed * 0xff);
      Native.putLong(value, Native.getLong(value) ^ difference);
      at += Long.bitCount(changed);
      value += Long.BYTES;
    } while (value != end);
    return at;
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
