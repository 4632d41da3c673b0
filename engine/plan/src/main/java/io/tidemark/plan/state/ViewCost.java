package io.tidemark.plan.state;

/**
 * What a view, or the reading of a source, has cost on some lanes.
 *
 * @param nanos about the lanes' CPU time
 * @param rows how many rows it has taken from other relations
 * @param serialNanos the part of that time by which it may have made the epoch longer. Other lanes
 *     spent the rest meanwhile.
 */
public record ViewCost(long nanos, long rows, long serialNanos) {
  public static final ViewCost NONE = new ViewCost(0, 0);

  public ViewCost(long nanos, long rows) {
    this(nanos, rows, nanos);
  }

  public ViewCost plus(ViewCost other) {
    return new ViewCost(nanos + other.nanos, rows + other.rows, serialNanos + other.serialNanos);
  }
}
