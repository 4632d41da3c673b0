package io.tidemark.router;

/** How much room ingest leaves for queries. */
public enum Pressure {
  /** The tables are fresh, so queries may have whatever CPU is free. */
  NONE,
  /** A source is being read and yet trails, so queries must keep to their budgets. */
  BEHIND,
  /** It trails, and this gateway's point reads go to a worker whose budget for them is used up. */
  STRAINED
}
