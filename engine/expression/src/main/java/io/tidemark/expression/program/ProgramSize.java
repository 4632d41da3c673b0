package io.tidemark.expression.program;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/** Adds up what a program's steps take before any row comes, with those of its inner programs. */
final class ProgramSize {
  /** A step with its empty vector, its block and its share of the compiler's maps. */
  private static final int STEP_BYTES = 384;

  private final boolean isLimited;
  private long bytes;

  /** A view's programs are not limited here, since a stored view has to run on any node. */
  ProgramSize(boolean isLimited) {
    this.isLimited = isLimited;
  }

  void countStep() {
    bytes += STEP_BYTES;
    if (isLimited && bytes > BufferMeter.MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statement's expressions take more than %d MB once they are compiled"
              .formatted(BufferMeter.MAX_BYTES >> 20));
    }
  }

  long bytes() {
    return bytes;
  }
}
