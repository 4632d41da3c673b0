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
    int padded = Words.padded(length);
    out.reserve(padded + padded / Long.BYTES);
    byte[] data = out.data;
    int mask = out.size;
    int at = mask + padded / Long.BYTES;
    for (int offset = 0; offset != padded; offset += Long.BYTES) {
      long word = Words.read(source, from + offset, length - offset);
      long difference = word ^ oldWord(value, oldLength, offset);
      long changed = ((((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS) >>> 7;
      Native.putLong(value + offset, word);
      data[mask++] = (byte) Long.compress(changed, LOW_BITS);
      Words.write(data, at, Long.compress(difference, changed * 0xff));
      at += Long.bitCount(changed);
    }
    out.size = at;
  }

  /** Changes a value as {@link #write} did. */
  public static void apply(Input in, long value, int oldLength, int length) {
    int padded = Words.padded(length);
    byte[] data = in.data;
    int mask = in.at;
    int at = mask + padded / Long.BYTES;
    for (int offset = 0; offset != padded; offset += Long.BYTES) {
      long changed = Long.expand(data[mask++], LOW_BITS);
      long difference = Long.expand(Words.read(data, at), changed * 0xff);
      Native.putLong(value + offset, difference ^ oldWord(value, oldLength, offset));
      at += Long.bitCount(changed);
    }
    in.at = at;
  }

  public static void skip(Input in, int length) {
    int masks = Words.padded(length) / Long.BYTES;
    int end = in.at + masks;
    for (int at = in.at; masks > 0; masks -= Long.BYTES, at += Long.BYTES) {
      end += Long.bitCount(Words.read(in.data, at, masks));
    }
    in.at = end;
  }

  private static long oldWord(long value, int oldLength, int offset) {
    return Native.getLong(value + offset) & ((offset - oldLength) >> (Integer.SIZE - 1));
  }
}
