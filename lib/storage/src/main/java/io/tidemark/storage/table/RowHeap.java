package io.tidemark.storage.table;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.memory.FifoMemory;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import java.util.Arrays;

/** The memory of one map's rows. A reference is 32 bits, and freed cells are used again by size. */
final class RowHeap {
  private static final int NO_CELL = -1;
  private static final int MAX_REUSED_WORDS = 32;
  private static final long MAX_POSITION = Integer.toUnsignedLong(NO_CELL) * Long.BYTES;

  private static final int ALIGNED_CELLS = 4;

  /** Where a free cell holds the next one's reference. */
  private static final int LINK = 2 * Long.BYTES;

  private final FifoMemory tape;

  /** For each size in words, a list that is linked through its cells. */
  private final int[] freeCells = new int[MAX_REUSED_WORDS + 1];

  private long usedBytes;

  RowHeap(Memory memory) {
    tape = new FifoMemory(memory, 0);
    Arrays.fill(freeCells, NO_CELL);
  }

  long address(int reference) {
    return tape.address(Integer.toUnsignedLong(reference) * Long.BYTES);
  }

  /** Returns what {@link #address(long[], long)} needs, until a cell is allocated. */
  long[] blocks() {
    return requireNonNull(tape.blocks());
  }

  /** Returns the row of an entry of the hash index. */
  static long address(long[] blocks, long entry) {
    return FifoMemory.addressOfKnown(blocks, (entry & 0xffffffffL) * Long.BYTES);
  }

  /**
   * Fetches the room for so many new compact rows, since a store that misses holds up all others.
   */
  void prefetch(int rows) {
    tape.prefetchRoom(rows == 0 ? 0 : (rows + 1) * Row.COMPACT_BYTES);
  }

  int allocate(int bytes) {
    usedBytes += bytes;
    int words = bytes / Long.BYTES;
    if (words <= MAX_REUSED_WORDS && freeCells[words] != NO_CELL) {
      int reference = freeCells[words];
      freeCells[words] = Native.getInt(address(reference) + LINK);
      return reference;
    }
    int misalignment = (int) (tape.end() % Row.COMPACT_BYTES);
    if (bytes != Row.COMPACT_BYTES || misalignment == 0) {
      return append(bytes);
    }
    // A compact row never straddles cache lines. A few cells at once spread what that wastes.
    var _ = tape.append(-misalignment & (Row.COMPACT_BYTES - 1));
    for (int i = 1; i < ALIGNED_CELLS; i++) {
      addFree(append(bytes), words);
    }
    return append(bytes);
  }

  private int append(int bytes) {
    long position = tape.append(bytes);
    if (position >= MAX_POSITION) {
      throw new StorageFailure("a table has more than 32 GiB of rows in one shard", null);
    }
    return (int) (position / Long.BYTES);
  }

  void release(int reference) {
    long row = address(reference);
    int bytes = Row.bytes(row);
    usedBytes -= bytes;
    addFree(reference, bytes / Long.BYTES);
  }

  private void addFree(int reference, int words) {
    long cell = address(reference);
    Row.vacate(cell);
    if (words <= MAX_REUSED_WORDS) {
      Native.putInt(cell + LINK, freeCells[words]);
      freeCells[words] = reference;
    }
  }

  long usedBytes() {
    return usedBytes;
  }

  long heldBytes() {
    return tape.heldBytes();
  }

  void free() {
    tape.free();
  }
}
