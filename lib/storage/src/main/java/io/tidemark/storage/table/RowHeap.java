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

  /** A cell up to this size fits its row exactly. Each doubling after it has so many sizes. */
  private static final int EXACT_WORDS = 32;

  private static final int SIZE_BITS = 4;
  private static final int MAX_REUSED_WORDS = 2048;
  private static final long MAX_POSITION = Integer.toUnsignedLong(NO_CELL) * Long.BYTES;

  private static final int ALIGNED_CELLS = 4;

  /** Where a free cell holds the next one's reference. */
  private static final int LINK = 2 * Long.BYTES;

  private final FifoMemory tape;

  /** For each size, a list that is linked through its cells. */
  private int[] freeCells = new int[EXACT_WORDS + 1];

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

  int allocate(int rowBytes) {
    int words = cellWords(rowBytes);
    int bytes = words * Long.BYTES;
    usedBytes += bytes;
    int list = listOf(words);
    if (list < freeCells.length && freeCells[list] != NO_CELL) {
      int reference = freeCells[list];
      freeCells[list] = Native.getInt(address(reference) + LINK);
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
    int words = cellWords(Row.bytes(row));
    usedBytes -= (long) words * Long.BYTES;
    addFree(reference, words);
  }

  private static int cellWords(int rowBytes) {
    int words = rowBytes / Long.BYTES;
    if (words <= EXACT_WORDS || words > MAX_REUSED_WORDS) {
      return words;
    }
    int step = Integer.highestOneBit(words) >> SIZE_BITS;
    return (words + step - 1) & -step;
  }

  /**
   * Returns the list of a size of cells, which for those that are not used again does not exist.
   */
  private static int listOf(int words) {
    if (words <= EXACT_WORDS || words > MAX_REUSED_WORDS) {
      return words;
    }
    int shift = Integer.numberOfTrailingZeros(Integer.highestOneBit(words)) - SIZE_BITS;
    return (shift << SIZE_BITS) + (words >> shift);
  }

  private void addFree(int reference, int words) {
    long cell = address(reference);
    Row.vacate(cell);
    if (words <= MAX_REUSED_WORDS) {
      int list = listOf(words);
      if (list >= freeCells.length) {
        int known = freeCells.length;
        freeCells = Arrays.copyOf(freeCells, list + 1);
        Arrays.fill(freeCells, known, list + 1, NO_CELL);
      }
      Native.putInt(cell + LINK, freeCells[list]);
      freeCells[list] = reference;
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
