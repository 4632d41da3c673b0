package io.tidemark.dataflow.budget;

/** The kinds of work that can wait. As an epoch's deadline nears, the last gives way first. */
public enum Priority {
  /** New writes, and the rows that are queued for an operator. They go on until the deadline. */
  INPUT,
  /** Output far larger than its input. Each view's bursts get one slice of time in each stage. */
  BURST,
  /** Backfills, and the rest of a large write. They get the first half of the epoch. */
  BACKGROUND
}
