package io.tidemark.storage.runs;

import io.tidemark.storage.format.NativeWords;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Some pages or nodes in the order of their keys. Each slot has the keys from its fence up to the
 * next one's, and the first also has all lower keys. Only the slots of nodes have stamps.
 *
 * <pre>
 * listing: count | slot... | fence...
 * slot:    where its fence ends | id | stamp
 * </pre>
 */
final class Listing {
  static final byte[] NO_FENCE = {};
  static final Listing EMPTY = new Builder(false).build();

  private static final int PAGE_SLOT_BYTES = Integer.BYTES + Long.BYTES;

  final int count;

  /** The fences lie here, and a word of slack follows. */
  final byte[] data;

  private final int start;
  private final int slotBytes;

  Listing(byte[] data, int start, boolean ofNodes) {
    this.data = data;
    this.start = start;
    count = intAt(start);
    slotBytes = PAGE_SLOT_BYTES + (ofNodes ? Long.BYTES : 0);
  }

  private int intAt(int at) {
    return (int) NativeWords.readWithin(data, at);
  }

  private int slotAt(int slot) {
    return start + Integer.BYTES + slot * slotBytes;
  }

  long id(int slot) {
    return NativeWords.readWithin(data, slotAt(slot) + Integer.BYTES);
  }

  long stamp(int slot) {
    return NativeWords.readWithin(data, slotAt(slot) + PAGE_SLOT_BYTES);
  }

  /** Returns where a slot's fence starts, which is where the one before it ends. */
  int fenceAt(int slot) {
    return slotAt(count) + (slot == 0 ? 0 : intAt(slotAt(slot - 1)));
  }

  byte[] fence(int slot) {
    return Arrays.copyOfRange(data, fenceAt(slot), fenceAt(slot + 1));
  }

  int sizeBytes() {
    return fenceAt(count) - start;
  }

  void writeTo(ByteBuffer out) {
    out.put(data, start, sizeBytes());
  }

  boolean contains(long id) {
    for (int slot = 0; slot < count; slot++) {
      if (id(slot) == id) {
        return true;
      }
    }
    return false;
  }

  /** Returns the slot that has a key. */
  int slotOf(byte[] key) {
    return lastSlot(key, 0, key.length, 1);
  }

  int slotOf(byte[] key, int from, int to) {
    return lastSlot(key, from, to, 1);
  }

  /** Returns the slot that has the keys just before one, or for null the last. */
  int slotBefore(byte @Nullable [] key) {
    return key == null ? count - 1 : lastSlot(key, 0, key.length, 0);
  }

  /** Returns the last slot whose fence compares with a key as less than the bound, or the first. */
  private int lastSlot(byte[] key, int from, int to, int bound) {
    int low = 0;
    for (int high = count; high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(data, fenceAt(middle), fenceAt(middle + 1), key, from, to)
          < bound) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Takes slots in their order. */
  static final class Builder {
    private final boolean ofNodes;
    private ByteBuffer slots = writing(new byte[256]);
    private ByteBuffer fences = writing(new byte[128]);
    private int count;

    Builder(boolean ofNodes) {
      this.ofNodes = ofNodes;
    }

    void add(byte[] fence, long id, long stamp) {
      add(fence, 0, fence.length, id, stamp);
    }

    /** Adds a range of another listing's slots. */
    Builder addFrom(Listing other, int from, int to) {
      for (int slot = from; slot < to; slot++) {
        int at = other.fenceAt(slot);
        long stamp = ofNodes ? other.stamp(slot) : 0;
        add(other.data, at, other.fenceAt(slot + 1) - at, other.id(slot), stamp);
      }
      return this;
    }

    private void add(byte[] fence, int at, int length, long id, long stamp) {
      fences = withRoom(fences, length).put(fence, at, length);
      slots = withRoom(slots, PAGE_SLOT_BYTES + Long.BYTES).putInt(fences.position()).putLong(id);
      if (ofNodes) {
        slots.putLong(stamp);
      }
      count++;
    }

    Listing build() {
      byte[] all = new byte[Integer.BYTES + slots.position() + fences.position() + Long.BYTES];
      writing(all).putInt(count).put(slots.flip()).put(fences.flip());
      return new Listing(all, 0, ofNodes);
    }

    private static ByteBuffer withRoom(ByteBuffer bytes, int room) {
      return bytes.remaining() >= room
          ? bytes
          : writing(new byte[4 * bytes.capacity() + room]).put(bytes.flip());
    }
  }

  static ByteBuffer writing(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
