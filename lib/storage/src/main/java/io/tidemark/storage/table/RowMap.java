package io.tidemark.storage.table;

import static java.util.Objects.requireNonNull;

import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.storage.memory.Memory;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.memory.Prefetch;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Rows by key. It knows nothing of versions or threads. A slot is good until a key is added or
 * removed, and a row's address until that row is moved or removed.
 */
public final class RowMap {
  private static final int MIN_WASTED_BYTES = 4096;

  private static final int COMPACT_ROWS_PER_PAGE = 4 * RowPage.MAX_ROWS;

  final long seed;
  final RowHeap heap;
  HashIndex index;
  final @Nullable KeyIndex order;

  public RowMap(Memory memory, TableId table, int expectedRows) {
    seed = Key.seedOf(table);
    heap = new RowHeap(memory);
    index = HashIndex.withRoomFor(memory, expectedRows);
    order = table.ordered() ? new KeyIndex(memory) : null;
  }

  /** Returns an empty key that is hashed for this table. */
  public Key newKey() {
    return new Key(seed);
  }

  public int size() {
    return index.size();
  }

  /** Returns the memory that it holds. */
  public long bytes() {
    return heap.heldBytes() + index.bytes() + (order == null ? 0 : order.bytes());
  }

  /** Returns up to this many rows, chosen by their hashes. */
  public LongStream sample(int count) {
    RowPage page = new RowPage();
    page.reset(count);
    page.fill(index, 0, heap);
    return IntStream.range(0, page.size()).mapToLong(page::row);
  }

  /** Returns the key's slot, or a negative number to pass to {@link #add}. */
  public int seek(Key key) {
    int slot = index.seek(key.hash);
    for (; HashIndex.hashOf(index.get(slot)) == key.hash; slot++) {
      int comparison = key.compareTo(row(slot));
      if (comparison <= 0) {
        return comparison == 0 ? slot : ~slot;
      }
    }
    return ~slot;
  }

  public long row(int slot) {
    return heap.address((int) index.get(slot));
  }

  /** Adds a tombstone of version zero in a cell of this size, and returns its address. */
  public long add(int miss, Key key, int bytes) {
    return initialize(insert(miss, key, bytes), key);
  }

  /**
   * As {@link #add}, for a short key of a table that has no order. Returns {@link Row#NONE} if the
   * key may be there already.
   */
  public long tryAdd(long probe, int bytes) {
    if (order != null) {
      return Row.NONE;
    }
    int hash = Probe.hash(probe);
    int slot = index.seek(hash);
    if (HashIndex.hashOf(index.get(slot)) == hash) {
      return Row.NONE;
    }
    int reference = heap.allocate(bytes);
    long row = heap.address(reference);
    Native.copyQuad(probe + Probe.WORDS - Row.HEADER_BYTES, row);
    Native.putLong(row, Probe.keyLength(probe));
    if (!index.insert(slot, HashIndex.entry(hash, reference))) {
      enter(~slot, newKey().setFrom(row), reference);
    }
    return row;
  }

  /** Enters a new cell in the hash index, and returns its reference. */
  private int insert(int miss, Key key, int bytes) {
    int reference = heap.allocate(bytes);
    enter(miss, key, reference);
    return reference;
  }

  private void enter(int miss, Key key, int reference) {
    while (!index.insert(~miss, HashIndex.entry(key.hash, reference))) {
      replaceIndex(index.grown(1));
      miss = seek(key);
    }
  }

  /** As {@link #add}, in place of a row. That row's cell is freed. */
  public long move(int slot, Key key, int bytes) {
    int old = (int) index.get(slot);
    long row = shadow(slot, key, bytes);
    heap.release(old);
    return row;
  }

  /** As {@link #add}, in place of a row. That row stays readable at its address. */
  public long shadow(int slot, Key key, int bytes) {
    int reference = heap.allocate(bytes);
    index.set(slot, HashIndex.entry(key.hash, reference));
    return initialize(reference, key);
  }

  public void remove(int slot, Key key) {
    if (order != null) {
      order.remove(key);
    }
    heap.release((int) index.get(slot));
    index.remove(slot);
  }

