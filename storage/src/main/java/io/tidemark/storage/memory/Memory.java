package io.tidemark.storage.memory;

import static java.util.Objects.requireNonNull;

import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A store's buddy allocator. Blocks are powers of two and are not cleared. A cache line's worth of
 * bytes after any block may be read, which lets callers prefetch without knowing a row's length.
 * All memory is freed once this object is unreachable. Safe from any thread.
 */
public final class Memory {
  public static final int CACHE_LINE_BYTES = 64;
  public static final int MIN_BLOCK_BYTES = 256;

  private static final long MIN_SLAB_BYTES = 128 << 10;
  private static final long MAX_SLAB_BYTES = 32 << 20;

  private final NavigableMap<Long, Slab> slabs = new TreeMap<>();

  /** The addresses of free blocks, by size. No set is empty. */
  private final NavigableMap<Long, NavigableSet<Long>> freeBlocks = new TreeMap<>();

  private long reservedBytes;
  private long usedBytes;

  /** Returns the size of the smallest block that holds this many bytes. */
  public static long blockBytes(long bytes) {
    return Math.max(MIN_BLOCK_BYTES, Long.highestOneBit(bytes - 1) << 1);
  }

  /** Returns the address of a block, whose size must come from {@link #blockBytes}. */
  public synchronized long allocate(long bytes) {
    if (freeBlocks.ceilingKey(bytes) == null) {
      Slab slab = new Slab(Math.max(bytes, nextSlabBytes()));
      slabs.put(slab.address, slab);
      reservedBytes += slab.bytes;
      addFree(slab.address, slab.bytes);
    }
    var smallest = requireNonNull(freeBlocks.ceilingEntry(bytes));
    long address = smallest.getValue().first();
    takeFree(address, smallest.getKey());
    for (long half = smallest.getKey() / 2; half >= bytes; half /= 2) {
      addFree(address + half, half);
    }
    usedBytes += bytes;
    return address;
  }

  public synchronized void free(long address, long bytes) {
    usedBytes -= bytes;
    Slab slab = requireNonNull(slabs.floorEntry(address)).getValue();
    long offset = address - slab.address;
    while (bytes < slab.bytes && takeFree(slab.address + (offset ^ bytes), bytes)) {
      offset &= ~bytes;
      bytes *= 2;
    }
    // Some slack stays, so that a steady load does not take and return one slab over and over.
    if (bytes == slab.bytes && reservedBytes - usedBytes - bytes >= Math.min(bytes, usedBytes)) {
      slabs.remove(slab.address);
      reservedBytes -= bytes;
      slab.free();
    } else {
      addFree(slab.address + offset, bytes);
    }
  }

  /** Returns how much has been taken from the operating system. */
  public synchronized long reservedBytes() {
    return reservedBytes;
  }

  public synchronized long usedBytes() {
    return usedBytes;
  }

  private long nextSlabBytes() {
    return Math.clamp(Long.highestOneBit(reservedBytes / 2), MIN_SLAB_BYTES, MAX_SLAB_BYTES);
  }

  private void addFree(long address, long bytes) {
    freeBlocks.computeIfAbsent(bytes, _ -> new TreeSet<>()).add(address);
  }

  private boolean takeFree(long address, long bytes) {
    NavigableSet<Long> addresses = freeBlocks.get(bytes);
    if (addresses == null || !addresses.remove(address)) {
      return false;
    }
    if (addresses.isEmpty()) {
      freeBlocks.remove(bytes);
    }
    return true;
  }
}
