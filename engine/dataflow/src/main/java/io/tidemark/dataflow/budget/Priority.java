package io.tidemark.dataflow.budget;

/** The kinds of work that can wait. As an epoch's deadline nears, the last gives way first. */
public enum Priority {
  /** New writes, and the rows that are queued for an operator. They go on until the deadline. */
  INPUT(1),
  /** Output far larger than its input. Each view's bursts get one slice of time in each stage. */
  BURST(1),
  /** Backfills, and the rest of a large write. They get the first half of the epoch. */
  BACKGROUND(2),
  /** The input of a paced view. It may never end, so it must leave the other views fresh. */
  PACED(2),
  /** The same for a view whose option says that it may wait longest, and for sweeps of state. */
  PACED_LAST(4);

  private final int parts;

  Priority(int parts) {
    this.parts = parts;
  }

  boolean isPaced() {
    return this == PACED || this == PACED_LAST;
  }

  /** Returns how far into an epoch such work goes on. */
  long nanosOf(long deadlineNanos) {
    return deadlineNanos / parts;
  }
}
