package io.tidemark.worker.sources;

/** How often a lane must look for work that nobody announces. */
public enum Polling {
  NEVER,
  /** Often enough for the rate, since events come evenly and a poll takes all that are due. */
  BY_RATE,
  OFTEN;

  Polling atLeast(Polling other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
