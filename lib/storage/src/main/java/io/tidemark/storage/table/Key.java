package io.tidemark.storage.table;

import io.tidemark.storage.TableId;
import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.BytesVector;
import java.util.Arrays;

/** A key on the heap, with its hash in one table. One object serves a whole batch of keys. */
public final class Key {
  private static final long STEP = 0xe7037ed1a0b428dbL;
  private static final long FINISH = 0x8ebc6af09c88c6e3L;
  private static final byte[] NOTHING = {};

  private final long seed;
  private byte[] copied = NOTHING;
  byte[] data = NOTHING;
  int offset;
  int length;
  int hash;

  /**
   * Where a search in a {@link KeyIndex} begins. Any number is right, and a good guess is quicker.
   */
  int place;

  Key(long seed) {
    this.seed = seed;
  }

  /** Returns an empty key that is hashed for the table. */
  public static Key of(TableId table) {
    return new Key(seedOf(table));
  }

  /**
   * Returns a table's own seed. With a shared one, a table that is filled from a scan of another
   * would get its keys in hash order, and they would pile up in one corner of its index.
   */
  static long seedOf(TableId table) {
    return fold(FINISH ^ ((long) table.relation().value() << Integer.SIZE) ^ table.part(), STEP);
  }

  /** Returns 31 bits. They order scans on every replica, so they must never change. */
  static int hash(long seed, byte[] data, int at, int length) {
    long state = begin(seed, length);
    if (length > 0) {
      state = mix(state, NativeWords.read(data, at, length));
    }
    // Most keys are one word, and even a loop that is not entered costs them time.
    if (length > Long.BYTES) {
      for (int done = Long.BYTES; done < length; done += Long.BYTES) {
        state = mix(state, NativeWords.read(data, at + done, length - done));
      }
    }
    return finish(state);
  }

  static long begin(long seed, int length) {
    return seed + length * FINISH;
  }

  static long mix(long state, long word) {
    return fold(state ^ word, STEP);
  }

  static int finish(long state) {
    return (int) ((state * FINISH) >>> 33);
  }

  public Key set(byte[] data, int offset, int length) {
    return set(data, offset, length, hash(seed, data, offset, length));
  }

  @SuppressWarnings("ReferenceEquality")
  Key set(byte[] data, int offset, int length, int hash) {
    // Storing a reference costs a barrier, and a batch's keys all lie in one array.
    if (this.data != data) {
      this.data = data;
    }
    this.offset = offset;
    this.length = length;
    this.hash = hash;
    return this;
  }

  public Key set(byte[] data) {
    return set(data, 0, data.length);
  }

  public Key set(BytesVector keys, int index) {
    return set(keys.data, keys.starts[index], keys.lengths[index]);
  }

  public int hash() {
    return hash;
  }

  /** Returns a number that sorts as scans do. Keys with the same number go by their bytes. */
  public long scanOrder(boolean ordered) {
    return ordered ? sortWord(0) : hash;
  }

  public int compareBytes(Key other) {
    return Arrays.compareUnsigned(
        data, offset, offset + length, other.data, other.offset, other.offset + other.length);
  }

  public boolean matches(byte[] other, int at, int otherLength) {
    return otherLength == length
        && (length == 0
            || NativeWords.read(other, at, length) == NativeWords.read(data, offset, length))
        && Arrays.equals(data, offset, offset + length, other, at, at + length);
  }

  public int length() {
    return length;
  }

  /** Becomes a copy of a row's key. */
  public Key setFrom(long row) {
    int bytes = Row.keyLength(row);
    if (copied.length < bytes + NativeWords.LOAD_SLACK_BYTES) {
      copied = new byte[bytes + NativeWords.LOAD_SLACK_BYTES];
    }
    NativeWords.load(Row.key(row), bytes, copied, 0);
    return set(copied, 0, bytes);
  }

  /** Compares this key with a row's, as unsigned bytes. */
  int compareTo(long row) {
    int shared = Math.min(length, Row.keyLength(row));
    for (int at = 0; at < shared; at += Long.BYTES) {
      long word = NativeWords.read(data, offset + at, length - at);
      int order = Row.compareWords(word, Native.getLong(Row.key(row) + at));
      if (order != 0) {
        return order;
      }
    }
    return length - Row.keyLength(row);
  }

  int compareTo(byte[] other) {
    return Arrays.compareUnsigned(data, offset, offset + length, other, 0, other.length);
  }

  /** Returns one of the key's words as a number that sorts as the word's bytes do. */
  public long sortWord(int index) {
    int at = index * Long.BYTES;
    long word = at < length ? NativeWords.read(data, offset + at, length - at) : 0;
    return Long.reverseBytes(word) ^ Long.MIN_VALUE;
  }

  /** As {@link #sortWord}, for a row's key. */
  static long sortWordOf(long row, int index) {
    int at = index * Long.BYTES;
    long word = at < Row.keyLength(row) ? Native.getLong(Row.key(row) + at) : 0;
    return Long.reverseBytes(word) ^ Long.MIN_VALUE;
  }

  public byte[] bytes() {
    return Arrays.copyOfRange(data, offset, offset + length);
  }

  private static long fold(long a, long b) {
    return Math.unsignedMultiplyHigh(a, b) ^ (a * b);
  }
}
