package io.tidemark.plan;

/**
 * What a view, or the reading of a source, has cost on some lanes.
 *
 * @param nanos about the lanes' CPU time
 * @param rows how many rows it has taken from other relations
 */
public record ViewCost(long nanos, long rows) {
  public static final ViewCost NONE = new ViewCost(0, 0);

  public ViewCost plus(ViewCost other) {
    return new ViewCost(nanos + other.nanos, rows + other.rows);
  }
}
