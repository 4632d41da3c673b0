package io.tidemark.expression.program;

import io.tidemark.types.LongVector;
import io.tidemark.types.SqlType;
import java.util.List;

/** AND and OR. A row leaves as soon as one operand decides it. */
final class LogicStep extends ProgramStep {
  private final List<Operand> operands;
  private final long deciding;
  private int[] undecided = new int[0];

  /** The value that decides is false for AND and true for OR. */
  LogicStep(List<Operand> operands, boolean deciding) {
    super(SqlType.BOOLEAN);
    this.operands = operands;
    this.deciding = deciding ? 1 : 0;
  }

  @Override
  void run(Program program, int[] rows, int count) {
    result.reset(program.input.size());
    undecided = atLeast(undecided, count);
    long[] values = ((LongVector) result).values;
    for (int o = 0; o < operands.size() && count > 0; o++) {
      LongVector operand = (LongVector) operands.get(o).compute(program, rows, count);
      int left = 0;
      for (int i = 0; i < count; i++) {
        int row = rows[i];
        long value = operand.nulls[row] ? 1 - deciding : operand.values[row];
        values[row] = value;
        result.nulls[row] = operand.nulls[row] || (result.nulls[row] && value != deciding);
        undecided[left] = row;
        left += (int) (value ^ deciding);
      }
      result.hasNulls |= operand.hasNulls;
      rows = undecided;
      count = left;
    }
  }
}
