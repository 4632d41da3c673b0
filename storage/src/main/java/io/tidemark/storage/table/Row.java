package io.tidemark.storage.table;

import io.tidemark.storage.format.Words;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.BytesVector;
import java.lang.foreign.Arena;

/**
 * The layout of a row off the heap. Key and value are each padded with zeros to whole words.
 *
 * <pre>
 * version: 8 | key length: 4 | value length: 4 | key | value
 * </pre>
 */
public final class Row {
  /** The address that stands for no row. */
  public static final long NONE = 0;

  /** The value length of a tombstone. */
  public static final int DELETED = -1;

  public static final int HEADER_BYTES = 16;

  /** How much of a row is prefetched. */
  public static final int USUAL_BYTES = 56;

  /** A cell that never holds a key. */
  static final long VACANT =
      Arena.global().allocate(Memory.CACHE_LINE_BYTES).fill((byte) -1).address();

  private static final int KEY_LENGTH = 8;
  private static final int VALUE_LENGTH = 12;

  private Row() {}

  public static long version(long row) {
    return Native.getLong(row);
  }

  public static void setVersion(long row, long version) {
    Native.putLong(row, version);
  }

  public static int keyLength(long row) {
    return Native.getInt(row + KEY_LENGTH);
  }

  public static int valueLength(long row) {
    return Native.getInt(row + VALUE_LENGTH);
  }

  public static void setValueLength(long row, int length) {
    Native.putInt(row + VALUE_LENGTH, length);
  }

  public static boolean isDeleted(long row) {
    return valueLength(row) == DELETED;
  }

  public static long key(long row) {
    return row + HEADER_BYTES;
  }

  public static long value(long row) {
    return key(row) + Words.padded(keyLength(row));
  }

  public static int bytes(long row) {
    return bytes(keyLength(row), valueLength(row));
  }

  public static int bytes(int keyLength, int valueLength) {
    return HEADER_BYTES + Words.padded(keyLength) + Words.padded(valueLength);
  }

  /** Returns the bytes of key and value alone, or none for a tombstone. */
  public static int dataBytes(long row) {
    return isDeleted(row) ? 0 : keyLength(row) + valueLength(row);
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
    return keyLength(cell) == length && Words.equal(key(cell), data, at, length);
  }

  /** Makes a cell hold no key. */
  static void vacate(long cell) {
    Native.putInt(cell + KEY_LENGTH, -1);
  }

  /** Writes a tombstone of version zero. */
  static void initialize(long row, Key key) {
    setVersion(row, 0);
    Native.putInt(row + KEY_LENGTH, key.length);
    setValueLength(row, DELETED);
    Words.store(key.data, key.offset, key.length, key(row));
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

  private static void add(long address, int length, BytesVector vector) {
    vector.reserveBytes(length + Words.LOAD_SLACK_BYTES);
    Words.load(address, length, vector.data, vector.used);
    vector.take(vector.size++, length);
  }
}
