package io.tidemark.expression.program;

import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.ObjectVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.Vector;
import java.util.function.LongConsumer;

/**
 * Adds up a program's steps and the results that they hold. Each step keeps to a limit of its own,
 * but a statement can have thousands of them.
 */
final class BufferMeter {
  /** Most programs stay below this, and are never charged. */
  private static final long FREE_BYTES = 64 << 10;

  /** As much as one query may take, for the programs that are charged to none. */
  static final long MAX_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 6);

  /** A value, its flag for NULL, and its place in a list of rows. */
  private static final int ROW_BYTES = 12;

  private final LongConsumer charge;
  private final long stepBytes;
  private long heldBytes;
  private long chargedBytes;

  /** {@code charge} takes each change in the bytes that are held, and may refuse by throwing. */
  BufferMeter(LongConsumer charge, long stepBytes) {
    this.stepBytes = stepBytes;
    this.charge = charge;
  }

  /** Notes that what was charged has been given back, as at the end of a query's run. */
  void restart() {
    chargedBytes = 0;
  }

  void count(ProgramStep step, int[] rows, int count) {
    long bytes = step instanceof InputStep ? 0 : bytesOf(step, rows, count);
    heldBytes += bytes - step.countedBytes;
    step.countedBytes = bytes;
    if (heldBytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the values that the statement computes for one batch of rows take more than %d MB"
              .formatted(MAX_BYTES >> 20));
    }
    long due = Math.max(0, stepBytes + heldBytes - FREE_BYTES);
    if (due != chargedBytes) {
      long change = due - chargedBytes;
      chargedBytes = due;
      charge.accept(change);
    }
  }

  private static long bytesOf(ProgramStep step, int[] rows, int count) {
    Vector result = step.result;
    long bytes = (long) ROW_BYTES * result.nulls.length;
    if (result instanceof BytesVector strings) {
      bytes += strings.data.length;
    } else if (result instanceof DecimalVector numbers && step instanceof KernelStep) {
      bytes += numbers.wideBytes;
    } else if (result instanceof ObjectVector objects && step instanceof KernelStep) {
      // Other steps only pass on the objects that a kernel has made.
      for (int i = 0; i < count; i++) {
        Object value = objects.values[rows[i]];
        bytes += value == null || objects.nulls[rows[i]] ? 0 : ObjectVector.memoryOf(value);
      }
    }
    return bytes;
  }
}
