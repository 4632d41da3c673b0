package io.tidemark.expression.function.kernel;

import io.tidemark.types.Vector;

/** A function's loop over rows. It belongs to one thread. */
public interface Kernel {
  /**
   * Sets {@code rows[0..count)} of the result from the same rows of the arguments.
   *
   * @throws SqlException if any row fails. It may then be called again for the same rows.
   */
  void apply(Vector[] arguments, int[] rows, int count, Vector result);

  /** Does the same within limits, which only a kernel whose rows can cost much has to heed. */
  default void apply(Vector[] arguments, int[] rows, int count, Vector result, RowLimits limits) {
    apply(arguments, rows, count, result);
  }

  /** A kernel whose rows can cost much more than their size. */
  interface Limited extends Kernel {
    @Override
    void apply(Vector[] arguments, int[] rows, int count, Vector result, RowLimits limits);

    @Override
    default void apply(Vector[] arguments, int[] rows, int count, Vector result) {
      apply(arguments, rows, count, result, RowLimits.QUERY);
    }
  }
}
