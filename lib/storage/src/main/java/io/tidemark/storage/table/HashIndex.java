package io.tidemark.storage.table;

import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;

/**
 * Linear probing with the entries kept sorted by hash, so that a miss stops early and a walk over
 * the slots is in an order that all replicas share. An entry is a hash above a row's reference. A
 * home is the first slot of a cache line, so most searches read just that line. There is no
 * wrapping: spare slots follow the last home, and the very last slot stays empty.
 */
final class HashIndex {
  static final long EMPTY = -1;
  private static final int SLOTS_PER_LINE = Memory.CACHE_LINE_BYTES / Long.BYTES;

  private static final int MIN_CAPACITY = Memory.MIN_BLOCK_BYTES / Long.BYTES;

  /** A longer run of taken slots means that the keys crowd a part of the range of hashes. */
  private static final int MAX_CLUSTER = 512;

  /** Growing does not part keys whose hashes are equal, so crowding makes it go only this far. */
  private static final int MAX_SLOTS_PER_ENTRY = 64;

  /** From this size on, growing takes long enough to delay an epoch if all shards do it at once. */
  private static final int LARGE_CAPACITY = 1 << 14;

  /** A large index grows up to an eighth of its entries early. */
  private static final int EARLY_SHARE = 8;

  final int capacity;
  private final Memory memory;
  private final long address;
  private final long homes;
  private final long mostEntries;
  private int size;

  private HashIndex(Memory memory, long capacity, long mostEntries) {
    this.mostEntries = mostEntries;
    this.memory = memory;
    this.capacity = Math.toIntExact(capacity);
    this.homes = homes(capacity);
    this.address = memory.allocate(bytes());
    Native.fill(address, bytes(), (byte) EMPTY);
  }

  static HashIndex withRoomFor(Memory memory, long entries) {
    long capacity = capacityFor(entries);
    return new HashIndex(memory, capacity, mostEntries(capacity));
  }

  static long entry(int hash, int reference) {
    return (long) hash << Integer.SIZE | Integer.toUnsignedLong(reference);
  }

  /** Returns an entry's hash, or for an empty slot a number above all hashes. */
  static long hashOf(long entry) {
    return entry >>> Integer.SIZE;
  }

  int size() {
    return size;
  }

  long bytes() {
    return (long) capacity * Long.BYTES;
  }

  int home(long hash) {
    return (int) ((hash * homes) >>> 31) & -SLOTS_PER_LINE;
  }

  long addressOf(int slot) {
    return address + (long) slot * Long.BYTES;
  }

  long addressOfHome(long hash) {
    return address + ((hash * homes) >>> 31 & -SLOTS_PER_LINE) * Long.BYTES;
  }

  long get(int slot) {
    return Native.getLong(addressOf(slot));
  }

  void set(int slot, long entry) {
    Native.putLong(addressOf(slot), entry);
  }

  /** Returns the first slot that could hold the hash. */
  int seek(int hash) {
    return (int) ((seekFrom(addressOf(home(hash)), hash) - address) >>> 3);
  }

  /** Returns the address of a line, or of the next one if the hash lies beyond it. */
  static long lineFrom(long line, int hash) {
    return line
        + Memory.CACHE_LINE_BYTES * isBelow(line + Memory.CACHE_LINE_BYTES - Long.BYTES, hash);
  }

  /**
   * As {@link #seek}, from the address of the hash's home or {@linkplain #lineFrom line} to that of
   * the slot.
   */
  static long seekFrom(long line, int hash) {
    // Empty slots are the last of their line, and halving it has no jump to mispredict.
    long slot = line + 32 * isBelow(line + 24, hash);
    slot += 16 * isBelow(slot + 8, hash);
    slot += 8 * isBelow(slot, hash);
    while (hashOf(Native.getLong(slot)) < hash) {
      slot += Long.BYTES;
    }
    return slot;
  }

  boolean hasRoomFor(int more) {
    return (long) size + more <= mostEntries;
  }

  /** Inserts before the slot, or returns false if the index must grow first. */
  boolean insert(int slot, long entry) {
    int free = slot;
    while (get(free) != EMPTY) {
      free++;
    }
    boolean crowded =
        free - home(hashOf(entry)) > MAX_CLUSTER && capacity / MAX_SLOTS_PER_ENTRY < size;
    if (free == capacity - 1 || crowded || !hasRoomFor(1)) {
      return false;
    }
    for (; free != slot; free--) {
      set(free, get(free - 1));
    }
    set(slot, entry);
    size++;
    return true;
  }

  void remove(int slot) {
    for (long next = get(slot + 1);
        next != EMPTY && home(hashOf(next)) <= slot;
        next = get(slot + 1)) {
      set(slot++, next);
    }
    set(slot, EMPTY);
    size--;
  }

  /** Returns a larger copy. */
  HashIndex grown(int more) {
    for (long slots = Math.max(2L * capacity, capacityFor((long) size + more)); ; slots *= 2) {
      long most = Math.max((long) size + more, mostEntries(slots) - earliness(slots));
      HashIndex larger = new HashIndex(memory, slots, most);
      if (copyTo(larger)) {
        return larger;
      }
      larger.free();
    }
  }

  void free() {
    memory.free(address, bytes());
  }

  private static long isBelow(long slot, int hash) {
    return (Integer.toUnsignedLong(Native.getInt(slot + Integer.BYTES)) - hash) >>> (Long.SIZE - 1);
  }

  private boolean copyTo(HashIndex larger) {
    // Whether a slot is empty is hard to predict. An empty one is copied too, to the next free
    // slot.
    long free = larger.address;
    long last = larger.addressOf(larger.capacity - 1);
    for (long slot = address, end = addressOf(capacity); slot != end; slot += Long.BYTES) {
      long entry = Native.getLong(slot);
      long ifTaken = ~entry >> (Long.SIZE - 1);
      long ahead = larger.addressOfHome(hashOf(entry) & ifTaken) - free;
      free += ahead & ~(ahead >> (Long.SIZE - 1));
      Native.putLong(free, entry);
      free += Long.BYTES & ifTaken;
      if (free > last) {
        return false;
      }
    }
    larger.size = size;
    return true;
  }

  private static long capacityFor(long entries) {
    long capacity = MIN_CAPACITY;
    while (entries > mostEntries(capacity)) {
      capacity *= 2;
    }
    return capacity;
  }

  /** Shards fill at the same pace, so each takes a different number from one of its hashes. */
  private long earliness(long slots) {
    if (slots < LARGE_CAPACITY || size == 0) {
      return 0;
    }
    int slot = 0;
    while (get(slot) == EMPTY) {
      slot++;
    }
    return hashOf(get(slot)) % (mostEntries(slots) / EARLY_SHARE);
  }

  private static long mostEntries(long capacity) {
    return homes(capacity) * 3 / 4;
  }

  private static long homes(long capacity) {
    return capacity - capacity / 32 - 3;
  }
}
