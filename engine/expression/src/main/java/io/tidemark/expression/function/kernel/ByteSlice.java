package io.tidemark.expression.function.kernel;

import io.tidemark.types.BytesVector;
import io.tidemark.types.Utf8;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Some bytes of an array. As text they are valid UTF-8, and positions are those in the array. */
public record ByteSlice(byte[] data, int from, int to) {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int LONG_NEEDLE_BYTES = 256;
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;

  public int length() {
    return to - from;
  }

  public ByteSlice between(int start, int end) {
    return new ByteSlice(data, start, end);
  }

  public int characters() {
    int continuations = 0;
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long word = (long) LONGS.get(data, at);
      continuations += Long.bitCount(word & ~(word << 1) & HIGH_BITS);
    }
    for (; at < to; at++) {
      continuations += continues(at) ? 1 : 0;
    }
    return length() - continuations;
  }

  /** Returns the characters in a range that is counted from 0 and may reach beyond the text. */
  public ByteSlice cut(long first, long end) {
    int start = Utf8.advance(data, from, to, first);
    long count = end - Math.max(first, 0);
    return between(start, count >= to - start ? to : Utf8.advance(data, start, to, count));
  }

  /** Returns the last character of a text that is not empty. */
  public ByteSlice last() {
    int start = to - 1;
    while (continues(start)) {
      start--;
    }
    return between(start, to);
  }

  /** Returns where another slice first occurs from a position on, or -1. */
  public int find(ByteSlice needle, int start) {
    if (needle.length() == 0) {
      return start;
    }
    if (needle.length() > LONG_NEEDLE_BYTES) {
      return findLong(needle, start);
    }
    int at = find(needle.data[needle.from], start);
    while (at < to && !has(needle, at)) {
      at = find(needle.data[needle.from], at + 1);
    }
    return at < to ? at : -1;
  }

  /**
   * Searches as Knuth, Morris and Pratt do, since trying each place could take the product of the
   * lengths.
   */
  private int findLong(ByteSlice needle, int start) {
    int[] borders = new int[needle.length()];
    for (int i = 1; i < borders.length; i++) {
      borders[i] = needle.extend(borders[i - 1], needle.data[needle.from + i], borders);
    }
    for (int at = start, matched = 0; at < to; at++) {
      matched = needle.extend(matched, data[at], borders);
      if (matched == borders.length) {
        return at + 1 - matched;
      }
    }
    return -1;
  }

  /** Returns how many of these bytes match after one more byte of a text. */
  private int extend(int matched, byte next, int[] borders) {
    while (matched > 0 && data[from + matched] != next) {
      matched = borders[matched - 1];
    }
    return data[from + matched] == next ? matched + 1 : 0;
  }

  /** Returns where a byte first occurs from a position on, or the end. */
  public int find(byte wanted, int start) {
    int at = start;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long others = (long) LONGS.get(data, at) ^ (LOW_BITS * (wanted & 0xff));
      long zeros = (others - LOW_BITS) & ~others & HIGH_BITS;
      if (zeros != 0) {
        return at + Long.numberOfTrailingZeros(zeros) / Byte.SIZE;
      }
    }
    while (at < to && data[at] != wanted) {
      at++;
    }
    return at;
  }

  public boolean has(ByteSlice part, int at) {
    return part.length() <= to - at
        && Arrays.equals(data, at, at + part.length(), part.data, part.from, part.to);
  }

  /**
   * Adds the bytes to so many that are being written after a vector's last value. Returns the sum.
   */
  public int appendTo(BytesVector out, int written) {
    return out.append(written, data, from, length());
  }

  private boolean continues(int at) {
    return (data[at] & 0xc0) == 0x80;
  }
}
