package io.tidemark.dataflow.accumulator;

import com.google.common.math.IntMath;
import io.tidemark.storage.format.Varint;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * A hash table from longs to counts. Its entries are numbered from 0, and stay when their count is
 * 0.
 */
final class LongCounts {
  private static final int ENTRY_BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;
  private static final long MIXER = 0x9e3779b97f4a7c15L;

  private final LongConsumer meter;
  private long[] keys = {};
  private long[] counts = keys;

  /** An entry's number plus one, or 0 if the slot is free. */
  private int[] slots = {};

  private int size;

  /** The meter hears of the memory that it is about to take. */
  LongCounts(LongConsumer meter) {
    this.meter = meter;
  }

  int size() {
    return size;
  }

  long key(int entry) {
    return keys[entry];
  }

  long count(int entry) {
    return counts[entry];
  }

  /** Returns the keys whose count is not 0. */
  long[] presentKeys() {
    long[] present = new long[size];
    int found = 0;
    for (int entry = 0; entry < size; entry++) {
      if (counts[entry] != 0) {
        present[found++] = keys[entry];
      }
    }
    return found == size ? present : Arrays.copyOf(present, found);
  }

  /** Adds to a key's count, and returns the sum. */
  long add(long key, long count) {
    reserve(size + 1);
    int slot = slotOf(key);
    if (slots[slot] == 0) {
      keys[size] = key;
      slots[slot] = ++size;
    }
    int entry = slots[slot] - 1;
    counts[entry] = Math.addExact(counts[entry], count);
    return counts[entry];
  }

  void reserve(int entries) {
    if (entries <= keys.length) {
      return;
    }
    int room = IntMath.ceilingPowerOfTwo(entries);
    meter.accept((long) ENTRY_BYTES * (room - keys.length));
    keys = Arrays.copyOf(keys, room);
    counts = Arrays.copyOf(counts, room);
    slots = new int[2 * room];
    for (int entry = 0; entry < size; entry++) {
      slots[slotOf(keys[entry])] = entry + 1;
    }
  }

  private int slotOf(long key) {
    int mask = slots.length - 1;
    int slot = (int) ((key * MIXER) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  /** Adds what {@link #write} wrote, and returns how many entries that had. */
  int merge(StateReader in, int cursor) {
    int entries = (int) in.unsigned(cursor);
    reserve(entries);
    for (int i = 0; i < entries; i++) {
      add(in.signed(cursor), in.signed(cursor));
    }
    return entries;
  }

  void measure(StateWriter out, int group) {
    out.needBytes(group, Math.multiplyExact(size, 2 * Varint.MAX_BYTES));
  }

  void write(StateWriter out, int group) {
    out.unsigned(group, presentKeys().length);
    for (int entry = 0; entry < size; entry++) {
      if (counts[entry] != 0) {
        out.signed(group, keys[entry]);
        out.signed(group, counts[entry]);
      }
    }
  }
}
