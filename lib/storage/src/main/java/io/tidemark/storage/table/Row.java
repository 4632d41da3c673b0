package io.tidemark.storage.table;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.memory.Prefetch;
import io.tidemark.types.BytesVector;
import java.lang.foreign.Arena;

/**
 * The layout of a row off the heap. Key and value are each padded with zeros to whole words. A
 * length that does not fit the header takes a word of its own.
 *
 * <pre>
 * row:    header: 8 | [key length: 8] | key | [value length: 8] | value
 * header: version: 53 bits | value length plus one: 6 bits | key length: 5 bits
 * </pre>
 *
 * Most rows of aggregates are <i>short</i>: a key of one to three words, and a value of one to
 * four. The hot loops read those by their header alone. A <i>compact</i> row has the least size,
 * which is half a cache line.
 */
public final class Row {
  /** The address that stands for no row. */
  public static final long NONE = 0;

  /** The value length of a tombstone. */
  public static final int DELETED = -1;

  public static final int HEADER_BYTES = Long.BYTES;
  public static final int COMPACT_BYTES = 4 * Long.BYTES;

  public static final int MAX_SHORT_KEY = 3 * Long.BYTES;
  public static final int MAX_SHORT_VALUE = 4 * Long.BYTES;
  public static final int MAX_SHORT_BYTES = HEADER_BYTES + MAX_SHORT_KEY + MAX_SHORT_VALUE;

  /** How much of a row is prefetched where rows are not compact. */
  public static final int USUAL_BYTES = 56;

  private static final int KEY_BITS = 5;
  private static final int VERSION_SHIFT = KEY_BITS + 6;
  private static final int LENGTHS = (1 << VERSION_SHIFT) - 1;
  private static final int LONG_KEY = (1 << KEY_BITS) - 1;
  private static final int LONG_VALUE = (LENGTHS >>> KEY_BITS) - 1;
  private static final int MAX_HEADER_VALUE = LONG_VALUE & -Long.BYTES;

  /** A key and a value whose lengths fit the header take less than this. */
  static final int MAX_BYTES_IN_HEADER = LONG_KEY + MAX_HEADER_VALUE;

  public static final long MAX_VERSION = -1L >>> VERSION_SHIFT;

  /** A cell that never holds a key. */
  static final long VACANT =
      Arena.global().allocate(Memory.CACHE_LINE_BYTES).fill((byte) -1).address();

  private Row() {}

  public static long header(long row) {
    return Native.getLong(row);
  }

  /** Returns the header of a short row. */
  public static long header(long version, int keyLength, int valueLength) {
    return version << VERSION_SHIFT | (valueLength + 1) << KEY_BITS | keyLength;
  }

  public static long versionIn(long header) {
    return header >>> VERSION_SHIFT;
  }

  /** Returns the key's length, or more than a short row's if it has a word of its own. */
  public static int keyLengthIn(long header) {
    return (int) header & LONG_KEY;
  }

  /** Returns the value's length, or more than a short row's if it has a word of its own. */
  public static int valueLengthIn(long header) {
    return (((int) header & LENGTHS) >>> KEY_BITS) - 1;
  }

  /** Tells whether these are the lengths of a short row. */
  public static boolean isShort(int keyLength, int valueLength) {
    return ((keyLength - 1)
            | (MAX_SHORT_KEY - keyLength)
            | (valueLength - 1)
            | (MAX_SHORT_VALUE - valueLength))
        >= 0;
  }

  /** As {@link #bytes(int, int)}, for a short row. */
  public static int shortBytes(int keyLength, int valueLength) {
    return Math.max(
        COMPACT_BYTES,
        HEADER_BYTES + NativeWords.padded(keyLength) + NativeWords.padded(valueLength));
  }

  /** Returns the address of a short row's value. */
  public static long shortValue(long row, int keyLength) {
    return row + HEADER_BYTES + NativeWords.padded(keyLength);
  }

  /**
   * Returns the address of a compact row's last word, which is its value's second if it has two.
   */
  public static long lastCompactWord(long row) {
    return row + COMPACT_BYTES - Long.BYTES;
  }

  /** Tells whether a cell holds this key, whose length must be that of a short row's. */
  public static boolean hasShortKey(long cell, long header, byte[] data, int at, int length) {
    return keyLengthIn(header) == length
        && Native.getLong(cell + HEADER_BYTES) == NativeWords.read(data, at, length)
        && (length <= Long.BYTES
            || (hasKeyWord(cell, 1, data, at, length)
                && (length <= 2 * Long.BYTES || hasKeyWord(cell, 2, data, at, length))));
  }

  private static boolean hasKeyWord(long cell, int word, byte[] data, int at, int length) {
    int done = word * Long.BYTES;
    return Native.getLong(cell + HEADER_BYTES + done)
        == NativeWords.read(data, at + done, length - done);
  }

  public static long version(long row) {
    return versionIn(header(row));
  }

  public static void setVersion(long row, long version) {
    Native.putLong(row, withVersion(header(row), version));
  }

  public static long withVersion(long header, long version) {
    return version << VERSION_SHIFT | (header & LENGTHS);
  }

  public static int keyLength(long row) {
    int length = keyLengthIn(header(row));
    return length != LONG_KEY ? length : Native.getInt(row + HEADER_BYTES);
  }

