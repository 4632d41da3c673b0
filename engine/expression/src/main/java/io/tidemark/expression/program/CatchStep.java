package io.tidemark.expression.program;

import io.tidemark.plan.Expr;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Computes an expression that may fail, and yields either its value or its error. */
final class CatchStep extends ProgramStep {
  private final Program attempt;
  private final boolean yieldsError;
  private final Vector own = result;
  private long binding = -1;

  CatchStep(Expr operand, boolean yieldsError, boolean hoistsConstants, ProgramSize size) {
    super(yieldsError ? SqlType.TEXT : operand.type());
    attempt = new Program(List.of(operand), true, hoistsConstants, size);
    this.yieldsError = yieldsError;
  }

  @Override
  void run(Program program, int[] rows, int count) {
    if (binding != program.binding) {
      attempt.bindInner(program.parameters, program.meter);
      attempt.limits = program.limits;
      binding = program.binding;
    }
    Vector value = attempt.run(program.input, rows, count)[0];
    RowFailures failures = attempt.failures();
    if (!yieldsError && failures.isEmpty()) {
      result = value;
      return;
    }
    result = own;
    result.reset(program.input.size());
    for (int i = 0; i < count; i++) {
      if (yieldsError || failures.failed(rows[i])) {
        result.setNull(rows[i]);
      } else {
        result.setFrom(rows[i], value, rows[i]);
      }
    }
    if (yieldsError) {
      failures.byRow().forEach(this::setError);
    }
  }

  private void setError(int row, SqlException error) {
    byte[] text = error.toText().getBytes(StandardCharsets.UTF_8);
    result.nulls[row] = false;
    ((BytesVector) result).set(row, text, 0, text.length);
  }
}
