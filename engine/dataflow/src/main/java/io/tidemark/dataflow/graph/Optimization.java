package io.tidemark.dataflow.graph;

import java.util.List;

/**
 * A choice of the compiler that shapes a view's state. A graph records those that it was compiled
 * with, so that a replacement can do without a newer one where that lets it keep the state.
 */
public enum Optimization {
  /** Adds rows up before a join. */
  EAGER_AGGREGATION,
  /** Does so also where the other side's unique key is cast to a wider type. */
  WIDENED_UNIQUE_KEYS,
  /** Keeps the rows that are compared with a changing value in that order, in place of a join. */
  MOVING_BOUNDS,
  /** Joins with many constant rows without storing either side. */
  WIDE_CROSS_JOINS,
  /** Keys a join by periods of time. */
  INTERVAL_JOINS,
  /** Has a join look one side up in the aggregate that made it. */
  SHARED_JOIN_SIDES,
  /** Has a ranking look its losers up in the aggregate that made them. */
  RANKED_GROUPS,
  /** Spreads groups and indexes over bands of shards. */
  BANDS,
  /** Keeps the values of a retractable min or max by hash, and not in order. */
  HASHED_EXTREMES,
  /** Stores rows by the columns that identify them, and not where they arise. */
  IDENTIFYING_COLUMNS,

  /** Has a window over input that only grows store a log of that, and no trees. */
  LOGGED_WINDOWS,

  /** Keeps the groups of one of many slices of a source in a single band. */
  NARROW_SLICES,

  /** Has one node list many constant rows, in place of an edge for each. */
  LISTED_CONSTANTS,

  /** Keeps an index as sorted runs, and not row by row. */
  SORTED_RUNS,

  /** Keeps no set of values for a minimum or maximum that no retraction can worsen. */
  LASTING_EXTREMES,

  /**
   * Stores a view's rows apart from a kept operator that was not its version's last. Serving nodes
   * have nothing of such an operator.
   */
  SERVED_ROWS;

  /** Those of new views. */
  public static final List<Optimization> ALL = List.of(values());
}
