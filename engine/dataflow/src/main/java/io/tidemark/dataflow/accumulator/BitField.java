package io.tidemark.dataflow.accumulator;

import static io.tidemark.storage.ValueEditor.MAX_WORDS;
import static java.util.Objects.requireNonNull;

import io.tidemark.dataflow.bytes.Words;
import io.tidemark.storage.memory.Native;
import java.util.Arrays;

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

  // The columns of the table.
  private static final int OFFSET = 0;
  private static final int SHIFT = MAX_WORDS + 1;
  private static final int SPARE_BITS = 2 * SHIFT;
  private static final int MOST = 3 * SHIFT;
  private static final int SIGN_BIT = 4 * SHIFT;

  /**
   * Where it lies with each number of words. A loop looks that up for each row, which costs less
   * than to guess a hot row's length wrongly.
   */
  private final long[] table = new long[5 * SHIFT];

  BitField(int leastBits, int mostBits, int weight) {
    this.leastBits = leastBits;
    this.mostBits = mostBits;
    this.weight = weight;
    Arrays.fill(table, SPARE_BITS, MOST, Long.SIZE);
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
    table[OFFSET + words] = (long) offset - words;
    table[SHIFT + words] = firstBit - (long) Byte.SIZE * offset;
    table[SPARE_BITS + words] = (long) Long.SIZE - bits;
    table[MOST + words] = ~(-1L << bits);
    table[SIGN_BIT + words] = Long.highestOneBit(placed(-1, words));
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
    return offset(cell) + (shift(table, cell) >>> 3);
  }

  int bits(long cell) {
    return Long.SIZE - spareBits(table, cell);
  }

  /** Returns the fewest words with which it has so many bits, or more than a state can have. */
  int wordsFor(int bits, int leastWords) {
    int words = leastWords;
    while (words <= MAX_WORDS && bits(words) < bits) {
      words++;
    }
    return words;
  }

  /** Returns what the static methods need, for a loop to keep in a register. */
  long[] table() {
    return requireNonNull(table);
  }

  /** Returns the address of the eight bytes that have the field. */
  static long address(long[] table, long cell) {
    return cell + lookUp(table, OFFSET, cell);
  }

  /** Returns the number of its lowest bit in those bytes. */
  static int shift(long[] table, long cell) {
    return (int) lookUp(table, SHIFT, cell);
  }

  /** Returns how many bits it lacks of a word. */
  static int spareBits(long[] table, long cell) {
    return (int) lookUp(table, SPARE_BITS, cell);
  }

  /** Returns its greatest unsigned number. */
  static long most(long[] table, long cell) {
    return lookUp(table, MOST, cell);
  }

  /**
   * Returns its highest bit in those bytes. With that inverted, numbers count up from the least.
   */
  static long signBit(long[] table, long cell) {
    return lookUp(table, SIGN_BIT, cell);
  }

  /** Returns the eight bytes that have the field. */
  long load(byte[] data, long spot) {
    return load(table, data, spot);
  }

  static long load(long[] table, byte[] data, long spot) {
    return Words.loadWithin(data, positionOf(spot) + (int) address(table, wordsOf(spot)));
  }

  long unsigned(long word, long cell) {
    return unsigned(table, word, cell);
  }

  static long unsigned(long[] table, long word, long cell) {
    return word >>> shift(table, cell) & most(table, cell);
  }

  static long signed(long[] table, long word, long cell) {
    int spareBits = spareBits(table, cell);
    return word >>> shift(table, cell) << spareBits >> spareBits;
  }

  /** Returns the field at each of a reader's cursors, as a signed number, in the reader's array. */
  long[] signedAt(StateReader in) {
    long[] table = table();
    long[] numbers = in.roomForNumbers();
    byte[] data = in.data;
    int[] positions = in.positions;
    int[] ends = in.ends;
    for (int i = 0, count = in.count; i < count; i++) {
      int at = positions[i];
      int words = (ends[i] - at) >>> 3;
      numbers[i] = signed(table, Words.loadWithin(data, at + (int) address(table, words)), words);
    }
    return numbers;
  }

  /** Returns the lowest bits of a number where the field has them, with zeros around. */
  long placed(long number, long cell) {
    return (number & most(table, cell)) << shift(table, cell);
  }

  /** Sets a field that is zero. */
  void fill(byte[] data, long spot, long number) {
    Words.store(data, positionOf(spot) + offset(spot), load(data, spot) | placed(number, spot));
  }

  private int offset(long cell) {
    return (int) address(table, wordsOf(cell));
  }

  private static long lookUp(long[] table, int column, long cell) {
    return Native.get(table, column + (cell & MAX_WORDS));
  }
}
