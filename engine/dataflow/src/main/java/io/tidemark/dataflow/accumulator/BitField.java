package io.tidemark.dataflow.accumulator;

import static io.tidemark.storage.ValueEditor.MAX_WORDS;

import io.tidemark.dataflow.bytes.Words;

/**
 * Some bits of a packed state, whose place and width depend on how many words the state has.
 *
 * <p>A state in the store is given by its cell. One in an array is given by a <i>spot</i>, which is
 * eight times its position plus its words. So the lowest three bits of both count the words.
 */
final class BitField {
  /** A field of this many bits lies within eight bytes wherever it starts. */
  static final int MAX_BITS = Long.SIZE - Byte.SIZE + 1;

  final int leastBits;
  final int mostBits;

  /** Its share of the bits that a state has beyond the least of all fields. */
  final int weight;

  // Each has a byte for each number of words, which spares the loops a load.
  private long offsets;
  private long shifts;
  private long widths;

  BitField(int leastBits, int mostBits, int weight) {
    this.leastBits = leastBits;
    this.mostBits = mostBits;
    this.weight = weight;
  }

  static BitField exactly(int bits) {
    return new BitField(bits, bits, 0);
  }

  static BitField atLeast(int bits) {
    return new BitField(bits, MAX_BITS, bits);
  }

  /** Returns whether it is a string of whole bytes, which its owner divides, and not a number. */
  boolean isBytes() {
    return mostBits > MAX_BITS;
  }

  void place(int words, int firstBit, int bits) {
    int offset = loadOffset(words, firstBit / Byte.SIZE);
    offsets |= (long) offset << (Byte.SIZE * words);
    shifts |= (firstBit - (long) Byte.SIZE * offset) << (Byte.SIZE * words);
    widths |= (long) bits << (Byte.SIZE * words);
  }

  /** Returns where to load eight bytes that have this one and do not reach past the state. */
  static int loadOffset(long cell, int offset) {
    return Math.min(offset, (wordsOf(cell) - 1) * Long.BYTES);
  }

  static int wordsOf(long cell) {
    return (int) cell & MAX_WORDS;
  }

  static long addressOf(long cell) {
    return cell & ~MAX_WORDS;
  }

  static long spot(int position, int words) {
    return (long) position << 3 | words;
  }

  static int positionOf(long spot) {
    return (int) (spot >>> 3);
  }

  int firstByte(long cell) {
    return byteFor(offsets, cell) + (byteFor(shifts, cell) >>> 3);
  }

  int bits(long cell) {
    return byteFor(widths, cell);
  }

  /** Returns the fewest words with which it has so many bits, or more than a state can have. */
  int wordsFor(int bits, int leastWords) {
    int words = leastWords;
    while (words <= MAX_WORDS && bits(words) < bits) {
      words++;
    }
    return words;
  }

  long address(long cell) {
    return addressOf(cell) + byteFor(offsets, cell);
  }

  /** Returns what turns a cell of so many words into the field's {@link #address}. */
  long offsetFromCell(int words) {
    return address(words) - words;
  }

  /** Returns the number of its lowest bit in the eight bytes at its address. */
  int shift(int words) {
    return byteFor(shifts, words);
  }

  /** Returns the eight bytes that have the field. */
  long load(byte[] data, long spot) {
    return Words.loadWithin(data, positionOf(spot) + byteFor(offsets, spot));
  }

  long unsigned(long word, long cell) {
    return word >>> distance(shifts, cell) & ~(-1L << distance(widths, cell));
  }

  long signed(long word, long cell) {
    return word >>> distance(shifts, cell) << -distance(widths, cell) >> -distance(widths, cell);
  }

  /** Returns the lowest bits of a number where the field has them, with zeros around. */
  long placed(long number, long cell) {
    return (number & ~(-1L << distance(widths, cell))) << distance(shifts, cell);
  }

  /** Sets a field that is zero. */
  void fill(byte[] data, long spot, long number) {
    Words.store(
        data, positionOf(spot) + byteFor(offsets, spot), load(data, spot) | placed(number, spot));
  }

  private static int byteFor(long bytes, long cell) {
    return distance(bytes, cell) & 0xff;
  }

  /** As {@link #byteFor}, with higher bits that a shift ignores. */
  private static int distance(long bytes, long cell) {
    return (int) (bytes >>> ((int) cell << 3));
  }
}
