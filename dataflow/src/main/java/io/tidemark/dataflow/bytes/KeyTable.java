package io.tidemark.dataflow.bytes;

import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Hashing;
import java.util.Arrays;

/**
 * Numbers distinct byte strings from 0, in the order in which they first appear.
 *
 * <p>Each key has a print of two words. A short key's print is the key itself with its length, so
 * finding it touches no bytes. A long key's is its hash.
 */
public final class KeyTable {
  private static final int MIN_SLOTS = 16;
  private static final int MAX_SLOTS_PER_KEY = 32;
  private static final int MAX_SHORT_BYTES = 2 * Long.BYTES - 1;
  private static final int LENGTH_SHIFT = Long.SIZE - Byte.SIZE;
  private static final long LONG_KEY = -1;
  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private final BytesVector keys = new BytesVector();

  /** A key's number plus one, or 0 if the slot is free. */
  private int[] slots = new int[MIN_SLOTS];

  private int mask = MIN_SLOTS - 1;

  /** Two words for each key. */
  private long[] prints = {};

  private long[] batchPrints = {};

  /** Returns the keys by number. */
  public BytesVector keys() {
    return keys;
  }

  public int size() {
    return keys.size;
  }

  /** Forgets all keys. */
  public void clear() {
    Arrays.fill(slots, 0, mask + 1, 0);
    // The next keys are likely to be as many, and growing again would move each of them.
    if (keys.size < mask / MAX_SLOTS_PER_KEY) {
      mask = (mask >> 2) | (MIN_SLOTS - 1);
    }
    keys.clear();
  }

  /** Writes each key's number to {@code numbers}, and adds the keys that are new. */
  public void intern(BytesVector batch, int[] numbers) {
    makeRoom(batch.size);
    if (takeShortPrints(batch)) {
      internShort(batch, numbers);
      return;
    }
    for (int row = 0; row < batch.size; row++) {
      numbers[row] = intern(batch.data, batch.starts[row], batch.lengths[row]);
    }
  }

  /** Returns the key's number, which is the old {@link #size} if the key is new. */
  public int intern(byte[] data, int start, int length) {
    makeRoom(1);
    boolean isShort = length <= MAX_SHORT_BYTES;
    long low = isShort ? Words.prefix(data, start, length) : Hashing.hash(data, start, length);
    long high = isShort ? highWord(data, start, length) : LONG_KEY;
    int slot = hash(low, high) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int number = slots[slot] - 1;
      if (prints[2 * number] == low
          && prints[2 * number + 1] == high
          && (isShort || holds(number, data, start, length))) {
        return number;
      }
    }
    prints[2 * keys.size] = low;
    prints[2 * keys.size + 1] = high;
    store(data, start, length);
    slots[slot] = keys.size;
    return keys.size - 1;
  }

  /** Gives each key the next number without looking for it. No look-up may follow until cleared. */
  public void append(BytesVector batch, int[] numbers) {
    for (int row = 0; row < batch.size; row++) {
      numbers[row] = keys.size;
      store(batch.data, batch.starts[row], batch.lengths[row]);
    }
  }

  /** Returns whether all keys are short, and so have their prints. */
  private boolean takeShortPrints(BytesVector batch) {
    batchPrints = Scratch.atLeast(batchPrints, 2 * batch.size);
    for (int row = 0; row < batch.size; row++) {
      int length = batch.lengths[row];
      if (length > MAX_SHORT_BYTES) {
        return false;
      }
      batchPrints[2 * row] = Words.prefix(batch.data, batch.starts[row], length);
      batchPrints[2 * row + 1] = highWord(batch.data, batch.starts[row], length);
    }
    return true;
  }

  /**
   * Whether a key is new is as hard to predict as a coin, so this does not branch on it. Each print
   * is first written as if it were new, and then compared with its slot's, or, if the slot is free,
   * with itself.
   */
  private void internShort(BytesVector batch, int[] numbers) {
    int size = keys.size;
    for (int row = 0; row < batch.size; row++) {
      long low = batchPrints[2 * row];
      long high = batchPrints[2 * row + 1];
      prints[2 * size] = low;
      prints[2 * size + 1] = high;
      int slot = hash(low, high) & mask;
      int number = numberIn(slot, size);
      while (((prints[2 * number] ^ low) | (prints[2 * number + 1] ^ high)) != 0) {
        slot = (slot + 1) & mask;
        number = numberIn(slot, size);
      }
      size += (slots[slot] - 1) >>> (Integer.SIZE - 1);
      slots[slot] = number + 1;
      numbers[row] = number;
    }
    storeShort(size);
  }

  private int numberIn(int slot, int ifFree) {
    int found = slots[slot] - 1;
    return found + ((found >> (Integer.SIZE - 1)) & (ifFree + 1));
  }

  /** Stores the keys that so far have only their prints. */
  private void storeShort(int size) {
    keys.reserve(size);
    keys.reserveBytes(Words.SLACK * (size - keys.size));
    int at = keys.used;
    for (int number = keys.size; number < size; number++) {
      long high = prints[2 * number + 1];
      Words.store(keys.data, at, prints[2 * number]);
      Words.store(keys.data, at + Long.BYTES, high);
      keys.starts[number] = at;
      keys.lengths[number] = (int) (high >>> LENGTH_SHIFT);
      at += (int) (high >>> LENGTH_SHIFT);
    }
    keys.used = at;
    keys.size = size;
  }

  private void store(byte[] data, int start, int length) {
    keys.reserveBytes(length + Words.SLACK);
    Words.copy(data, start, keys.data, keys.used, length);
    keys.addWritten(length);
  }

  private boolean holds(int number, byte[] data, int start, int length) {
    return keys.lengths[number] == length
        && Words.equal(keys.data, keys.starts[number], data, start, length);
  }

  private static long highWord(byte[] data, int start, int length) {
    long rest =
        length > Long.BYTES ? Words.prefix(data, start + Long.BYTES, length - Long.BYTES) : 0;
    return rest | ((long) length << LENGTH_SHIFT);
  }

  private static int hash(long low, long high) {
    long both = low ^ Long.rotateLeft(high * MIXER, Integer.SIZE);
    long folded = Math.unsignedMultiplyHigh(both, MIXER) ^ (both * MIXER);
    return (int) ((folded * MIXER) >>> Integer.SIZE);
  }

  /** Keeps the table at most a quarter full, so that most probes end at once. */
  private void makeRoom(int moreKeys) {
    int most = keys.size + moreKeys;
    prints = Scratch.atLeast(prints, 2 * most);
    if (most <= (mask + 1) / 4) {
      return;
    }
    Arrays.fill(slots, 0, mask + 1, 0);
    mask = 8 * Integer.highestOneBit(most - 1) - 1;
    slots = Scratch.atLeast(slots, mask + 1);
    for (int number = 0; number < keys.size; number++) {
      int slot = hash(prints[2 * number], prints[2 * number + 1]) & mask;
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = number + 1;
    }
  }
}
