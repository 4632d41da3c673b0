package io.tidemark.storage.table;

import java.util.Arrays;

/** The addresses of rows that follow each other in a scan. */
public final class Page {
  /** Enough to overlap cache misses, and few enough to keep a writer waiting only microseconds. */
  public static final int MAX_ROWS = 256;

  private long[] rows = new long[8];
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

  /** Tells whether the scan ends with this page. */
  public boolean isLast() {
    return last;
  }

  /** Compares rows of two pages of one table, in scan order. */
  public int compare(int index, Page other, int otherIndex) {
    int order = Integer.compare(hashes[index], other.hashes[otherIndex]);
    return order != 0 ? order : Row.compareKeys(rows[index], other.rows[otherIndex]);
  }

  /** Empties the page, and sets how many rows it takes. */
  public void reset(int limit) {
    this.limit = limit;
    size = 0;
    last = true;
  }

  /** Adds a row, or returns false if the page is full. An ordered table's hashes are all zero. */
  public boolean add(long row, int hash) {
    if (size == limit) {
      last = false;
      return false;
    }
    if (size == rows.length) {
      rows = Arrays.copyOf(rows, Math.min(limit, size * 8));
      hashes = Arrays.copyOf(hashes, rows.length);
    }
    rows[size] = row;
    hashes[size++] = hash;
    return true;
  }

  void prefetch() {
    Prefetch.rows(rows, size);
  }
}
