package io.tidemark.dataflow.window;

/** Finds each row's frame in a {@link RowTree}. Neither end ever lies before an earlier row's. */
sealed interface Frames permits RowFrames, RangeFrames {
  long start(long position);

  /** Returns the position after the frame. In an empty frame it may lie before the start. */
  long end(long position);

  /**
   * Returns the first row whose frame starts after a position, or else the partition's size. It may
   * pass over final rows.
   */
  long firstStartingAfter(long position);

  /** Does the same for the {@link #end}. */
  long firstEndingAfter(long position);

  /** Marks the rows whose frames depend on a row's limits, besides its being in them. */
  default void invalidateLimits(long position) {}

  boolean startAtFirstRow();

  /**
   * Returns the first row whose frame may still change.
   *
   * @param settled how many rows lie before the watermark
   */
  long firstOpen(long settled, Sweeper.Watermark watermark);

  /**
   * Returns the least end of the frames from a row on, those of future rows included. A start at
   * the partition's first row does not count. The row before is not yet freed.
   */
  long leastBound(long open, Sweeper.Watermark watermark);

  /** Returns how far a row's time lies from the further of its limits, or 0 if it has none. */
  default long spanMicros(long position) {
    return 0;
  }
}
