package io.tidemark.dataflow.logged;

import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.memory.Native;
import io.tidemark.types.codec.Hashing;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;

/**
 * A hash table from partitions to their {@link RowList}s, with linear probing. Its order is that of
 * the hashes, whatever its size. A cell has the address of a block or zero, a hash, and a number
 * that {@link Arrivals} uses to group rows.
 */
final class Cells {
  static final long HASHES = 1L << Integer.SIZE;

  private static final int CELL_BYTES = 16;
  private static final int HASH = 8;
  private static final int GROUP = 12;
  private static final int MIN_CELLS = 16;

  private final LeaderMemory memory;
  private long table;
  private long mask;
  private int shift;
  private int size;

  Cells(LeaderMemory memory) {
    this.memory = memory;
    allocate(MIN_CELLS);
  }

  private void allocate(long cells) {
    table = memory.allocate(cells * CELL_BYTES);
    Native.fill(table, cells * CELL_BYTES, (byte) 0);
    mask = cells * CELL_BYTES - 1;
    shift = Integer.SIZE - Long.numberOfTrailingZeros(cells);
  }

  private long capacity() {
    return (mask + 1) / CELL_BYTES;
  }

  static long block(long cell) {
    return Native.getLong(cell);
  }

  int size() {
    return size;
  }

  static int hashOf(byte[] data, int keyAt, int keyLength) {
    return (int) Hashing.hash(data, keyAt, keyLength);
  }

  static int hash(long cell) {
    return Native.getInt(cell + HASH);
  }

  /**
   * Hands over the cells that belong in so many places from that of a hash on, but for those with a
   * lower hash. Returns the hash to go on with, which is {@link #HASHES} at the end.
   */
  long visit(long from, int places, LongConsumer visitor) {
    long to = Math.min(HASHES, ((from >>> shift) + places) << shift);
    long own = ((to - 1) >>> shift) - (from >>> shift) + 1;
    long cell = home((int) from);
    for (long seen = 0; seen < capacity() && (seen < own || block(cell) != 0); seen++) {
      long hash = Integer.toUnsignedLong(hash(cell));
      if (block(cell) != 0 && hash >= from && hash < to) {
        visitor.accept(cell);
      }
      cell = after(cell);
    }
    return to;
  }

  static int group(long cell) {
    return Native.getInt(cell + GROUP);
  }

  static void setGroup(long cell, int group) {
    Native.putInt(cell + GROUP, group);
  }

  long home(int hash) {
    return table + (Integer.toUnsignedLong(hash) >>> shift) * CELL_BYTES;
  }

  long after(long cell) {
    return table + ((cell - table + CELL_BYTES) & mask);
  }

  /** Returns the first cell from one on that is empty or has a hash. */
  long seek(long from, int hash) {
    long cell = from;
    while (Native.getInt(cell + HASH) != hash && block(cell) != 0) {
      cell = after(cell);
    }
    return cell;
  }

  private long find(int hash, long block) {
    long cell = home(hash);
    while (block(cell) != block) {
      cell = after(cell);
    }
    return cell;
  }

  /** Fills an empty cell, for which room has been {@linkplain #reserve reserved}. */
  void add(long cell, int hash, long block) {
    Native.putLong(cell, block);
    Native.putInt(cell + HASH, hash);
    size++;
  }

  void replace(int hash, long block, long other) {
    Native.putLong(find(hash, block), other);
  }

  void remove(int hash, long block) {
    long gap = find(hash, block);
    for (long cell = after(gap); block(cell) != 0; cell = after(cell)) {
      if (((cell - home(Native.getInt(cell + HASH))) & mask) >= ((cell - gap) & mask)) {
        Native.copyWords(cell, gap, CELL_BYTES);
        gap = cell;
      }
    }
    Native.putLong(gap, 0);
    size--;
  }

  /** Makes room for more partitions. That may move all cells. */
  void reserve(long more) {
    if (4 * (size + more) > 3 * capacity()) {
      resize(cellsFor(size + more));
    }
  }

  void shrink() {
    if (8 * cellsFor(size) <= capacity()) {
      resize(2 * cellsFor(size));
    }
  }

  private static long cellsFor(long partitions) {
    return Math.max(MIN_CELLS, 2 * Long.highestOneBit(partitions + partitions / 3 + 1));
  }

  private void resize(long cells) {
    long old = table;
    long oldEnd = table + mask + 1;
    allocate(cells);
    for (long cell = old; cell < oldEnd; cell += CELL_BYTES) {
      if (block(cell) != 0) {
        Native.copyWords(cell, find(Native.getInt(cell + HASH), 0), CELL_BYTES);
      }
    }
    memory.free(old);
  }

  void replaceAll(LongUnaryOperator move) {
    for (long cell = table; cell <= table + mask; cell += CELL_BYTES) {
      if (block(cell) != 0) {
        Native.putLong(cell, move.applyAsLong(block(cell)));
      }
    }
  }
}
