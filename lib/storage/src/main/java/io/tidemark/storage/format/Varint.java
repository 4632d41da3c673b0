package io.tidemark.storage.format;

/**
 * Unsigned numbers in one to nine bytes. The first byte's trailing zeros give the length, so that
 * reading and writing take one word each and no branch that depends on the size.
 */
public final class Varint {
  /** The longest encoding, and the room that any write needs. */
  public static final int MAX_BYTES = 9;

  /** The length of what {@link #writeInt} writes. */
  public static final int INT_BYTES = 5;

  private static final int BITS_PER_BYTE = 7;

  private Varint() {}

  /** Writes a number and returns the position after it. Later bytes may be overwritten. */
  public static int write(byte[] data, int at, long value) {
    if (value >>> (BITS_PER_BYTE * Long.BYTES) != 0) {
      data[at] = 0;
      NativeWords.write(data, at + 1, value);
      return at + MAX_BYTES;
    }
    int highestBit = Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1);
    int extraBytes = (highestBit * 37) >>> 8; // Divides by 7.
    NativeWords.write(data, at, (value << 1 | 1) << extraBytes);
    return at + extraBytes + 1;
  }

  /** Writes a number that is not negative in a fixed length, and leaves later bytes alone. */
  public static void writeInt(byte[] data, int at, int value) {
    long later = NativeWords.read(data, at) & (-1L << (Byte.SIZE * INT_BYTES));
    NativeWords.write(data, at, later | ((2L * value + 1) << (INT_BYTES - 1)));
  }

  /** Returns the length of the number that starts here. */
  public static int length(byte[] data, int at) {
    return Integer.numberOfTrailingZeros(data[at] | 0x100) + 1;
  }

  public static long read(byte[] data, int at, int length) {
    if (length == MAX_BYTES) {
      return NativeWords.read(data, at + 1);
    }
    return NativeWords.read(data, at)
        << (Long.SIZE - Byte.SIZE * length)
        >>> (Long.SIZE - BITS_PER_BYTE * length);
  }

  /** Returns the single byte of a number from 0 to 127. */
  public static byte single(int value) {
    return (byte) (value << 1 | 1);
  }

  /** Returns the length of the number that a word starts with. */
  public static int lengthIn(long word) {
    return Integer.numberOfTrailingZeros((int) word | 0x100) + 1;
  }

  /** Reads a number whose first word is at hand, and whose whole length the array has. */
  public static long read(byte[] data, int at, long word, int length) {
    return length == MAX_BYTES
        ? NativeWords.readWithin(data, at + 1)
        : word << -(Byte.SIZE * length) >>> -(BITS_PER_BYTE * length);
  }

  /** Maps numbers near zero, of either sign, to small unsigned ones. */
  public static long zigzag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }

  public static long unzigzag(long code) {
    return (code >>> 1) ^ -(code & 1);
  }
}