  public static int valueLength(long row) {
    int length = valueLengthIn(header(row));
    return length != LONG_VALUE ? length : Native.getInt(afterKey(row));
  }

  /** Sets the length, for which the cell must have room. That may move {@link #value}. */
  public static void setValueLength(long row, int length) {
    int field = length;
    if (length > MAX_HEADER_VALUE) {
      field = LONG_VALUE;
      Native.putLong(afterKey(row), length);
    }
    Native.putLong(row, (header(row) & ~(LENGTHS - LONG_KEY)) | ((field + 1) << KEY_BITS));
  }

  public static boolean isDeleted(long row) {
    return valueLengthIn(header(row)) == DELETED;
  }

  public static long key(long row) {
    return row + (keyLengthIn(header(row)) == LONG_KEY ? HEADER_BYTES + Long.BYTES : HEADER_BYTES);
  }

  public static long value(long row) {
    return afterKey(row) + (valueLengthIn(header(row)) == LONG_VALUE ? Long.BYTES : 0);
  }

  public static int bytes(long row) {
    return bytes(keyLength(row), valueLength(row));
  }

  public static int bytes(int keyLength, int valueLength) {
    return Math.max(
        COMPACT_BYTES,
        HEADER_BYTES
            + NativeWords.padded(keyLength)
            + (keyLength >= LONG_KEY ? Long.BYTES : 0)
            + NativeWords.padded(valueLength)
            + (valueLength > MAX_HEADER_VALUE ? Long.BYTES : 0));
  }

  /** Returns the bytes of key and value alone, or none for a tombstone. */
  public static int dataBytes(long row) {
    return dataBytes(keyLength(row), valueLength(row));
  }

  public static int dataBytes(int keyLength, int valueLength) {
    return valueLength == DELETED ? 0 : keyLength + valueLength;
  }

  /** Overwrites a row that has the same key and enough room. */
  public static void copy(long from, long to) {
    Native.copyWords(from, to, bytes(from));
  }

  public static byte[] keyBytes(long row) {
    int length = keyLength(row);
    byte[] key = new byte[length];
    Native.load(key(row), key, 0, length);
    return key;
  }

  /** The vector must have room for another row, as for {@link #addValue}. */
  public static void addKey(long row, BytesVector keys) {
    add(key(row), keyLength(row), keys);
  }

  public static void addValue(long row, BytesVector values) {
    add(value(row), valueLength(row), values);
  }

  static boolean hasKey(long cell, byte[] data, int at, int length) {
    return keyLength(cell) == length && NativeWords.equal(key(cell), data, at, length);
  }

  /** Fetches each cell's first cache line, and then the next one if its row goes on there. */
  static void prefetch(long[] cells, int from, int to) {
    Prefetch.each(cells, from, to, Long.BYTES);
    long sum = 0;
    for (int i = from; i < to; i++) {
      long header = header(cells[i]);
      int payload =
          NativeWords.padded(keyLengthIn(header)) + NativeWords.padded(valueLengthIn(header));
      sum += Native.getLong(cells[i] + Math.min(payload, USUAL_BYTES));
    }
    Prefetch.consume(sum);
  }

  /**
   * Tells whether no length has a word of its own. Only such a one's field carries if 1 is added.
   */
  static boolean haveLengthsInHeaders(long[] rows, int count) {
    long ones = 1 | 1 << KEY_BITS;
    long carries = 0;
    for (int i = 0; i < count; i++) {
      long header = header(rows[i]);
      carries |= (header + ones) ^ header ^ ones;
    }
    return (carries & (1 << KEY_BITS | 1 << VERSION_SHIFT)) == 0;
  }

  /** Makes a cell hold no key. Only its first two words are taken. */
  static void vacate(long cell) {
    Native.putLong(cell, -1);
    Native.putLong(cell + HEADER_BYTES, -1);
  }

  /** Writes a tombstone of version zero. */
  static void initialize(long row, Key key) {
    Native.putLong(row, Math.min(key.length, LONG_KEY));
    Native.putLong(row + HEADER_BYTES, key.length);
    NativeWords.store(key.data, key.offset, key.length, key(row));
  }

  static int compareKeys(long left, long right) {
    int shared = Math.min(keyLength(left), keyLength(right));
    for (int at = 0; at < shared; at += Long.BYTES) {
      int order = compareWords(Native.getLong(key(left) + at), Native.getLong(key(right) + at));
      if (order != 0) {
        return order;
      }
    }
    return keyLength(left) - keyLength(right);
  }

  static int compareWords(long left, long right) {
    return Long.compareUnsigned(Long.reverseBytes(left), Long.reverseBytes(right));
  }

  private static long afterKey(long row) {
    return key(row) + NativeWords.padded(keyLength(row));
  }

  /** Appends a key or a value, given its address. */
  public static void add(long address, int length, BytesVector vector) {
    set(address, length, vector, vector.size);
    vector.size++;
  }

  /** Makes a key or a value one of a vector's rows. */
  public static void set(long address, int length, BytesVector vector, int row) {
    vector.reserveBytes(length + NativeWords.LOAD_SLACK_BYTES);
    NativeWords.load(address, length, vector.data, vector.used);
    vector.take(row, length);
  }
}
