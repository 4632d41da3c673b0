package io.tidemark.dataflow.window;

/** Finds each row's frame in a {@link RowTree}. Neither end ever lies before an earlier row's. */
sealed interface Frames permits RowFrames, RangeFrames {
  long start(long position);

  /** Returns the position after the frame. In an empty frame it may lie before the start. */
  long end(long position);

  /** Returns the first row whose frame starts after a position, or else the partition's size. */
  long firstStartingAfter(long position);

  /** Does the same for the {@link #end}. */
  long firstEndingAfter(long position);

  /** Marks the rows whose frames depend on a row's limits, besides its being in them. */
  default void invalidateLimits(long position) {}
}
