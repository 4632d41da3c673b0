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

  private int[] rowSlots = {};
  private int[] newRows = {};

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
      findFirstPrints(batch.size, numbers);
      storeShort(batch.size, numbers);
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

  /** If all keys are short, returns true and puts their prints after those of the known keys. */
  private boolean takeShortPrints(BytesVector batch) {
    long[] prints = this.prints;
    byte[] data = batch.data;
    int[] starts = batch.starts;
    int[] lengths = batch.lengths;
    int size = batch.size;
    int longest = 0;
    for (int row = 0; row < size; row++) {
      longest = Math.max(longest, lengths[row]);
    }
    int at = 2 * keys.size;
    if (longest <= Long.BYTES) {
      for (int row = 0; row < size; row++, at += 2) {
        prints[at] = Words.prefix(data, starts[row], lengths[row]);
        prints[at + 1] = (long) lengths[row] << LENGTH_SHIFT;
      }
    } else if (longest <= MAX_SHORT_BYTES) {
      for (int row = 0; row < size; row++, at += 2) {
        prints[at] = Words.prefix(data, starts[row], lengths[row]);
        prints[at + 1] = highWord(data, starts[row], lengths[row]);
      }
    }
    return longest <= MAX_SHORT_BYTES;
  }

  /**
   * Gives each row the number of the first print that equals its own. Whether a key is new is as
   * hard to predict as a coin, so this does not branch on it: a row whose slot is free compares its
   * print with itself. No row waits for the one before.
   */
  private void findFirstPrints(int rows, int[] numbers) {
    rowSlots = Scratch.atLeast(rowSlots, rows);
    int[] rowSlots = this.rowSlots;
    int[] slots = this.slots;
    long[] prints = this.prints;
    int mask = this.mask;
    for (int row = 0, own = keys.size; row < rows; row++, own++) {
      rowSlots[row] = hash(prints[2 * own], prints[2 * own + 1]) & mask;
    }
    for (int row = 0, own = keys.size; row < rows; row++, own++) {
      long low = prints[2 * own];
      long high = prints[2 * own + 1];
      int slot = rowSlots[row];
      int number = numberOr(slots[slot], own);
      if (((prints[2 * number] ^ low) | (prints[2 * number + 1] ^ high)) != 0) {
        slot = probeOn(slot, low, high);
        number = numberOr(slots[slot], own);
        rowSlots[row] = slot;
      }
      slots[slot] = number + 1;
      numbers[row] = number;
    }
  }

  /** Returns the next slot that is free or has this print. */
  private int probeOn(int slot, long low, long high) {
    int number;
    do {
      slot = (slot + 1) & mask;
      number = slots[slot] - 1;
    } while (number >= 0 && (prints[2 * number] != low || prints[2 * number + 1] != high));
    return slot;
  }

  private static int numberOr(int slotValue, int ifFree) {
    int found = slotValue - 1;
    return found + ((found >> (Integer.SIZE - 1)) & (ifFree + 1));
  }

  /** Closes the gaps between the new keys' numbers, and stores those keys. */
  private void storeShort(int rows, int[] numbers) {
    int first = keys.size;
    newRows = Scratch.atLeast(newRows, rows);
    int[] newRows = this.newRows;
    int count = 0;
    for (int row = 0; row < rows; row++) {
      newRows[count] = row;
      count += (first + row - 1 - numbers[row]) >>> (Integer.SIZE - 1);
    }
    if (count == 0) {
      return;
    }
    keys.reserve(first + count);
    keys.reserveBytes(Words.SLACK * count);
    int[] rowSlots = this.rowSlots;
    int[] slots = this.slots;
    long[] prints = this.prints;
    byte[] data = keys.data;
    int[] starts = keys.starts;
    int[] lengths = keys.lengths;
    int at = keys.used;
    for (int i = 0; i < count; i++) {
      int row = newRows[i];
      int number = first + i;
      long low = prints[2 * (first + row)];
      long high = prints[2 * (first + row) + 1];
      prints[2 * number] = low;
      prints[2 * number + 1] = high;
      slots[rowSlots[row]] = number + 1;
      Words.store(data, at, low);
      Words.store(data, at + Long.BYTES, high);
      starts[number] = at;
      lengths[number] = (int) (high >>> LENGTH_SHIFT);
      at += (int) (high >>> LENGTH_SHIFT);
    }
    keys.used = at;
    keys.size = first + count;
    for (int row = 0; row < rows; row++) {
      numbers[row] = slots[rowSlots[row]] - 1;
    }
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
    long rest = Words.prefix(data, start + Long.BYTES, Math.max(0, length - Long.BYTES));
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