  /** Makes room for more keys. Readers go on while the index is copied, and pause for the swap. */
  public void reserve(int more, Executor excludingReaders) {
    if (!index.hasRoomFor(more)) {
      HashIndex larger = index.grown(more);
      excludingReaders.execute(() -> replaceIndex(larger));
    }
  }

  /** Tells whether so many rows have gone that a replica would take less than half the memory. */
  public boolean isSparse() {
    return heap.heldBytes() > 2 * heap.usedBytes() + MIN_WASTED_BYTES;
  }

  /** Hands over all rows in scan order. Nobody may change the map meanwhile. */
  public void forEach(LongConsumer action) {
    RowPage page = new RowPage();
    ScanPosition cursor = new ScanPosition(KeyRange.ALL, null);
    do {
      collect(cursor, RowPage.MAX_ROWS, page);
      for (int i = 0; i < page.size(); i++) {
        action.accept(page.row(i));
      }
    } while (cursor.advancePast(page));
  }

  /**
   * Replicas some rows of the same table's other map into this one, which is empty. The shard's
   * writer waits meanwhile, so each page's slots are fetched together.
   */
  public void fillFrom(RowMap other, LongPredicate isKept) {
    RowPage page = new RowPage();
    ScanPosition cursor = new ScanPosition(KeyRange.ALL, null);
    Key key = newKey();
    long[] rows = new long[RowPage.MAX_ROWS];
    long[] homes = new long[RowPage.MAX_ROWS];
    do {
      other.collect(cursor, RowPage.MAX_ROWS, page);
      int count = 0;
      for (int i = 0; i < page.size(); i++) {
        if (isKept.test(page.row(i))) {
          rows[count] = page.row(i);
          homes[count++] = index.addressOfHome(key.setFrom(page.row(i)).hash);
        }
      }
      Prefetch.each(homes, 0, count, Long.BYTES);
      for (int i = 0; i < count; i++) {
        long copy = heap.address(insert(seek(key.setFrom(rows[i])), key, Row.bytes(rows[i])));
        Row.copy(rows[i], copy);
        if (order != null) {
          order.append(key, copy);
        }
      }
    } while (cursor.advancePast(page));
  }

  /** Fills the page with the rows that follow the cursor, and prefetches them. */
  public void collect(ScanPosition cursor, int limit, RowPage page) {
    page.reset(limit);
    byte[] after = cursor.after;
    if (order != null) {
      byte[] to = cursor.range.to();
      Key from = newKey().set(after == null ? cursor.range.from() : after);
      order.collect(from, after == null, to == null ? null : newKey().set(to), page);
    } else {
      int found = after == null ? ~0 : seek(newKey().set(after));
      page.fill(index, found < 0 ? ~found : found + 1, heap);
    }
    // A compact row lies in a single cache line.
    page.prefetch(isMostlyCompact() ? Long.BYTES : Row.USUAL_BYTES);
  }

  /** Fills the page with the last rows in a range of an ordered table, the greatest key first. */
  public void collectBackward(KeyRange range, int limit, RowPage page) {
    page.reset(limit);
    byte[] to = range.to();
    requireNonNull(order)
        .collectBackward(newKey().set(range.from()), to == null ? null : newKey().set(to), page);
    page.prefetch(Row.USUAL_BYTES);
  }

  public void free() {
    heap.free();
    index.free();
    if (order != null) {
      order.free();
    }
  }

  /** Returns how many rows a scan should take at once. */
  public int rowsPerPage() {
    return isMostlyCompact() ? COMPACT_ROWS_PER_PAGE : RowPage.MAX_ROWS;
  }

  /** Tells whether under one row in 64 can lie in two cache lines. */
  boolean isNearlyAllCompact() {
    return heap.usedBytes() <= (long) Row.COMPACT_BYTES * size() + size() / Long.BYTES;
  }

  public boolean isMostlyCompact() {
    return heap.usedBytes() <= (Row.COMPACT_BYTES + 2L) * size();
  }

  private long initialize(int reference, Key key) {
    long row = heap.address(reference);
    Row.initialize(row, key);
    if (order != null) {
      order.put(key, row);
    }
    return row;
  }

  private void replaceIndex(HashIndex larger) {
    index.free();
    index = larger;
  }
}
