package io.tidemark.plan;

import io.tidemark.types.SqlType;

/**
 * One aggregate over columns of the input. The planner writes avg as a sum divided by a count.
 *
 * @param argument the input column, or {@link #NONE} for {@code count(*)}
 * @param filter a boolean input column, or {@link #NONE}
 */
public record AggregateCall(
    Function function, int argument, boolean distinct, int filter, SqlType type) {
  public static final int NONE = -1;

  /** The aggregates that operators implement. */
  public enum Function {
    COUNT,
    SUM,
    MIN,
    MAX,
    /**
     * Gathers texts into an array. Each argument is a key without spaces to sort by, and then,
     * unless the element is NULL, a space and the element.
     */
    COLLECT,
    /** Estimates the number of distinct values. Without any, it gives 0 or NULL. */
    APPROX_COUNT,
    /**
     * Rounds doubles by under 1%, and gives an array in which each rounded value, in rising order,
     * is followed by its count.
     */
    HISTOGRAM,
    /**
     * Takes what {@link #COLLECT} does, after a constant fraction and a colon. Of n elements,
     * counted from 0, it gives the one at that fraction of n - 1, rounded down, and the next.
     */
    PERCENTILE
  }
}
