package io.tidemark.dataflow.logged;

import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.storage.memory.Native;
import java.util.function.LongUnaryOperator;

/**
 * A hash table from partitions to their {@link RowList}s, with linear probing. A cell has the
 * address of a block or zero, a hash, and a number that {@link Arrivals} uses to group rows.
 */
final class Cells {
  private static final int CELL_BYTES = 16;
  private static final int HASH = 8;
  private static final int GROUP = 12;
  private static final int MIN_CELLS = 16;

  private final LeaderMemory memory;
  private long table;
  private long mask;
  private int size;

  Cells(LeaderMemory memory) {
    this.memory = memory;
    allocate(MIN_CELLS);
  }

  private void allocate(long cells) {
    table = memory.allocate(cells * CELL_BYTES);
    Native.fill(table, cells * CELL_BYTES, (byte) 0);
    mask = cells * CELL_BYTES - 1;
  }

  private long capacity() {
    return (mask + 1) / CELL_BYTES;
  }

  static long block(long cell) {
    return Native.getLong(cell);
  }

  static int group(long cell) {
    return Native.getInt(cell + GROUP);
  }

  static void setGroup(long cell, int group) {
    Native.putInt(cell + GROUP, group);
  }

  long home(int hash) {
    return table + ((Integer.toUnsignedLong(hash) * CELL_BYTES) & mask);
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

  /** Makes room for more partitions, or gives it back. That may move all cells. */
  void reserve(int more) {
    long wanted = (long) size + more;
    if (4 * wanted > 3 * capacity() || 16 * wanted + 1024 < capacity()) {
      resize(Math.max(MIN_CELLS, 2 * Long.highestOneBit(wanted + wanted / 3 + 1)));
    }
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
