package io.tidemark.plan.state;

/**
 * What a view has done over some time, as users see it.
 *
 * @param nanos as in {@link ViewCost}
 * @param rowsIn how many rows it has taken from other relations
 * @param rowsOut how many it has written to its own table
 */
public record ViewWork(long nanos, long rowsIn, long rowsOut) {
  public static final ViewWork NONE = new ViewWork(0, 0, 0);

  public ViewWork plus(ViewWork other) {
    return new ViewWork(nanos + other.nanos, rowsIn + other.rowsIn, rowsOut + other.rowsOut);
  }

  /** Returns the part that the leader needs with each epoch. */
  public ViewCost cost() {
    return new ViewCost(nanos, rowsIn);
  }
}
