package io.tidemark.expression.program;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;

/** Computes one subexpression. A row's result lies at the row's position in the input. */
abstract class ProgramStep {
  Vector result;

  /** What the {@link BufferMeter} has last found the result to take. */
  long countedBytes;

  ProgramStep(SqlType type) {
    result = Vector.of(type);
  }

  /** Computes {@code rows[0..count)}, for which the steps of all operands have run. */
  abstract void run(Program program, int[] rows, int count);

  /** Fails all of some rows. */
  final void fail(Program program, int[] rows, int count, SqlException error) {
    program.rethrowIfStrict(error);
    for (int i = 0; i < count; i++) {
      result.setNull(rows[i]);
      program.failures().add(rows[i], error);
    }
  }

  /** Returns an array for a subset of this many rows: the old one if it is long enough. */
  static int[] atLeast(int[] old, int count) {
    return old.length >= count ? old : new int[Math.max(count, 2 * old.length)];
  }
}
