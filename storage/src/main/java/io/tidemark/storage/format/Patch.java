package io.tidemark.storage.format;

import io.tidemark.storage.memory.Native;

/**
 * A value, written as its difference from a base: one mask byte for each word of the value, and
 * then the bytes of their XOR that are not zero. An update seldom changes more than a few bytes.
 * Values are off the heap and padded with zeros, and a base that is too short counts as zeros.
 */
public final class Patch {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  private Patch() {}

  public static void write(Output out, long base, int baseLength, long value, int length) {
    int padded = Words.padded(length);
    out.reserve(padded + padded / Long.BYTES);
    byte[] data = out.data;
    int mask = out.size;
    int at = mask + padded / Long.BYTES;
    for (long offset = 0; offset != padded; offset += Long.BYTES) {
      long difference = Native.getLong(value + offset) ^ baseWord(base, baseLength, offset);
      long changed = ((((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS) >>> 7;
      data[mask++] = (byte) Long.compress(changed, LOW_BITS);
      Words.write(data, at, Long.compress(difference, changed * 0xff));
      at += Long.bitCount(changed);
    }
    out.size = at;
  }

  public static void read(Input in, long base, int baseLength, long value, int length) {
    int padded = Words.padded(length);
    byte[] data = in.data;
    int mask = in.at;
    int at = mask + padded / Long.BYTES;
    for (long offset = 0; offset != padded; offset += Long.BYTES) {
      long changed = Long.expand(data[mask++], LOW_BITS);
      long difference = Long.expand(Words.read(data, at), changed * 0xff);
      Native.putLong(value + offset, difference ^ baseWord(base, baseLength, offset));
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

  private static long baseWord(long base, int baseLength, long offset) {
    return offset < baseLength ? Native.getLong(base + offset) : 0;
  }
}
