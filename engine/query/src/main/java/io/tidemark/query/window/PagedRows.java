package io.tidemark.query.window;

import io.tidemark.types.Batch;

/** Sorted rows, which are read by their positions, a page at a time. */
public interface PagedRows {
  /**
   * Rows that follow each other, from a position on. They stay valid while other pages are read.
   */
  record Page(Batch rows, int start) {}

  /** Returns the page that has a position. */
  Page pageAt(int position);
}
