package io.tidemark.storage.memory;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A store's buddy allocator. Blocks are powers of two and are not cleared. A cache line's worth of
 * bytes after any block may be read, which lets callers prefetch without knowing a row's length.
 * All memory is freed once this object is unreachable. Safe from any thread.
 *
 * <p>A block's place is its offset in all slabs laid end to end, oldest first. The lowest place
 * that fits is used, so that young slabs fall empty, and so that nothing depends on real addresses.
 */
@SuppressWarnings("NonAtomicVolatileUpdate") // The counts change only under the monitor.
public final class Memory {
  public static final int CACHE_LINE_BYTES = 64;
  public static final int MIN_BLOCK_BYTES = 256;

  private static final long MIN_SLAB_BYTES = 128 << 10;
  private static final long MAX_SLAB_BYTES = 32 << 20;
  private static final int SLABS_PER_BUDGET = 64;

  private final long maxSlabBytes;

  private final NavigableMap<Long, Slab> byAddress = new TreeMap<>();
  private final NavigableMap<Long, Slab> byPlace = new TreeMap<>();

  /** The places of free blocks, by size. No set is empty. */
  private final NavigableMap<Long, NavigableSet<Long>> freeBlocks = new TreeMap<>();

  /** The last slab to fall empty. It stays so that a steady load does not map it over and over. */
  private @Nullable Slab spare;

  private long nextPlace;
  private volatile long reservedBytes;
  private volatile long usedBytes;

  /** The budget is not enforced here. It only keeps slabs small beside it. */
  public Memory(long budgetBytes) {
    maxSlabBytes =
        Math.clamp(
            Long.highestOneBit(budgetBytes / SLABS_PER_BUDGET), MIN_SLAB_BYTES, MAX_SLAB_BYTES);
  }

  /** Returns the size of the smallest block that holds this many bytes. */
  public static long blockBytes(long bytes) {
    return Math.max(MIN_BLOCK_BYTES, Long.highestOneBit(bytes - 1) << 1);
  }

  /** Returns the address of a block, whose size must come from {@link #blockBytes}. */
  public synchronized long allocate(long bytes) {
    if (freeBlocks.ceilingKey(bytes) == null) {
      addSlab(
          Math.max(
              bytes,
              Math.clamp(Long.highestOneBit(reservedBytes / 2), MIN_SLAB_BYTES, maxSlabBytes)));
    }
    var lowest =
        Collections.min(
            freeBlocks.tailMap(bytes).entrySet(),
            Comparator.comparingLong(size -> size.getValue().first()));
    long place = lowest.getValue().first();
    long size = lowest.getKey();
    takeFree(place, size);
    for (long half = size / 2; half >= bytes; half /= 2) {
      addFree(place + half, half);
    }
    usedBytes += bytes;
    Slab slab = requireNonNull(byPlace.floorEntry(place)).getValue();
    return slab.address + place - slab.place;
  }

  public synchronized void free(long address, long bytes) {
    usedBytes -= bytes;
    Slab slab = requireNonNull(byAddress.floorEntry(address)).getValue();
    long offset = address - slab.address;
    while (bytes < slab.bytes && takeFree(slab.place + (offset ^ bytes), bytes)) {
      offset &= ~bytes;
      bytes *= 2;
    }
    addFree(slab.place + offset, bytes);
    if (bytes == slab.bytes && !slab.equals(spare)) {
      releaseSpare();
      spare = slab;
    }
    if (spare != null && spare.bytes > usedBytes) {
      releaseSpare();
    }
  }

  /** Returns how much has been taken from the operating system. */
  public long reservedBytes() {
    return reservedBytes;
  }

  public long usedBytes() {
    return usedBytes;
  }

  private void addSlab(long bytes) {
    Slab slab = new Slab(nextPlace, bytes);
    byAddress.put(slab.address, slab);
    byPlace.put(slab.place, slab);
    nextPlace += bytes;
    reservedBytes += bytes;
    addFree(slab.place, bytes);
  }

  private void releaseSpare() {
    if (spare != null && takeFree(spare.place, spare.bytes)) {
      byAddress.remove(spare.address);
      byPlace.remove(spare.place);
      reservedBytes -= spare.bytes;
      spare.free();
    }
    spare = null;
  }

  private void addFree(long place, long bytes) {
    freeBlocks.computeIfAbsent(bytes, _ -> new TreeSet<>()).add(place);
  }

  private boolean takeFree(long place, long bytes) {
    NavigableSet<Long> places = freeBlocks.get(bytes);
    if (places == null || !places.remove(place)) {
      return false;
    }
    if (places.isEmpty()) {
      freeBlocks.remove(bytes);
    }
    return true;
  }
}
