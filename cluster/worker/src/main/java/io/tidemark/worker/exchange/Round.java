package io.tidemark.worker.exchange;

/** One pass of a stage's rows and barriers from all its senders to all its receivers. */
enum Round {
  /** It takes the fewest messages. */
  FIRST,

  /** It follows only if some sender has had more rows than its share of the first. */
  OVERFLOW
}
