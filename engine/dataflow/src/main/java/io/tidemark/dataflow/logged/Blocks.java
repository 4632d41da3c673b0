package io.tidemark.dataflow.logged;

import io.tidemark.dataflow.bytes.Scratch;
import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import java.util.ArrayList;
import java.util.List;

/**
 * Allocates one index's blocks. Small ones are cut from slabs in four sizes to each doubling, and
 * are reused through a list for each size.
 */
final class Blocks {
  private static final int MAX_SMALL_BYTES = 4 << 10;
  private static final int MAX_SLAB_BYTES = 256 << 10;
  private static final int ASIDE_BYTES = 256;
  private static final long MAX_LIST_BYTES = 512 << 20;
  private static final int STACKED_BLOCKS = 256;
  private static final int LEAST_WASTE_BYTES = 16 << 10;

  private final LeaderMemory memory;
  private final long[] firstFree = new long[sizeFor(MAX_SMALL_BYTES) + 1];

  /** By size, the blocks that were freed last. Following a link to each would be a cache miss. */
  private final long[][] stacks = new long[firstFree.length][0];

  private final int[] stacked = new int[firstFree.length];
  private final List<Long> slabs = new ArrayList<>();
  private long aside;
  private long slabBytes;
  private long usedBytes;
  private long next;
  private long end;

  Blocks(LeaderMemory memory) {
    this.memory = memory;
  }

  /** Returns the number of the least size that holds so many bytes. It fits a byte. */
  static int sizeFor(long wantedBytes) {
    long bytes = wantedBytes > MAX_SMALL_BYTES ? Memory.blockBytes(wantedBytes) : wantedBytes;
    if (bytes <= 64) {
      return (int) (bytes + 15) >> 4;
    }
    int bits = Long.SIZE - 1 - Long.numberOfLeadingZeros(bytes - 1);
    return 4 * (bits - 6) + (int) ((bytes - 1) >> (bits - 2)) + 1;
  }

  static int bytesOf(int size) {
    return size <= 4 ? 16 * size : (((size - 5) & 3) + 5) << (((size - 5) >> 2) + 4);
  }

  /** A list is copied as it grows, which holds its lane up and needs room for both blocks. */
  long maxListBytes() {
    return Math.min(MAX_LIST_BYTES, memory.limitBytes() / 6);
  }

  long allocate(int size) {
    int bytes = bytesOf(size);
    if (bytes > MAX_SMALL_BYTES) {
      return memory.allocate(bytes);
    }
    usedBytes += bytes;
    if (stacked[size] > 0) {
      return stacks[size][--stacked[size]];
    }
    long block = firstFree[size];
    if (block != 0) {
      firstFree[size] = Native.getLong(block);
      return block;
    }
    if (end - next < bytes) {
      long slab = Memory.blockBytes(Math.clamp(slabBytes / 4, bytes, MAX_SLAB_BYTES));
      next = memory.allocate(slab);
      end = next + slab;
      slabs.add(next);
      slabBytes += slab;
    }
    next += bytes;
    return next - bytes;
  }

  void free(long block, int size) {
    int bytes = bytesOf(size);
    if (bytes > MAX_SMALL_BYTES) {
      memory.free(block);
      return;
    }
    usedBytes -= bytes;
    if (stacked[size] < STACKED_BLOCKS && slabBytes >= MAX_SLAB_BYTES) {
      stacks[size] = Scratch.atLeast(stacks[size], stacked[size] + 1);
      stacks[size][stacked[size]++] = block;
      return;
    }
    Native.putLong(block, firstFree[size]);
    firstFree[size] = block;
  }

  static boolean canSetAside(int size) {
    return bytesOf(size) <= ASIDE_BYTES;
  }

  /** Returns a copy of a block, which lasts until the next call. A new block would be a miss. */
  long setAside(long block, int size) {
    if (aside == 0) {
      aside = memory.allocate(ASIDE_BYTES);
      slabs.add(aside);
    }
    for (int at = 0; at < bytesOf(size); at += Long.BYTES) {
      Native.putLong(aside + at, Native.getLong(block + at));
    }
    return aside;
  }

  /** Returns whether most of the slabs lie unused, as they do after a spike. */
  boolean isWasteful() {
    return slabBytes > 4 * usedBytes + LEAST_WASTE_BYTES;
  }

  /** Takes over another allocator's block, and returns where that is now. */
  long adopt(long block, int size) {
    if (bytesOf(size) > MAX_SMALL_BYTES) {
      return block;
    }
    long copy = allocate(size);
    Native.copyWords(block, copy, bytesOf(size));
    return copy;
  }

  void freeSlabs() {
    slabs.forEach(memory::free);
  }
}
