package io.tidemark.dataflow.join;

/** Stops a join whose rows could no longer be counted in a bigint. */
final class TooManyCopies extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Returns the number of pairs of two rows' copies. */
  static long product(long left, long right) {
    if (Math.multiplyHigh(left, right) != (left * right) >> (Long.SIZE - 1)) {
      throw new TooManyCopies();
    }
    return left * right;
  }
}
