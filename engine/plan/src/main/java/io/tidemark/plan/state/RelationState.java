package io.tidemark.plan.state;

/**
 * The state of a relation at one epoch. Behaviour goes by this, and never by a message's text. The
 * constants are in order of severity, and commit records store their names.
 */
public enum RelationState {
  /** It has all the changes of its epoch. */
  LIVE,
  /** A view that is being built has loaded only a part of a table. */
  LOADING,
  /** An operator has put off work that was too much for one epoch. */
  BURSTING,
  /** A burst has lasted so long that the view gets no more input. */
  OVERLOADED,

  /** One of its sources is behind another, which is expected to end soon. Reads wait for that. */
  ALIGNING,

  /** One of its sources has been behind another for so long that reads no longer wait. */
  UNALIGNED,

  /** Input that it had no time for is stored. */
  BEHIND,

  /** So much input is stored that all that feeds the view waits. */
  OVER_QUOTA,
  /** A table is in the middle of a large write. */
  LOCKED,

  /** It goes by a time that is ahead of the clocks, which may last for years. */
  AHEAD_OF_TIME,
  /** An upsert source has passed a gap, and its keys have yet to be compared with its topic. */
  UNCOMPARED,

  /** One of its sources has stopped, and another has gone on. */
  SOURCE_STOPPED,
  /** Rows fail in a view's formulas. That ends when they are retracted. */
  FAILING_ROWS,
  /** Releases 0.4.0 and 0.5.0 kept their doubts about older state so. The next epoch drops them. */
  DOUBTED,
  /** Its stored rows cannot be kept right, so it has to be built again. */
  BROKEN,
  /** An operator keeps failing. Its input is stored until the view is resumed. */
  SUSPENDED,
  /** An operator fails even to store its input, so all that feeds the view waits. */
  BLOCKED;

  /** Returns whether the relation has work left, which later epochs will finish. */
  public boolean isBehind() {
    return compareTo(LOADING) >= 0 && compareTo(LOCKED) <= 0;
  }

  /** Returns whether the relation is right for its offsets, but those are too far apart. */
  public boolean isSkewed() {
    return this == ALIGNING || this == UNALIGNED || this == SOURCE_STOPPED;
  }

  /** Returns whether it can end without a new definition, although nothing waits for that. */
  public boolean isRetryable() {
    return this == AHEAD_OF_TIME || this == UNCOMPARED || this == SOURCE_STOPPED;
  }

  /** Returns whether its sources go on without it, so that their staleness is not its own. */
  public boolean trailsItsSources() {
    return this == BEHIND || this == OVER_QUOTA;
  }

  /** Returns whether the plan of each epoch states it anew. The others are counts of changes. */
  public boolean isPlanned() {
    return this == UNALIGNED || this == OVER_QUOTA || this == BLOCKED;
  }

  /** Returns the word that {@code tidemark.relations} shows. */
  public String label() {
    return switch (this) {
      case LIVE -> "live";
      case LOADING, BURSTING, OVERLOADED, ALIGNING, UNALIGNED, BEHIND, OVER_QUOTA, LOCKED ->
          "behind";
      case AHEAD_OF_TIME, UNCOMPARED, SOURCE_STOPPED, FAILING_ROWS, DOUBTED, BROKEN -> "failing";
      case SUSPENDED, BLOCKED -> "suspended";
    };
  }
}
