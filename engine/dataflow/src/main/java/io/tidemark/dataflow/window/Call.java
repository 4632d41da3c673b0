package io.tidemark.dataflow.window;

import io.tidemark.types.Vector;

/** One window function over the open partition of a {@link RowTree}. */
interface Call {
  /** Appends a row's result. */
  void append(long position, Vector out);

  /**
   * Marks as stale the other rows whose results would differ without one row, and few besides. The
   * tree has that row: it has just come, or is about to go.
   */
  void invalidate(long position);
}
