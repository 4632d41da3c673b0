package io.tidemark.dataflow.bytes;

import io.tidemark.types.BytesVector;
import io.tidemark.types.codec.Hashing;
import java.util.Arrays;

/** Numbers distinct byte strings from 0, in the order in which they first appear. */
public final class KeyTable {
  private static final int MIN_SLOTS = 16;

  /** A sparse table ends most probes at their first slot, where the branch is predictable. */
  private static final int SLOTS_PER_KEY = 4;

  private final BytesVector keys = new BytesVector();

  /** A key's hash in the high half and its number plus one in the low half, or 0 if free. */
  private long[] slots = new long[MIN_SLOTS];

  private int mask = MIN_SLOTS - 1;

  /** Returns the keys by number. */
  public BytesVector keys() {
    return keys;
  }

  public int size() {
    return keys.size;
  }

  /** Forgets all keys. The part of the table in use shrinks if they were few. */
  public void clear() {
    Arrays.fill(slots, 0, mask + 1, 0);
    if (mask >= MIN_SLOTS && 4L * SLOTS_PER_KEY * keys.size < mask) {
      mask >>= 1;
    }
    keys.clear();
  }

  /** Writes each key's number to {@code numbers}, and adds the keys that are new. */
  public void intern(BytesVector batch, int[] numbers) {
    for (int row = 0; row < batch.size; row++) {
      numbers[row] = intern(batch.data, batch.starts[row], batch.lengths[row]);
    }
  }

  /** Returns the key's number, which is the old {@link #size} if the key is new. */
  public int intern(byte[] data, int start, int length) {
    int hash = (int) Hashing.hash(data, start, length);
    int slot = hash & mask;
    for (long entry = slots[slot]; entry != 0; entry = slots[slot]) {
      int number = (int) entry - 1;
      if ((int) (entry >>> Integer.SIZE) == hash
          && keys.lengths[number] == length
          && Words.equal(keys.data, keys.starts[number], data, start, length)) {
        return number;
      }
      slot = (slot + 1) & mask;
    }
    int number = append(data, start, length);
    slots[slot] = (long) hash << Integer.SIZE | (number + 1);
    if (number > mask / SLOTS_PER_KEY) {
      grow();
    }
    return number;
  }

  /** Gives each key the next number without looking for it, or letting later calls find it. */
  public void append(BytesVector batch, int[] numbers) {
    for (int row = 0; row < batch.size; row++) {
      numbers[row] = append(batch.data, batch.starts[row], batch.lengths[row]);
    }
  }

  private int append(byte[] data, int start, int length) {
    keys.reserveBytes(length + Words.SLACK);
    Words.copy(data, start, keys.data, keys.used, length);
    keys.addWritten(length);
    return keys.size - 1;
  }

  private void grow() {
    long[] old = Arrays.copyOf(slots, mask + 1);
    mask = 2 * mask + 1;
    if (slots.length <= mask) {
      slots = new long[mask + 1];
    } else {
      Arrays.fill(slots, 0, old.length, 0);
    }
    for (long entry : old) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & mask;
        while (slots[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        slots[slot] = entry;
      }
    }
  }
}
