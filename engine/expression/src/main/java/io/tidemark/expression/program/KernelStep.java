package io.tidemark.expression.program;

import io.tidemark.expression.function.kernel.Kernel;
import io.tidemark.expression.function.kernel.Overload;
import io.tidemark.expression.function.kernel.RowLimits;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.Vector;
import io.tidemark.types.WorkLimit;
import java.util.List;

/** Applies a function to its arguments. */
final class KernelStep extends ProgramStep {

  private static final int MAX_STRICT_BYTES =
      (int) Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  private final Kernel kernel;
  private final boolean strict;
  private final ProgramStep[] operands;
  private final Vector[] arguments;
  private int[] notNull = new int[0];

  KernelStep(Overload overload, List<ProgramStep> operands) {
    super(overload.result());
    this.kernel = overload.kernels().get();
    this.strict = overload.strict();
    this.operands = operands.toArray(ProgramStep[]::new);
    this.arguments = new Vector[operands.size()];
  }

  @Override
  void run(Program program, int[] rows, int count) {
    WorkLimit.current().check();
    result.reset(program.input.size());
    // Whether a row fails in a view must not depend on its batch.
    if (program.limits == RowLimits.QUERY && result instanceof BytesVector strings) {
      strings.maxBytes = MAX_STRICT_BYTES;
    } else if (program.limits == RowLimits.QUERY && result instanceof DecimalVector numbers) {
      numbers.maxWideBytes = BufferMeter.MAX_BYTES;
    }
    for (int i = 0; i < operands.length; i++) {
      arguments[i] = operands[i].result;
      if (strict && arguments[i].hasNulls) {
        notNull = atLeast(notNull, count);
        count = dropNulls(arguments[i], rows, count);
        rows = notNull;
      }
    }
    try {
      kernel.apply(arguments, rows, count, result, program.limits);
    } catch (SqlException error) {
      program.rethrowIfStrict(error);
      applySingly(program, rows, count);
    }
  }

  private int dropNulls(Vector argument, int[] rows, int count) {
    int kept = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      if (argument.nulls[row]) {
        result.setNull(row);
      } else {
        notNull[kept++] = row;
      }
    }
    return kept;
  }

  /** Finds the rows that fail. This keeps error handling out of the kernels' loops. */
  private void applySingly(Program program, int[] rows, int count) {
    int[] one = new int[1];
    if (result instanceof BytesVector strings) {
      // All that the failed attempt has written is written again.
      strings.used = 0;
    }
    for (int i = 0; i < count; i++) {
      one[0] = rows[i];
      try {
        kernel.apply(arguments, one, 1, result, program.limits);
      } catch (SqlException error) {
        result.setNull(rows[i]);
        program.failures().add(rows[i], error);
      }
    }
  }
}
