package io.tidemark.connectors.json;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Tests on eight bytes at once. A test sets the top bit of the first byte that passes it, and of no
 * byte before that one.
 */
final class ByteTests {
  static final long TOP_BITS = 0x8080808080808080L;

  private static final long ONES = 0x0101010101010101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private ByteTests() {}

  /** Returns the eight bytes from a position on, with zeros for those past the array's end. */
  static long at(byte[] bytes, int position) {
    return position <= bytes.length - Long.BYTES
        ? (long) LONGS.get(bytes, position)
        : tail(bytes, position);
  }

  /** As {@link #at}, for eight bytes that lie within the array. */
  static long within(byte[] bytes, int position) {
    return (long) LONGS.get(bytes, position);
  }

  static void put(byte[] bytes, int position, long word) {
    LONGS.set(bytes, position, word);
  }

  /** Returns how many digits a word starts with, or 0 if JSON forbids their leading zero. */
  static int wholeDigits(long word) {
    long others = notDigit(word);
    // One test, since a branch on the first byte alone would be hard to predict.
    return (((word ^ '0') & 0xFF) | (others & 0x8000)) == 0 ? 0 : first(others);
  }

  static boolean startsWithDigit(long word) {
    return (((int) word ^ '0') & 0xFF) < 10;
  }

  /** Returns the index of the first byte that passed a test, or 8. */
  static int first(long passed) {
    return Long.numberOfTrailingZeros(passed) >>> 3;
  }

  /** Finds a quote, a backslash or a control character. */
  static long endsPlainString(long word) {
    return (below(word ^ (ONES * '"'), 1) | below(word ^ (ONES * '\\'), 1) | below(word, ' '))
        & TOP_BITS;
  }

  /** Finds what {@link #endsPlainString} does, or a byte that is not ASCII. */
  static long endsAsciiString(long word) {
    // With its second bit inverted, a quote is the next character after the control characters.
    return (((word ^ (ONES * 2)) - ONES * '!') | ((word ^ (ONES * '\\')) - ONES) | word) & TOP_BITS;
  }

  static long notDigit(long word) {
    long values = word ^ (ONES * '0');
    return (values | (values + ONES * (0x80 - 10))) & TOP_BITS;
  }

  /** Returns the number that the first 1 to 8 bytes spell, which must be digits. */
  static long number(long word, int digits) {
    long values = (word & (ONES * 0x0F)) << (Long.SIZE - Byte.SIZE * digits);
    long pairs = ((values * (10 << 8 | 1)) >>> 8) & 0x00FF00FF00FF00FFL;
    long fours = ((pairs * (100 << 16 | 1)) >>> 16) & 0x0000FFFF0000FFFFL;
    return (fours * (10_000L << 32 | 1)) >>> 32;
  }

  private static long below(long word, int bound) {
    return (word - ONES * bound) & ~word;
  }

  private static long tail(byte[] bytes, int position) {
    long word = 0;
    for (int i = bytes.length - 1; i >= position; i--) {
      word = word << Byte.SIZE | (bytes[i] & 0xFF);
    }
    return word;
  }
}
