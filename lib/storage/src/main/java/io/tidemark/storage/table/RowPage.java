package io.tidemark.storage.table;

import io.tidemark.storage.format.NativeWords;
import io.tidemark.storage.memory.Native;
import io.tidemark.storage.memory.Prefetch;
import io.tidemark.types.BytesVector;
import java.util.Arrays;

/** The addresses of rows that follow each other in a scan. */
public final class RowPage {
  /** Enough to overlap cache misses, and few enough to keep a writer waiting only microseconds. */
  public static final int MAX_ROWS = 256;

  /** Whoever copies a page's rows needs about this much heap, and one row more. */
  public static final int MAX_BYTES = 256 << 10;

  private long[] rows = new long[8];

  /** All zero for an ordered table. */
  private int[] hashes = new int[8];

  private int size;
  private int limit;
  private boolean last = true;

  public int size() {
    return size;
  }

  public long row(int index) {
    return rows[index];
  }

  /** Returns the rows for a loop, which reads only the first {@link #size}. */
  public long[] rows() {
    return rows;
  }

  /** Tells whether the scan ends with this page. */
  public boolean isLast() {
    return last;
  }

  /** Compares rows of two pages of one table, in scan order. */
  public int compare(int index, RowPage other, int otherIndex) {
    int order = Integer.compare(hashes[index], other.hashes[otherIndex]);
    return order != 0 ? order : Row.compareKeys(rows[index], other.rows[otherIndex]);
  }

  /** Empties the page, and sets how many rows it takes. */
  public void reset(int limit) {
    this.limit = limit;
    size = 0;
    last = true;
  }

  /** Adds a row, or returns false if the page is full. */
  public boolean add(long row) {
    if (size == limit) {
      last = false;
      return false;
    }
    if (size == rows.length) {
      resize(Math.min(limit, size * 8));
    }
    hashes[size] = 0;
    rows[size++] = row;
    return true;
  }

  /** Takes the entries from a slot on. Half the slots are empty, so it does not branch on that. */
  void fill(HashIndex index, int slot, RowHeap heap) {
    if (rows.length < limit) {
      resize(limit);
    }
    long[] rows = this.rows;
    long first = index.addressOf(0);
    int count = 0;
    while (count < limit && slot < index.capacity) {
      for (int end = slot + Math.min(limit - count, index.capacity - slot); slot < end; slot++) {
        long entry = Native.getLong(first + (long) slot * Long.BYTES);
        rows[count] = entry;
        count += (int) (~entry >>> (Long.SIZE - 1));
      }
    }
    int[] hashes = this.hashes;
    long[] blocks = heap.blocks();
    for (int i = 0; i < count; i++) {
      hashes[i] = (int) HashIndex.hashOf(rows[i]);
      rows[i] = RowHeap.address(blocks, rows[i]);
    }
    size = count;
    last = slot == index.capacity;
  }

  private void resize(int capacity) {
    rows = Arrays.copyOf(rows, capacity);
    hashes = Arrays.copyOf(hashes, capacity);
  }

  void prefetch(int bytes) {
    Prefetch.each(rows, 0, size, bytes);
  }

  /** Puts another version of a row in its place, or {@link Row#NONE} until {@link #closeGaps}. */
  public void set(int index, long row) {
    rows[index] = row;
  }

  /** Ends the page with the row that takes it to {@link #MAX_BYTES}. */
  public void limitBytes() {
    if (size <= MAX_BYTES / Row.MAX_BYTES_IN_HEADER && Row.haveLengthsInHeaders(rows, size)) {
      return;
    }
    long bytes = 0;
    for (int i = 0; i < size - 1; i++) {
      bytes += Row.keyLength(rows[i]) + (long) Row.valueLength(rows[i]);
      if (bytes >= MAX_BYTES) {
        size = i + 1;
        last = false;
      }
    }
  }

  /** Removes the places without a row. The page can then no longer be compared. */
  public void closeGaps() {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      rows[kept] = rows[i];
      kept += rows[i] == Row.NONE ? 0 : 1;
    }
    size = kept;
  }

  /** Appends the keys and values of the rows that are not tombstones. */
  public void copyTo(BytesVector keys, BytesVector values) {
    keys.reserve(keys.size + size);
    values.reserve(values.size + size);
    for (int i = copyShort(0, keys, values); i < size; i = copyShort(i + 1, keys, values)) {
      long row = rows[i];
      if (!Row.isDeleted(row)) {
        Row.addKey(row, keys);
        Row.addValue(row, values);
      }
    }
  }

  /** Appends rows up to the first that is not short, and returns its index. */
  private int copyShort(int from, BytesVector keys, BytesVector values) {
    int end = copyKeys(from, keys);
    copyValues(from, end, values);
    return end;
  }

  /** Keys and values have a loop each, since one loop for both would run out of registers. */
  private int copyKeys(int from, BytesVector keys) {
    keys.reserveBytes((size - from) * Row.MAX_SHORT_KEY + NativeWords.LOAD_SLACK_BYTES);
    long[] rows = this.rows;
    byte[] data = keys.data;
    int[] starts = keys.starts;
    int[] lengths = keys.lengths;
    int at = keys.used;
    int shift = keys.size - from;
    int i = from;
    for (int end = size; i < end; i++) {
      long header = Row.header(rows[i]);
      int length = Row.keyLengthIn(header);
      if (!Row.isShort(length, Row.valueLengthIn(header))) {
        break;
      }
      NativeWords.loadShort(rows[i] + Row.HEADER_BYTES, length, data, at);
      starts[shift + i] = at;
      lengths[shift + i] = length;
      at += length;
    }
    keys.used = at;
    keys.size = shift + i;
    return i;
  }

  private void copyValues(int from, int end, BytesVector values) {
    values.reserveBytes((end - from) * Row.MAX_SHORT_VALUE + NativeWords.LOAD_SLACK_BYTES);
    long[] rows = this.rows;
    byte[] data = values.data;
    int[] starts = values.starts;
    int[] lengths = values.lengths;
    int at = values.used;
    int shift = values.size - from;
    for (int i = from; i < end; i++) {
      long header = Row.header(rows[i]);
      int length = Row.valueLengthIn(header);
      NativeWords.loadShort(Row.shortValue(rows[i], Row.keyLengthIn(header)), length, data, at);
      starts[shift + i] = at;
      lengths[shift + i] = length;
      at += length;
    }
    values.used = at;
    values.size = shift + end;
  }
}
