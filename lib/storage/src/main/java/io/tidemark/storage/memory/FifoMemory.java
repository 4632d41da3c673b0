package io.tidemark.storage.memory;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Memory that is taken at one end and freed from the other. A record never moves, and its position
 * is higher than that of any before it: a block's number and an offset in that block.
 */
public final class FifoMemory {
  private static final int OFFSET_BITS = 16;
  private static final int MAX_BLOCK_BYTES = 1 << OFFSET_BITS;

  private final Memory memory;
  private long[] addresses = new long[2];
  private long[] sizes = new long[2];

  /** Full-sized blocks of the last trim. A steady load takes them again before the next. */
  private final Deque<Long> spares = new ArrayDeque<>(0);

  private int blocks;
  private long firstBlock;
  private long end;
  private long lastBlockEnd;
  private long lastBlockShift;

  private long heldBytes;

  /** Starts at a position that is a multiple of 64 KiB. */
  public FifoMemory(Memory memory, long start) {
    this.memory = memory;
    this.firstBlock = start >>> OFFSET_BITS;
    this.end = start;
    this.lastBlockEnd = start;
  }

  /** Returns the position of a new record of this many contiguous bytes. */
  public long append(int bytes) {
    if (bytes > room()) {
      addBlock(bytes);
      // A record that is larger than the span of a block's positions has the block to itself.
      bytes = Math.min(bytes, room());
    }
    long position = end;
    end = position + bytes;
    return position;
  }

  /** Returns how many more bytes fit in the last block. */
  public int room() {
    return (int) (lastBlockEnd - end);
  }

  /** As {@link #address}, for the record that was appended last. */
  public long addressOfLast(long position) {
    return position + lastBlockShift;
  }

  public long address(long position) {
    return addresses[(int) ((position >>> OFFSET_BITS) - firstBlock)]
        + (position & (MAX_BLOCK_BYTES - 1));
  }

  /** Does the same, unchecked, for a position that counts from the first of the {@link #blocks}. */
  public static long addressOfKnown(long[] blocks, long position) {
    return Native.get(blocks, position >>> OFFSET_BITS) + (position & (MAX_BLOCK_BYTES - 1));
  }

  /** Fetches where so many more bytes will go, as far as the last block has room. */
  public void prefetchRoom(int bytes) {
    Prefetch.range(addressOfLast(end), Math.min(room(), bytes));
  }

  /** Returns the addresses of the blocks, for a loop during which it does not change. */
  public long[] blocks() {
    return addresses;
  }

  /** Returns a position after all records so far, and not after any later one. */
  public long end() {
    return end;
  }

  public long heldBytes() {
    return heldBytes;
  }

  /** Frees the blocks that hold only records before the position. */
  public void trim(long position) {
    int count = position == end ? blocks : (int) ((position >>> OFFSET_BITS) - firstBlock);
    if (count <= 0) {
      return;
    }
    while (!spares.isEmpty()) {
      release(spares.pop(), MAX_BLOCK_BYTES);
    }
    for (int i = 0; i < count; i++) {
      if (sizes[i] == MAX_BLOCK_BYTES && count < blocks) {
        spares.push(addresses[i]);
      } else {
        release(addresses[i], sizes[i]);
      }
    }
    blocks -= count;
    firstBlock += count;
    if (blocks == 0) {
      lastBlockEnd = end;
    }
    System.arraycopy(addresses, count, addresses, 0, blocks);
    System.arraycopy(sizes, count, sizes, 0, blocks);
  }

  public void free() {
    trim(end);
  }

  private void release(long address, long bytes) {
    memory.free(address, bytes);
    heldBytes -= bytes;
  }

  private void addBlock(int bytes) {
    if (blocks == addresses.length) {
      addresses = Arrays.copyOf(addresses, blocks * 2);
      sizes = Arrays.copyOf(sizes, blocks * 2);
    }
    long size = Memory.blockBytes(Math.max(bytes, Math.min(heldBytes / 4, MAX_BLOCK_BYTES)));
    if (size == MAX_BLOCK_BYTES && !spares.isEmpty()) {
      addresses[blocks] = spares.pop();
    } else {
      addresses[blocks] = memory.allocate(size);
      heldBytes += size;
    }
    sizes[blocks] = size;
    end = (firstBlock + blocks++) << OFFSET_BITS;
    lastBlockEnd = end + Math.min(size, MAX_BLOCK_BYTES);
    lastBlockShift = address(end) - end;
  }
}
