package io.tidemark.storage.table;

import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.memory.Tape;
import java.util.Arrays;

/** The memory of one map's rows. A reference is 32 bits, and freed cells are used again by size. */
final class RowHeap {
  private static final int NO_CELL = -1;
  private static final int MAX_REUSED_WORDS = 32;
  private static final long MAX_POSITION = Integer.toUnsignedLong(NO_CELL) * Long.BYTES;

  private final Tape tape;

  /** For each size in words, a list that is linked through its cells. */
  private final int[] freeCells = new int[MAX_REUSED_WORDS + 1];

  private long usedBytes;

  RowHeap(Memory memory) {
    tape = new Tape(memory, 0);
    Arrays.fill(freeCells, NO_CELL);
  }

  long address(int reference) {
    return tape.address(Integer.toUnsignedLong(reference) * Long.BYTES);
  }

  int allocate(int bytes) {
    usedBytes += bytes;
    int words = bytes / Long.BYTES;
    if (words <= MAX_REUSED_WORDS && freeCells[words] != NO_CELL) {
      int reference = freeCells[words];
      freeCells[words] = Native.getInt(address(reference));
      return reference;
    }
    long position = tape.append(bytes);
    if (position >= MAX_POSITION) {
      throw new StorageFailure("a table has more than 32 GiB of rows in one shard", null);
    }
    return (int) (position / Long.BYTES);
  }

  void release(int reference) {
    long row = address(reference);
    int bytes = Row.bytes(row);
    Row.vacate(row);
    usedBytes -= bytes;
    int words = bytes / Long.BYTES;
    if (words <= MAX_REUSED_WORDS) {
      Native.putInt(row, freeCells[words]);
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
