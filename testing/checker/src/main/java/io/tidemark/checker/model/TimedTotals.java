package io.tidemark.checker.model;

/** The groups of a view over sources with watermarks, as the events come in. */
public interface TimedTotals {
  /** Takes in a log's events before an offset. Returns false if it has passed that. */
  boolean advanceTo(int log, long offset);

  /** Returns the watermark that the plain topic's events so far give, in seconds, or else 0. */
  long watermark();

  /** Returns the groups that an answer with this watermark must have. */
  long[][] groups(long watermark);
}
