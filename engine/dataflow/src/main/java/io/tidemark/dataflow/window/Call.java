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

  /** Returns frames that have all the rows on which a result depends. */
  Frames frames();

  /** Returns how many of a partition's first rows it reads for ever. */
  default long keptHead() {
    return 0;
  }

  /** As {@link Frames#firstOpen}. */
  default long firstOpen(long settled, Sweeper.Watermark watermark) {
    return frames().firstOpen(settled, watermark);
  }

  /** As {@link Frames#spanMicros}. */
  default long spanMicros(long position) {
    return frames().spanMicros(position);
  }

  /** Returns the first other row that it may read for the rows from a position on. */
  default long firstRead(long open, Sweeper.Watermark watermark) {
    return frames().leastBound(open, watermark);
  }
}
